package messenger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestOneCustomerCanUseTheWholeRateOfALink(t *testing.T) {
	const seconds, perSecond = 100, 10
	o, p, sent := newOutlets(), parcel{from: sender{ln.NodeID{2}, customers}}, 0
	for i := range 200 * seconds {
		if o.admit(p, ln.NodeID{3}, perSecond, 1, time.Unix(1e9, 0).Add(time.Duration(i)*5*time.Millisecond)) {
			sent++
		}
	}
	require.InDelta(t, outletBurst*2/3+perSecond*seconds, sent, 2, "it leaves a third of the burst to quieter senders")
}
