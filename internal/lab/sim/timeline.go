package sim

import (
	"fmt"
	"math"
	"time"

	"harborlane.example/spliced/internal/app/timeline"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// checkHistories holds the history, the total and the export of each honest phone to one sum, unless its history says that something is pending.
// No block is mined meanwhile, since the three are read one after another.
func (w *world) checkHistories() {
	gap := w.miner.gap
	w.miner.gap = func() time.Duration { return time.Hour }
	w.nextBlock()
	defer func() {
		w.miner.gap = gap
		w.nextBlock()
	}()
	for _, n := range where(w.peers(), func(n *node) bool { return n.honest() && !n.gone && n.shards == 1 }) {
		w.await(time.Minute, "the history, the total and the export must agree", n.differentSums)
	}
}

func (n *node) differentSums() string {
	entries, _, err := timeline.Read(n, func(*op.Wallet) []chain.Incoming { return nil }, nil, math.MaxInt32)
	n.must(err)
	var history ln.Msat
	for _, e := range entries {
		if history += e.Change; e.Status == timeline.Pending {
			n.count("histories with something pending")
			return ""
		}
	}
	wallet, totals := *ask[op.Wallet](n, group.Control, &op.GetWallet{WithAddresses: true}), *ask[op.Totals](n, group.Shard(0), &op.GetTotals{})
	if wallet.Cut != totals.Cut {
		return fmt.Sprintf("the wallet of %v is at %+v, and its shard at %+v", n, wallet.Cut, totals.Cut)
	}
	if totals.Show(&wallet); totals.InFlight > 0 {
		n.count("histories with something pending")
		return ""
	}
	var pruned ln.Msat
	exported := n.export(func(e *ledger.Entry) error {
		if e.Kind == ledger.PrunedPayments || e.Kind == ledger.PrunedReceipts {
			pruned += e.Change()
		}
		return nil
	}).Entries.Change()
	if total := totals.With(&wallet); history+pruned != exported || total != exported {
		return fmt.Sprintf("%v has a history of %d msat, an export of %d and a total of %d: %+v", n, history+pruned, exported, total, totals)
	}
	n.count("histories that add up")
	return ""
}
