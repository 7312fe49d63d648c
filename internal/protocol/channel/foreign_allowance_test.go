package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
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

func TestAllThatIsSpendableCanBeSentToAnotherImplementation(t *testing.T) {
	t.Parallel()
	for _, capped := range []bool{false, true} {
		w := rig.New(t, 1)
		us, peer := w.Node("us", rig.Options{}), w.Node("peer", rig.Options{Features: rig.Standard(), Roomy: true})
		w.Fund([]*rig.Node{us, peer}, 4*rig.Coin)
		rig.Edit(w.Connect(us, peer).From(peer), func(m *lnwire.OpenChannel) {
			if capped {
				m.MaxInFlight = 100_000_000
			}
		})
		theirs := w.Open(peer, 1_000_000, 900_000_000, us)[0]
		if !capped {
			w.Chain.SetFeeRate(150 * 250)
			w.Mine(1)
		}
		ours := theirs.Far
		spendable := ours.View().Spendable
		w.Must(spendable > 0, "something is spendable")
		ours.Pay(theirs, spendable)
		w.Advance(time.Second)
		rig.Equal(w, "offers", len(rig.Sent[*lnwire.UpdateAddHTLC](ours.Out)), 1)
	}
}
