package channel_test

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// childFee force-closes an end, and returns what the mined child of its commitment has paid.
func childFee(w *rig.World, e *rig.End) ln.Sat {
	w.T.Helper()
	e.Far.Stop()
	e.Wire.Cut()
	e.Call(&op.Close{Channel: e.Alias, Force: true})
	w.Run()
	pass(w, 1)
	closed, _ := w.Chain.Lookup(e.View().ClosingTx)
	for i := range closed.Tx.TxOut {
		for _, child := range w.Chain.Spenders(wire.OutPoint{Hash: closed.ID, Index: uint32(i)}) {
			if child.Height != 0 && child.Height == closed.Height {
				return child.Fee
			}
		}
	}
	w.T.Fatal("no child was mined with the commitment")
	return 0
}

// The cheat has a large payment taken, and then fills both directions with all the outputs that the hub allows.
func TestTheWholePriceOfACloseKeepsToItsBound(t *testing.T) {
	for _, satPerVByte := range []float64{50, 120, 220} {
		t.Run(fmt.Sprint(satPerVByte), func(t *testing.T) {
			t.Parallel()
			w, cheat := cheapPair(t, lnwire.Offered(), true)
			hub := cheat.Far
			moveMarket(w, satPerVByte)
			cheat.Pay(hub, 1000).Succeeds()
			paid := holdMany(w, cheat, 1, 3_000_000)[0]
			holdMany(w, hub, 150, 600)
			for range 150 {
				hub.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
				cheat.Hold(hub, 600_000)
				w.Run()
			}
			paid.Settle()
			fee := childFee(w, hub)
			w.Must(fee > 150_000, "the cheat has used its room", fee)
			w.Must(fee <= 200_000, "the close takes 200,000 sat at most", fee)
		})
	}
}

func TestAChannelHasRoomForALargePaymentHoweverDearACloseIs(t *testing.T) {
	t.Parallel()
	w, peer := cheapPair(t, lnwire.Offered(), true)
	moveMarket(w, 1200)
	peer.Pay(peer.Far, 7_000_000_000).Succeeds()
	peer.Far.Pay(peer, 7_000_000_000).Succeeds()
}
