package closing

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

// State is the stored state of a channel's end.
type State struct {
	// Wanted says that one side has asked to close. No new HTLC is offered from then on.
	Wanted       bool   `cbor:"1,keyasint"`
	LocalScript  []byte `cbor:"2,keyasint"`
	RemoteScript []byte `cbor:"3,keyasint"`
	// Guarded says that no payment has been taken since LocalScript was set. Earlier releases did not see to that.
	Guarded bool `cbor:"4,keyasint,omitzero"`
	// Forced says that a commitment is closing the channel.
	Forced bool   `cbor:"5,keyasint"`
	Reason string `cbor:"7,keyasint"`
	// Ordered says that the operator has asked for that.
	Ordered bool `cbor:"30,keyasint,omitzero"`
	// TxID is the closing transaction or commitment.
	TxID chainhash.Hash `cbor:"10,keyasint"`
	// Agreed is the closing transaction that the wallet broadcasts and counts, also once the close is Forced.
	Agreed chainhash.Hash `cbor:"11,keyasint,omitzero"`
	// Fee is that of the last closing transaction that both ends signed, and SignedAt the height of the first.
	Fee      ln.Sat `cbor:"12,keyasint,omitzero"`
	SignedAt int32  `cbor:"13,keyasint,omitzero"`
	// Mined is the cooperative close that a block has shown, until a reorg takes it out.
	Mined []byte `cbor:"22,keyasint,omitempty"`
	// Payout, if set, takes the place of LocalScript in a cooperative close. A force-close still sweeps to LocalScript, which is the wallet's.
	Payout []byte `cbor:"40,keyasint,omitempty"`
	// PaidOut is what the last close that a block has shown pays to Payout.
	PaidOut ln.Sat `cbor:"41,keyasint,omitzero"`
}

// Sealed reports whether we may have signed a closing transaction, an offer included. That signature pays out the
// balances of its day and cannot be revoked, so they must never change again, on any connection.
func (cl *State) Sealed() bool { return cl.LocalScript != nil }

// ownScript is what a cooperative close pays our balance to.
func (cl *State) ownScript() []byte {
	if cl.Payout != nil {
		return cl.Payout
	}
	return cl.LocalScript
}

func (cl *State) weight() ln.Weight {
	return bolt3.TxBaseWeight + bolt3.FundingInputWeight + bolt3.OutputWeight(cl.ownScript()) + bolt3.OutputWeight(cl.RemoteScript)
}

// Signed reports whether both ends have signed a cooperative close, for a channel that is not yet on chain.
func (cl *State) Signed() bool { return cl.TxID != (chainhash.Hash{}) }
