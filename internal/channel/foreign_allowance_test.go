package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

func TestTheHTLCsThatWeAcceptOnOurOwnChannelGrowWithItsCapacity(t *testing.T) {
	t.Parallel()
	for capacity, want := range map[ln.Sat]uint16{200_000: 8, 1_000_000: 14, 16_000_000: 30} {
		w := rig.New(t, 1)
		us, peer := w.Node("us", rig.Options{}), w.Node("peer", rig.Options{Features: rig.Standard()})
		w.Fund([]*rig.Node{us}, 4*rig.Coin)
		var got uint16
		rig.Edit(w.Connect(us, peer).From(us), func(m *lnwire.OpenChannel) { got = m.MaxAcceptedHTLCs })
		w.Open(us, capacity, 0, peer)
		rig.Equal(w, "max_accepted_htlcs", got, want)
	}
}
