package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
)

// thinnedDoor last kept callers out so long ago.
type thinnedDoor struct {
	Door
	ago time.Duration
}

func (d thinnedDoor) KeptOut(within time.Duration) bool { return d.ago < within }

func TestAMachineIsNotSlowForTheQueueThatACrowdHasLeft(t *testing.T) {
	for ago, want := range map[time.Duration]balance.Part{30 * time.Second: "", time.Hour: balance.Network} {
		var h Host
		h.gossip.door.Store(new(Door(thinnedDoor{ago: ago})))
		var judge balance.Judge
		var verdict balance.Verdict
		for range 20 {
			verdict = judge.Observe(h.excusingCrowds(balance.Vitals{RoundTrip: 180 * time.Millisecond}), []balance.Vitals{{RoundTrip: time.Millisecond}, {RoundTrip: time.Millisecond}})
		}
		require.Equal(t, want, verdict.Slow)
	}
}
