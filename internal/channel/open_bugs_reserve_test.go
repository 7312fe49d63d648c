package channel_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
)

// The reserve would pay for every close and claim, but its coins are too small to be split.
func TestOpenBugPinnedClosesHoldAllOfASmallReserve(t *testing.T) {
	t.Parallel()
	claims := func(pinned bool) bool {
		w := rig.New(t, 1)
		hub := w.Node("hub", rig.Options{Hub: true, AnchorReserve: 100_000})
		w.Chain.SetFeeRate(ln.SatPerVByte(2))
		w.Fund([]*rig.Node{hub}, slices.Repeat([]ln.Sat{12_500}, 8)...)
		var ends []*rig.End
		for i := range 9 {
			n := w.Node(fmt.Sprint("payer", i), rig.Options{Features: rig.Standard(), AnchorReserve: 100_000})
			w.Fund([]*rig.Node{n}, rig.Coin)
			ends = append(ends, w.Open(n, 1_000_000, 0, hub)[0])
		}
		var last *rig.Payment
		for i, e := range ends {
			if i == 8 {
				pass(w, 10)
			} else if pinned {
				w.Chain.Hold(e.View().Funding)
			}
			last = holdMany(w, e, 1, 150_000)[0]
			vanish(e)
			settling(w, e.Far, last)
		}
		w.Chain.SetFeeRate(ln.SatPerVByte(5))
		pass(w, blocksLeft(w, ends[8]))
		closing, _ := w.Chain.Lookup(ends[8].Far.View().ClosingTx)
		if closing.Height == 0 {
			return false
		}
		index := slices.IndexFunc(closing.Tx.TxOut, func(out *wire.TxOut) bool { return out.Value == 150_000 })
		return !w.Chain.Output(wire.OutPoint{Hash: closing.ID, Index: uint32(index)}).Unspent
	}
	if !claims(false) {
		t.Fatal("with nothing pinned, the reserve must be enough")
	}
	openbugs.Expect(t, "reserve-1", claims(true), "a payment is claimed while other closes are pinned")
}
