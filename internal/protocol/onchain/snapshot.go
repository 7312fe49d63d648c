package onchain

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Snapshot is a channel that will sign and revoke nothing more. It holds none of our own secrets,
// never changes, and can be stored with package codec.
//
// One with no Fundings is a recovery from the seed, and sweeps what was Found.
type Snapshot struct {
	// These select the channel's secrets in the key ring.
	Peer       ln.NodeID       `cbor:"1,keyasint"`
	Salt       [32]byte        `cbor:"2,keyasint"`
	PaymentKey keys.PaymentKey `cbor:"3,keyasint,omitzero"`
	// Found is nil in a recovery of format 4, which finishes with the outputs that it has.
	Found *Found `cbor:"4,keyasint,omitzero"`

	Us       bolt3.Party `cbor:"5,keyasint"`
	Them     bolt3.Party `cbor:"6,keyasint"`
	WeOpened bool        `cbor:"7,keyasint"`
	// Fundings are all that may yet be spent by a commitment: the current one, every candidate that
	// we signed an input for, and those replaced in the last 100 blocks. Oldest first.
	Fundings []Funding `cbor:"8,keyasint"`
	// HTLCs are those in any unrevoked commitment, and any other offered one that lacks an outcome.
	HTLCs []HTLC `cbor:"9,keyasint"`
	// Ours is our latest commitment. Theirs are the peer's unrevoked ones: one or two.
	Ours        Commitment        `cbor:"10,keyasint"`
	Theirs      []Commitment      `cbor:"11,keyasint"`
	Revocations bolt3.Revocations `cbor:"12,keyasint"`
	// TheirCutover and TheirTowerCutover give the scheme of each revoked commitment.
	TheirTowerCutover bolt3.Cutover `cbor:"22,keyasint,omitzero"`
	TheirCutover      bolt3.Cutover `cbor:"20,keyasint,omitzero"`
	// Unpunished is the most that the peer can keep of a revoked commitment, by claiming its bonded HTLCs.
	Unpunished ln.Sat `cbor:"21,keyasint,omitzero"`
	// NextPoint is the last per-commitment point that the peer has given. A lost state may have signed that commitment.
	NextPoint curve.Point `cbor:"15,keyasint,omitzero"`

	// Behind says that our state may be old, so that publishing Ours could forfeit everything.
	Behind bool `cbor:"13,keyasint"`
	// Sweep is the wallet's output script for all that is recovered. It alone may be filled in later,
	// and nothing but our commitment is published until it is.
	Sweep []byte `cbor:"14,keyasint"`
}

// Funding is one funding output.
type Funding struct {
	OutPoint wire.OutPoint `cbor:"1,keyasint"`
	// Spends is the funding that this one replaces. It is needed for candidates.
	Spends   wire.OutPoint `cbor:"2,keyasint"`
	Capacity ln.Sat        `cbor:"3,keyasint"`
	// OurKey is the number of our funding key in the key ring.
	OurKey   uint64      `cbor:"4,keyasint"`
	TheirKey curve.Point `cbor:"5,keyasint"`
	// The deltas are added to each Commitment's balances on this funding.
	OurDelta   ln.Msat `cbor:"6,keyasint"`
	TheirDelta ln.Msat `cbor:"7,keyasint"`
	// Sigs are the peer's, for Snapshot.Ours on this funding. Without them it is only watched.
	Sigs *bolt3.Sigs `cbor:"8,keyasint"`
	// ConfirmedAt is 0 if the transaction was not in a block when the snapshot was taken.
	ConfirmedAt int32 `cbor:"9,keyasint"`
	// Weight and Fee describe an unconfirmed transaction, so that our anchor can pay for it too.
	// They may be zero.
	Weight ln.Weight `cbor:"10,keyasint"`
	Fee    ln.Sat    `cbor:"11,keyasint"`
	// Outputs counts those of an unconfirmed settlement, for a member.
	Outputs uint32 `cbor:"12,keyasint,omitzero"`
}

// Commitment is one side's commitment, on any funding.
type Commitment struct {
	Number uint64 `cbor:"1,keyasint"`
	// Point is the per-commitment point. Of ours, only its scheme is needed.
	Point   curve.Point `cbor:"2,keyasint"`
	FeeRate ln.FeeRate  `cbor:"3,keyasint"`
	// The balances leave out HTLCs, and come before the fee and anchors.
	ToUs   ln.Msat `cbor:"4,keyasint"`
	ToThem ln.Msat `cbor:"5,keyasint"`
	// HTLCs are indexes into Snapshot.HTLCs, trimmed ones included.
	HTLCs []int `cbor:"6,keyasint"`
}

// HTLC is a payment that was in flight when the channel froze.
type HTLC struct {
	Offered bool    `cbor:"1,keyasint"` // by us
	ID      uint64  `cbor:"2,keyasint"`
	Amount  ln.Msat `cbor:"3,keyasint"`
	Hash    ln.Hash `cbor:"4,keyasint"`
	Expiry  uint32  `cbor:"5,keyasint"`
	// Windowed says that it has a claim window.
	Windowed bool `cbor:"11,keyasint,omitzero"`
	// Bonded says that its payee can claim it with no second stage.
	Bonded bool `cbor:"20,keyasint,omitzero"`
	// RefundDelay is that of its delayed refund on its offerer's commitment, or zero if it has none.
	RefundDelay uint16 `cbor:"22,keyasint,omitzero"`
	// Fee is that of its prepaid transaction on our commitment, or zero if it has none.
	Fee ln.Sat `cbor:"6,keyasint,omitzero"`
	// Origin comes back in the Outcome of an offered HTLC.
	Origin []byte `cbor:"7,keyasint"`
	// Own says that an offered HTLC is a payment of ours, so that no incoming one waits on it.
	Own bool `cbor:"8,keyasint"`
	// Preimage, on a received HTLC, is permission to claim it. On an offered one, the peer has shown it.
	// It only starts the Monitor's own record, which later preimages join.
	Preimage *ln.Preimage `cbor:"9,keyasint"`
	// Reported says that an offered HTLC has had its outcome already.
	Reported bool `cbor:"10,keyasint"`
	// ExtraFee is what we have kept of an unrecorded offer's payment. It is only for the books.
	ExtraFee ln.Msat `cbor:"21,keyasint,omitzero"`
}

// UnrecordedID is the first of the ids of offers that only a lost state can have made. No peer counts so far.
const UnrecordedID = 1 << 63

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
	terms := bolt3.HTLC{Offered: h.Offered == ours, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Windowed: h.Windowed, Bonded: h.Bonded}
	if ours {
		terms.Fee = h.Fee
	}
	if terms.Offered {
		terms.RefundDelay = h.RefundDelay
	}
	return terms
}
