package lnwire

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// The lengths of the onion in UpdateAddHTLC and in UpdateAddShort.
const (
	OnionSize      = 1366
	ShortOnionSize = 266
)

// These are even, since a receiver that skipped one would build other transactions than the sender signs.
const (
	windowRecord  = 41060
	bondedRecord  = 41062
	delayedRecord = 41500
)

const (
	pathKeyRecord = 0
	sourceRecord  = 41063
)

// UpdateAddHTLC offers an HTLC.
type UpdateAddHTLC struct {
	On
	HTLC   uint64
	Amount ln.Msat
	Hash   ln.Hash
	Expiry uint32
	Onion  []byte
	// PathKey is set inside a blinded path. A routing peer passes it on without asking whether we support route blinding.
	PathKey *curve.Point
	Fees    ClaimFees // our extension
	// Windowed gives the HTLC a claim window. It needs ClaimWindow.
	Windowed bool
	// Bonded lets the receiver claim it with no second stage. It needs Windowed and FixedKeys.
	Bonded bool
	// Delayed gives the sender a delayed refund on its own commitments. It needs Windowed and DelayedRefunds.
	Delayed bool
	// Source is for the receiver to give back with its receipt.
	Source ln.SourceTag
	// ExtraFee is what the sender has kept of the amount in the onion.
	ExtraFee ln.Msat
	Extension
}

func (m *UpdateAddHTLC) layout(c *Coder) { m.withOnion(c, OnionSize) }

// UpdateAddShort is our extension's UpdateAddHTLC, whose onion has room for only two hops.
type UpdateAddShort struct{ UpdateAddHTLC }

func (m *UpdateAddShort) layout(c *Coder) { m.withOnion(c, ShortOnionSize) }

func (m *UpdateAddHTLC) withOnion(c *Coder, size int) {
	m.code(c)
	c.U64(&m.HTLC)
	c.Msat("amount_msat", &m.Amount)
	c.Fixed(m.Hash[:])
	c.U32(&m.Expiry)
	c.Sized(&m.Onion, size)
	if Optional(c, pathKeyRecord, &m.PathKey) {
		c.Fixed(m.PathKey[:])
	}
	m.Fees.code(c)
	c.Flag(windowRecord, &m.Windowed)
	c.Flag(bondedRecord, &m.Bonded)
	if c.Record(sourceRecord, m.Source != ln.SourceTag{}) {
		c.Fixed(m.Source[:])
	}
	c.Flag(delayedRecord, &m.Delayed)
	codeExtraFee(c, &m.ExtraFee)
}

// UpdateFulfillHTLC claims an HTLC.
type UpdateFulfillHTLC struct {
	On
	HTLC     uint64
	Preimage ln.Preimage
	Extension
}

func (m *UpdateFulfillHTLC) layout(c *Coder) {
	m.code(c)
	c.U64(&m.HTLC)
	c.Fixed(m.Preimage[:])
}

// PayloadTooLong reports whether it has a fulfillment_payload over BOLT 2's limit. We relay none, and so do not decode it.
func (m *UpdateFulfillHTLC) PayloadTooLong() bool {
	const payloadRecord, maxPayload = 3, 32 << 10
	return slices.ContainsFunc(m.Extra, func(r Record) bool { return r.Type == payloadRecord && len(r.Value) > maxPayload })
}

// UpdateFailHTLC returns an HTLC with an encrypted reason.
type UpdateFailHTLC struct {
	On
	HTLC   uint64
	Reason []byte
	Extension
}

func (m *UpdateFailHTLC) layout(c *Coder) {
	m.code(c)
	c.U64(&m.HTLC)
	c.Var(&m.Reason)
}

// UpdateFailMalformedHTLC returns an HTLC whose onion could not be read.
type UpdateFailMalformedHTLC struct {
	On
	HTLC      uint64
	OnionHash [32]byte
	Code      uint16
	Extension
}

func (m *UpdateFailMalformedHTLC) layout(c *Coder) {
	m.code(c)
	c.U64(&m.HTLC)
	c.Fixed(m.OnionHash[:])
	c.U16(&m.Code)
}

// UpdateFee changes the commitment fee rate.
type UpdateFee struct {
	On
	FeeRate ln.FeeRate
	Extension
}

func (m *UpdateFee) layout(c *Coder) {
	m.code(c)
	c.FeeRate(&m.FeeRate)
}

// StartBatch says that the next Size messages belong together.
type StartBatch struct {
	On
	Size        uint16
	MessageType *Type
	Extension
}

