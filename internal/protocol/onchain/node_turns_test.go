package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const settlementSpike ln.FeeRate = 10_000

// stranded returns members that each have a payment to claim, on a settlement that the hub and the market have left.
func (w *town) stranded(count int, o rig.Options, coin func(member int) bool) (members []*rig.End) {
	var nodes []*rig.Node
	for range count {
		nodes = append(nodes, w.Node(w.Key(), o))
	}
	for i, e := range w.Open(w.hub, 1_000_000, 200_000_000, nodes...) {
		if members = append(members, e.Far); coin(i) {
			w.Fund([]*rig.Node{e.Far.Node}, 1_000_000)
		}
	}
	for _, e := range members {
		e.Request(-50_000, op.SpliceAuto)
	}
	w.settle()
	var payments []*rig.Payment
	for _, e := range members {
		payments = append(payments, e.Far.Hold(e, stake.Msat()))
	}
	w.Run()
	w.hub.Stop()
	for _, p := range payments {
		p.Settle()
	}
	w.Run()
	w.Chain.SetFeeRate(settlementSpike)
	w.Mine(1)
	return members
}

func TestOneMemberAlonePaysForTheSettlementUnderSeveralCloses(t *testing.T) {
	t.Parallel()
	for _, servers := range []bool{false, true} {
		w := newTown(t)
		members := w.stranded(4, rig.Options{AlwaysOn: servers}, func(int) bool { return true })
		from := w.height()
		for _, e := range members {
			e.Call(&op.Close{Channel: e.Alias, Force: true})
			if !servers { // those close at once, before any can see another
				w.Run()
			}
		}
		w.Run()
		w.Mine(3)
		var paid ln.Sat
		var weight ln.Weight
		for height := from + 1; height <= w.height(); height++ {
			for _, tx := range w.Chain.Block(height).Txs[1:] {
				r, _ := w.Chain.Lookup(tx.ID)
				paid, weight = paid+r.Fee, weight+ln.Weight(3*tx.SerializeSizeStripped()+tx.SerializeSize())
			}
		}
		for _, e := range members {
			w.closedBy(e)
		}
		require.Less(t, paid, settlementSpike.Fee(weight)*11/10, "servers: %v", servers)
	}
}

func TestAMemberWaitsForClosesThatNeverPayOnlyWhileItsHTLCCan(t *testing.T) {
	t.Parallel()
	const count = 12
	for payer := range count {
		w := newTown(t)
		members := w.stranded(count, rig.Options{}, func(i int) bool { return i == payer })
		e := members[payer]
		expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](e.Far.Out).Expiry)
		w.Mine(int(expiry-w.height()) - 22)
		for _, other := range members {
			if other != e {
				w.forceClose(other)
			}
		}
		w.forceClose(e)
		w.Mine(int(expiry-w.height()) - 5)
		w.closedBy(e)
	}
}
