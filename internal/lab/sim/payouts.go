package sim

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

// payout is a splice-out to an address that nothing else pays.
type payout struct {
	from    *end
	request *op.RequestSplice
}

// payOut has a phone queue several payouts, and now and then cancel one of them a little later.
func (w *world) payOut() {
	e := pick(w, where(w.openEnds(), func(e *end) bool { return e.node != w.hub })...)
	if e == nil {
		return
	}
	for range 1 + w.rand.IntN(pick(w, 4, 20)) {
		r := &op.RequestSplice{
			Key: w.newKey(), Channel: e.alias, Amount: -ln.Sat(2000 + w.rand.IntN(8000)), Script: chaintest.AnyAddress(len(w.payouts)),
			FeeLimit: pick(w, feeLimit, feeLimit, feeLimit, 200),
		}
		w.payouts, w.outside[string(r.Script)] = append(w.payouts, payout{e, r}), true
		e.node.call(e.shard(), r, nil)
		if w.oneIn(6) {
			w.after(w.upTo(4000*ms), func() { e.node.call(e.shard(), &op.CancelSplice{Channel: e.alias, Key: r.Key}, nil) })
		}
	}
}

// chargePayouts holds each payout to the chain: one that is reported as locked has paid its address once, in the
// transaction that it names, and any other has paid nothing.
func (w *world) chargePayouts(due map[*node]ln.Msat) {
	paid, by := map[string]ln.Sat{}, map[string]chainhash.Hash{}
	for height := int32(simchain.StartHeight); height <= w.chain.Tip().Height && len(w.payouts) > 0; height++ {
		for _, tx := range w.chain.Block(height).Txs {
			for _, out := range tx.TxOut {
				paid[string(out.PkScript)] += ln.Sat(out.Value)
				by[string(out.PkScript)] = tx.ID
			}
		}
	}
	listed := map[*end][]op.Splice{}
	for _, p := range w.payouts {
		e, got := p.from, paid[string(p.request.Script)]
		due[e.node] -= got.Msat()
		if !e.node.sound() {
			continue
		}
		if listed[e] == nil {
			listed[e] = ask[op.Splices](e.node, e.shard(), &op.ListSplices{Channel: e.alias}).Splices
		}
		var s op.Splice
		if i := slices.IndexFunc(listed[e], func(s op.Splice) bool { return s.Key == p.request.Key }); i >= 0 {
			s = listed[e][i]
			w.count("payouts " + string(s.Status))
		}
		locked := s.Status == op.SpliceLocked
		if locked && (got != -p.request.Amount || by[string(p.request.Script)] != s.TxID || s.Fee > p.request.FeeLimit) || !locked && got != 0 {
			w.fail("payout %s of %v is %q with a fee of %d sat, and its address got %d sat of %d", p.request.Key, e, s.Status, s.Fee, got, -p.request.Amount)
		}
	}
}
