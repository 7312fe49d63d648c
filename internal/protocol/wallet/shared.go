package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// Shared describes a transaction that a peer has added to. The peer's coins may not exist, and it can keep the
// transaction out of blocks. So what it pays to our addresses counts, like any deposit, only once it is mined.
type Shared struct {
	// Ours lists the outputs that we added.
	Ours []int `cbor:"1,keyasint"`
}

// PublishShared is Publish for the spend of a channel's funding. shared is set for a splice, and closes for a cooperative close.
func (w *Wallet) PublishShared(tx *wire.MsgTx, funding wire.OutPoint, shared *Shared, closes *Close) {
	p := &published{Signed: []wire.OutPoint{funding}, Shared: shared, Close: closes}
	if w.publish(p, tx); closes != nil {
		w.trimCloses(p)
	}
}

// PublishSettlement is Publish for a transaction of which only some outputs are ours.
func (w *Wallet) PublishSettlement(tx *wire.MsgTx, ours Shared) {
	w.publish(&published{Shared: &ours}, tx)
}

// trusted returns the transaction's outputs, with those that may be a peer's emptied.
func (w *Wallet) trusted(p *published) []*wire.TxOut {
	// Formats 4 and 5 do not say whose the outputs are.
	if p.Shared == nil && (len(p.Signed) == 0 || len(w.foreignInputs(p)) == 0) {
		return p.tx.TxOut
	}
	outputs := slices.Repeat([]*wire.TxOut{{}}, len(p.tx.TxOut))
	if p.Shared != nil {
		for _, n := range p.Shared.Ours {
			outputs[n] = p.tx.TxOut[n]
		}
	}
	return outputs
}