func (m *StartBatch) layout(c *Coder) {
	m.code(c)
	c.U16(&m.Size)
	if Optional(c, 1, &m.MessageType) {
		c.U16((*uint16)(m.MessageType))
	}
}

// CommitmentSigned signs the receiver's next commitment on one funding.
type CommitmentSigned struct {
	On
	Signature      curve.Signature
	HTLCSignatures []curve.Signature
	FundingTxID    *chainhash.Hash
	// Patient lets the receiver hold back an answer that would only remove settled HTLCs. It needs Lingering.
	Patient bool
	// Stays lets it hold back any such signature for much longer, since the sender will not stop without a Hurry.
	Stays bool
	Extension
}

func (m *CommitmentSigned) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.Signature[:])
	signatures(c, &m.HTLCSignatures)
	if c.Record(1, m.FundingTxID != nil) {
		if c.reading && c.funding != nil {
			m.FundingTxID = c.funding
		} else if c.reading {
			m.FundingTxID = new(chainhash.Hash)
		}
		c.Fixed(m.FundingTxID[:])
	}
	c.Flag(patientRecord, &m.Patient)
	c.Flag(staysRecord, &m.Stays)
}

func signatures(c *Coder, list *[]curve.Signature) {
	List(c, list, len(curve.Signature{}), func(c *Coder, s *curve.Signature) { c.Fixed(s[:]) })
}

// RevokeAndAck revokes the sender's previous commitment.
type RevokeAndAck struct {
	On
	Secret    curve.Scalar
	NextPoint curve.Point
	Extension
}

func (m *RevokeAndAck) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.Secret[:])
	c.Fixed(m.NextPoint[:])
}

// PrefetchFields starts to load what a payment's message points to, before it is encoded.
func PrefetchFields(message Message) {
	switch m := message.(type) {
	case *UpdateAddShort:
		prefetch.Slice(m.Onion)
	case *CommitmentSigned:
		prefetch.Slice(m.HTLCSignatures)
		prefetch.Value(m.FundingTxID)
	}
}

// FundingRef names a funding transaction, and what the sender wants repeated for it.
type FundingRef struct {
	TxID       chainhash.Hash
	Retransmit uint8
}

// RetransmitCommitment, in NextFunding, asks for the commitment_signed of that funding.
const RetransmitCommitment uint8 = 1

// RetransmitAnnouncement, in FundingLocked, asks for the announcement_signatures of that funding.
const RetransmitAnnouncement uint8 = 1

func (f *FundingRef) code(c *Coder) {
	c.Fixed(f.TxID[:])
	c.U8(&f.Retransmit)
}

// HeldCandidate is a settlement transaction that the sender holds a commitment for.
type HeldCandidate struct {
	TxID chainhash.Hash
	Dead bool
}

func codeCandidate(c *Coder, h *HeldCandidate) {
	c.Fixed(h.TxID[:])
	c.Bool(&h.Dead)
}

const awaitingRecord = 41057

// ChannelReestablish tells the peer where the sender stands after a reconnection.
type ChannelReestablish struct {
	On
	NextCommitment uint64
	NextRevocation uint64
	YourLastSecret curve.Scalar
	MyCurrentPoint curve.Point
	NextFunding    *FundingRef
	FundingLocked  *FundingRef
	Candidates     []HeldCandidate // our extension
	Estimate       ln.FeeRate      // as in ChannelReady
	// Awaiting says that the sender has signed a commitment, and has no revocation for it yet.
	Awaiting bool
	// Allowance is as in that message, and needs no answer. Zero is for no limit.
	Allowance uint16
	Extension
}

func (m *ChannelReestablish) layout(c *Coder) {
	m.code(c)
	c.U64(&m.NextCommitment)
	c.U64(&m.NextRevocation)
	c.Fixed(m.YourLastSecret[:])
	c.Fixed(m.MyCurrentPoint[:])
	if Optional(c, 1, &m.NextFunding) {
		m.NextFunding.code(c)
	}
	if Optional(c, 5, &m.FundingLocked) {
		m.FundingLocked.code(c)
	}
	if c.Record(extensionRecord, len(m.Candidates) > 0) {
		UntilEnd(c, &m.Candidates, codeCandidate)
		if len(m.Candidates) == 0 {
			c.Fail(errShort)
		}
	}
	nonZero(c, estimateRecord, &m.Estimate)
	c.Flag(awaitingRecord, &m.Awaiting)
	if c.Record(allowanceRecord, m.Allowance != 0) {
		c.U16(&m.Allowance)
		if m.Allowance == 0 {
			c.Fail(errNotCanonical)
		}
	}
}
