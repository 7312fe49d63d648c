package onchain

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
)

// Snapshot is a channel that will sign and revoke nothing more. It holds none of our own secrets,
// never changes, and can be stored with package codec.
//
// One with no Fundings is a recovery from the seed, and sweeps what was Found.
type Snapshot struct {
	// These select the channel's secrets in the key ring.
	Peer       ln.NodeID
	Salt       [32]byte
	PaymentKey keys.PaymentKey `cbor:",omitzero"`
	// Found is nil in a recovery of format 4, which finishes with the outputs that it has.
	Found *Found `cbor:",omitzero"`

	Us, Them bolt3.Party
	WeOpened bool
	// Fundings are all that may yet be spent by a commitment: the current one, every candidate that
	// we signed an input for, and those replaced in the last 100 blocks. Oldest first.
	Fundings []Funding
	// HTLCs are those in any unrevoked commitment, and any other offered one that lacks an outcome.
	HTLCs []HTLC
	// Ours is our latest commitment. Theirs are the peer's unrevoked ones: one or two.
	Ours        Commitment
	Theirs      []Commitment
	Revocations bolt3.Revocations

	// Behind says that our state may be old, so that publishing Ours could forfeit everything.
	Behind bool
	// Sweep is the wallet's output script for all that is recovered. It alone may be filled in later,
	// and nothing but our commitment is published until it is.
	Sweep []byte
}

// Funding is one funding output.
type Funding struct {
	OutPoint wire.OutPoint
	// Spends is the funding that this one replaces. It is needed for candidates.
	Spends   wire.OutPoint
	Capacity ln.Sat
	// OurKey is the number of our funding key in the key ring.
	OurKey   uint64
	TheirKey curve.Point
	// The deltas are added to each Commitment's balances on this funding.
	OurDelta, TheirDelta ln.Msat
	// Sigs are the peer's, for Snapshot.Ours on this funding. Without them it is only watched.
	Sigs *bolt3.Sigs
	// ConfirmedAt is 0 if the transaction was not in a block when the snapshot was taken.
	ConfirmedAt int32
	// Weight and Fee describe an unconfirmed transaction, so that our anchor can pay for it too.
	// They may be zero.
	Weight ln.Weight
	Fee    ln.Sat
	// Outputs counts those of an unconfirmed settlement, for a member.
	Outputs uint32 `cbor:",omitzero"`
}

// Commitment is one side's commitment, on any funding.
type Commitment struct {
	Number uint64
	// Point is the per-commitment point. It is not needed for ours.
	Point   curve.Point
	FeeRate ln.FeeRate
	// The balances leave out HTLCs, and come before the fee and anchors.
	ToUs, ToThem ln.Msat
	// HTLCs are indexes into Snapshot.HTLCs, trimmed ones included.
	HTLCs []int
}

// HTLC is a payment that was in flight when the channel froze.
type HTLC struct {
	Offered bool // by us
	ID      uint64
	Amount  ln.Msat
	Hash    ln.Hash
	Expiry  uint32
	// Windowed says that it has a claim window.
	Windowed bool `cbor:",omitzero"`
	// Fee is that of its prepaid transaction on our commitment, or zero if it has none.
	Fee ln.Sat `cbor:",omitzero"`
	// Origin comes back in the Outcome of an offered HTLC.
	Origin []byte
	// Own says that an offered HTLC is a payment of ours, so that no incoming one waits on it.
	Own bool
	// Preimage, on a received HTLC, is permission to claim it. On an offered one, the peer has shown it.
	// It only starts the Closer's own record, which later preimages join.
	Preimage *ln.Preimage
	// Reported says that an offered HTLC has had its outcome already.
	Reported bool
}

// PastHTLC is what it takes to punish an HTLC output of a revoked commitment.
type PastHTLC struct {
	Offered bool // by us
	// ShortHash is the RIPEMD-160 of its hash.
	ShortHash [20]byte
	// Expiry is needed only of one that we offered, since the other's script has none.
	Expiry uint32
}

// terms returns the HTLC as it appears in our commitment or in theirs.
func (h *HTLC) terms(ours bool) bolt3.HTLC {
	terms := bolt3.HTLC{Offered: h.Offered == ours, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Windowed: h.Windowed}
	if ours {
		terms.Fee = h.Fee
	}
	return terms
}
