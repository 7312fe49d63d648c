package wallet

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/feebump"
)

// A cooperative close cannot be replaced without the peer, nor by a commitment that pays less. So one that the market
// has left behind gets a child from our own output.
const (
	liftAfter = patientBumpAfter
	// openerLead keeps both ends from paying at once.
	openerLead = 6
	// keptCloses bounds those of one channel, since its peer can sign another on each connection.
	keptCloses = 4
)

// Close describes a cooperative close.
type Close struct {
	Fee    ln.Sat `cbor:"1,keyasint"`
	Opener bool   `cbor:"2,keyasint,omitzero"`
	// FirstAt, if set, is when an earlier one was signed, which this replaces.
	FirstAt int32 `cbor:"3,keyasint,omitzero"`
	// ChildFee is that of our last child.
	ChildFee ln.Sat `cbor:"4,keyasint,omitzero"`
	// Refused is the mempool's last answer.
	Refused bool `cbor:"5,keyasint,omitzero"`
	// These are the feebump.Dear of its child.
	DearSince int32 `cbor:"6,keyasint,omitzero"`
	DearAt    int32 `cbor:"7,keyasint,omitzero"`
}

// earlierCloses returns those that p was signed to replace, oldest first. A child of either end's may keep one in the mempool.
func (w *Wallet) earlierCloses(p *published) (earlier []*published) {
	for _, other := range w.published {
		if other.Close != nil && other.Order < p.Order && slices.Equal(other.Signed, p.Signed) {
			earlier = append(earlier, other)
		}
	}
	return earlier
}

// CloseOf returns the newest transaction that the wallet broadcasts on a funding.
func (w *Wallet) CloseOf(funding wire.OutPoint) (id chainhash.Hash, found bool) {
	for _, p := range slices.Backward(w.published) {
		if p.Fate == (chain.Fate{}) && slices.Contains(p.Signed, funding) {
			return p.id, true
		}
	}
	return id, false
}

// trimCloses forgets, once there are too many, the close that is least likely to be in the mempool.
func (w *Wallet) trimCloses(p *published) {
	if earlier := w.earlierCloses(p); len(earlier) >= keptCloses {
		refused := slices.IndexFunc(earlier, func(other *published) bool { return other.Close.Refused })
		w.Forget(earlier[max(0, refused)].id)
	}
}

func (w *Wallet) closeRelayed(p *published, refused bool) {
	if p.Close.Refused != refused && w.find(p.id) == p {
		p.Close.Refused = refused
		w.savePublished(p)
	}
}

func (w *Wallet) liftCloses() (lifted bool) {
	for _, p := range w.live() {
		if p.Close == nil {
			continue
		}
		lifted = w.lift(p) || lifted
		if p.Close.Refused {
			for _, earlier := range w.earlierCloses(p) {
				lifted = earlier.Fate == (chain.Fate{}) && w.lift(earlier) || lifted
			}
		}
	}
	return lifted
}

func (w *Wallet) lift(p *published) bool {
	waited := w.state.Height - cmp.Or(p.Close.FirstAt, p.Since) - liftAfter
	if !p.Close.Opener {
		waited -= openerLead
	}
	w.lookAhead()
	n := -1 // the largest of ours, since the peer may have named an address of ours too
	for i, out := range p.tx.TxOut {
		if w.scripts[string(out.PkScript)] != nil && (n < 0 || out.Value > p.tx.TxOut[n].Value) {
			n = i
		}
	}
	if waited < 0 || n < 0 || w.source.Lookout().Sight(w.env.Now()).Unpriced {
		return false
	}
	coin, rate := w.OwnCoin(wire.OutPoint{Hash: p.id, Index: uint32(n)}, p.tx.TxOut[n]), w.source.FeeRate()
	own := bolt3.TxBaseWeight + bolt3.KeyInputWeight + changeWeight
	next := feebump.Tx{Weight: own, Parent: feebump.Bid{Fee: p.Close.Fee, Weight: p.weight()}, Replaces: feebump.Bid{Fee: p.Close.ChildFee, Weight: own}}
	fee := next.Needs(rate)
	waited = w.waitedForMarket(p, fee > feebump.PatientFee(coin.Amount, p.weight()+own, 0))
	if rate.Fee(p.weight()) <= p.Close.Fee || fee < next.Least() ||
		fee > min(feebump.PatientFee(coin.Amount, p.weight()+own, waited), coin.Amount-changeDust) {
		return false
	}
	child := &wire.MsgTx{
		Version: 2,
		TxIn:    []*wire.TxIn{{PreviousOutPoint: coin.OutPoint, Sequence: wire.MaxTxInSequenceNum - 2}},
		TxOut:   []*wire.TxOut{wire.NewTxOut(int64(coin.Amount-fee), w.NewScript(true))},
	}
	w.SignBuilt(child, []Coin{coin})
	w.Publish(child, coin.OutPoint)
	p.Close.ChildFee = fee
	w.savePublished(p)
	w.Log.Info("bumped a cooperative close", "txid", p.id, "by", child.TxHash(), "fee_sat", fee)
	return true
}

// waitedForMarket notes whether a close's child is over its limit, and returns for how many blocks it has been seen to be.
func (w *Wallet) waitedForMarket(p *published, over bool) (blocks int32) {
	before, now := feebump.Dear{Since: p.Close.DearSince, Seen: p.Close.DearAt}, feebump.Dear{}
	if over {
		now = before.See(w.state.Height)
		blocks = w.state.Height - now.Since
	}
	if now != before {
		p.Close.DearSince, p.Close.DearAt = now.Since, now.Seen
		w.savePublished(p)
	}
	return blocks
}
