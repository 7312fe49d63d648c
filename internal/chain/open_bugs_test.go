package chain_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
)

func TestOpenBugACrowdBlindsASoundServerInALongGap(t *testing.T) {
	const pace = 10 * time.Minute
	w := newWatch(&chain.Lookout{Quorum: 2})
	w.report.Pace = pace
	for range 6 * pace / (10 * time.Second) {
		for i := range byte(5) {
			w.Hearsay(w.now, ln.NodeID{i}, w.report.Height+1000)
		}
		w.poll(10 * time.Second)
	}
	openbugs.Expect(t, "known-25", w.blind() == "", "lies about the height do not blind a node", w.blind())
}
