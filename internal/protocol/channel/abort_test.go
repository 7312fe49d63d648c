package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPeerThatCancelsItsPartDoesNotFailOurs(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	bob.Request(-50_000, op.SpliceJoin)
	alice.Out.HoldAt(lnwire.TypeTxAddOutput)
	alice.Request(-50_000, op.SpliceNow)
	w.Run()
	rig.Ask[op.Splice](bob.Node, &op.CancelSplice{Channel: bob.Alias})
	w.Heal()
	w.Advance(3 * time.Second)
	rig.Equal(w, "status", alice.Splice().Status, op.SplicePending)
}
