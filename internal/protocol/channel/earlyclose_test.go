package channel_test

import (
	"fmt"
	"strings"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// An HTLC that we never took is still the cheat's, and a penalty takes it.
func TestACheatCannotHideItsForfeitInAnHTLC(t *testing.T) {
	for name, withheld := range map[string]func(cheat *rig.End){
		"that it never commits":        func(cheat *rig.End) { cheat.Out.HoldAt(lnwire.TypeRevokeAndAck) },
		"whose failure it never signs": func(cheat *rig.End) { cheat.Far.Out.HoldAt(lnwire.TypeUpdateFailHTLC) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, cheat := cheapPair(t, lnwire.Offered(), true)
			hub := cheat.Far
			hub.Pay(cheat, hub.View().Spendable).Succeeds()
			// Little is the cheat's in it, so that the penalty cannot be the child.
			holding := append(holdMany(w, cheat, 1, cheat.View().Spendable.Sat()-400_000), holdMany(w, cheat, 400, 600)...)
			bloated := cheat.Commitments()[0].Tx
			for _, p := range holding {
				p.Cancel()
			}
			moveMarket(w, 50)
			paid := holdMany(w, cheat, 1, 300_000)[0]
			left := blocksLeft(w, cheat)

			cheat.SetFeeRate(ln.MinFeeRate) // so that its own rules let it
			withheld(cheat)
			cheat.Hold(hub, cheat.View().Spendable)
			w.Run()
			rig.Equal(w, "HTLCs in our commitment", len(hub.Commitments()[0].Tx.TxOut), 6)
			cheat.Stop()
			cheat.Wire.Cut()
			w.Must(w.Chain.Submit(bloated) == nil, "it is parked")
			paid.Settle()
			pass(w, left-1)
			record, _ := w.Chain.Lookup(bloated.TxHash())
			w.Must(record.Height != 0, "it is mined before the payment expires", hub.View())
		})
	}
}

// climb raises the market by a quarter in each 3 blocks.
func climb(w *rig.World, from, to float64) {
	for rate := from; rate < to; rate *= 1.25 {
		w.Chain.SetFeeRate(ln.SatPerVByte(rate))
		pass(w, 3)
	}
}

func closedEarly(w *rig.World, hub *rig.End) {
	w.T.Helper()
	v := hub.View()
	w.Must(v.Status != op.ChannelOpen && strings.Contains(v.CloseReason, "rise in fees"), "it closes early", v)
	record, _ := w.Chain.Lookup(v.ClosingTx)
	w.Must(record.Height != 0, "the close is mined while it can be paid for", v.Alarm)
}

// bloat has each of some cheats pay a hub that has one coin and no balance, add outputs, and fall silent.
func bloat(t *testing.T, features lnwire.Features, cheats int, amount ln.Sat, settled bool) (w *rig.World, ends []*rig.End) {
	w = rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Shards: 1, AnchorReserve: 400_000})
	w.Fund([]*rig.Node{hub}, 5*rig.Coin)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.Burst = true
	for i := range cheats {
		n := w.Node(fmt.Sprint("cheat", i), rig.Options{Features: features, AnchorReserve: 400_000})
		w.Fund([]*rig.Node{n}, 5*rig.Coin)
		n.SetFeeRate(ln.MinFeeRate)
		w.Connect(hub, n)
		ends = append(ends, w.Open(n, 16_000_000, 0, hub)[0].Far)
	}
	for _, end := range ends {
		paid := holdMany(w, end.Far, 1, amount)[0]
		rig.Equal(w, "small payments", len(holdMany(w, end.Far, 120, 600)), 120)
		end.Far.Stop()
		end.Wire.Cut()
		if settled {
			paid.Settle()
		}
	}
	return w, ends
}

// The cheat may have the other end of the payment too, and settle only once a close is too dear.
func TestAnEarlyCloseIsPaidFor(t *testing.T) {
	for _, amount := range []ln.Sat{380_000, 800_000} {
		for _, settled := range []bool{false, true} {
			t.Run(fmt.Sprint(amount, settled), func(t *testing.T) {
				t.Parallel()
				w, ends := bloat(t, rig.Plain(), 1, amount, settled)
				climb(w, 15, 100)
				closedEarly(w, ends[0])
			})
		}
	}
}

func TestEarlyClosesThatOutnumberTheCoinsAreAllPaidFor(t *testing.T) {
	t.Parallel()
	w, ends := bloat(t, lnwire.Offered(), 8, 800_000, true)
	climb(w, 15, 100)
	for _, end := range ends {
		closedEarly(w, end)
	}
}

func TestAPhoneWithAReserveDoesNotCloseEarlyForItsOwnPayments(t *testing.T) {
	t.Parallel()
	w, phone := cheapPair(t, lnwire.Offered(), true)
	holdMany(w, phone, 1, 800_000)
	rig.Equal(w, "small payments", len(holdMany(w, phone, 120, 600)), 120)
	phone.Far.Stop()
	phone.Wire.Cut()
	phone.SetFeeRate(ln.SatPerVByte(100))
	pass(w, 10)
	rig.Equal(w, "status", phone.View().Status, op.ChannelOpen)
}
