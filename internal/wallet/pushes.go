package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// A shard that has lost its record of a debt has also lost that of its repayment, and the peer need not admit to one.
// A repayment is a funding of the wallet's, so the wallet can rule it out.

// pushesKept is for how many blocks it can.
const pushesKept = 4032

// push is a funding that may have paid a peer up to an amount.
type push struct {
	Height int32  `cbor:"1,keyasint"`
	Amount ln.Sat `cbor:"2,keyasint"`
	// Peer is zero if only a lost state knew it.
	Peer ln.NodeID `cbor:"3,keyasint,omitzero"`
}

// NotePush records that a funding which is being sent gives a peer a balance.
func (w *Wallet) NotePush(peer ln.NodeID, amount ln.Sat) {
	w.notePush(push{w.present(), amount, peer})
}

// noteLostFunding takes a transaction of the wallet's own coins that this state did not make.
func (w *Wallet) noteLostFunding(tx *wire.MsgTx) {
	for _, out := range tx.TxOut {
		if txscript.IsPayToWitnessScriptHash(out.PkScript) {
			w.notePush(push{Height: w.state.Height, Amount: ln.Sat(out.Value)})
		}
	}
}

func (w *Wallet) notePush(p push) {
	if format.Active() < 8 {
		return
	}
	w.state.Pushes = append(slices.DeleteFunc(w.state.Pushes, func(old push) bool {
		return old.Height < w.state.Height-pushesKept || old.Peer == p.Peer && old.Height <= p.Height && old.Amount <= p.Amount
	}), p)
	w.saveState()
}

func (w *Wallet) checkCaughtUp() *op.Error {
	if w.Seeking() || w.state.Height < w.present() {
		return op.Errorf(op.Unavailable, "the wallet is still looking for the transactions that it sent after the backup")
	}
	return nil
}

// CheckUnpaidSince is OutcomeUnknown if a funding from that height on may have given a peer the amount.
func (w *Wallet) CheckUnpaidSince(height int32, peer ln.NodeID, amount ln.Sat) *op.Error {
	if err := w.checkCaughtUp(); err != nil {
		return err
	}
	if height < w.state.Height-pushesKept {
		return op.Errorf(op.OutcomeUnknown, "the debt is over %d blocks old", pushesKept)
	}
	for _, p := range w.state.Pushes {
		if p.Height >= height && p.Amount >= amount && (p.Peer == peer || p.Peer == ln.NodeID{}) {
			return op.Errorf(op.OutcomeUnknown, "the wallet funded a channel near block %d that could have paid it", p.Height)
		}
	}
	return nil
}
