package base

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// FundingOutput is an output that commitments spend.
type FundingOutput struct {
	commitments.Funding `cbor:"1,keyasint"`
	// ShortID is where a splice was last mined, if payments may name the channel so.
	ShortID ln.ShortID `cbor:"2,keyasint,omitzero"`
	// Since is the first of the peer's commitments that we may have signed on it.
	Since uint64 `cbor:"3,keyasint,omitzero"`
	// ConfirmedAt is kept from the lock on. Until then the TxWatcher knows.
	ConfirmedAt int32 `cbor:"4,keyasint,omitzero"`
	// Signatures are ours for the standard splice that made it, in case the peer asks again.
	Signatures *lnwire.TxSignatures `cbor:"5,keyasint,omitzero"`
}

func (f *FundingOutput) TxOut() wire.TxOut {
	return wire.TxOut{Value: int64(f.Capacity), PkScript: bolt3.FundingOutput(f.LocalKey, f.RemoteKey)}
}

// SpendHash is what both sides sign to spend f in a splice or a close.
func (f *FundingOutput) SpendHash(h *bolt3.Hasher, input int) [32]byte {
	return h.SigHash(input, bolt3.FundingScript(f.LocalKey, f.RemoteKey), f.Capacity)
}

// NewFunding starts a funding with a fresh key of ours.
func NewFunding(node *Node, commits *commitments.State, serial uint64) FundingOutput {
	f := FundingOutput{Funding: commitments.Funding{KeyIndex: serial}, Since: commits.AckedNumber()}
	f.LocalKey = node.Public(commits.FundingKey(&f.Funding))
	return f
}
