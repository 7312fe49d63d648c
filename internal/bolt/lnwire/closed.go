package lnwire

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// PaidHTLCs lists the HTLCs that the sender counts as paid, on a channel that is closing on chain. The
// chain cannot show that for one with no output, or whose output nobody spends.
type PaidHTLCs struct {
	On
	// Reply says that it answers the receiver's list, and needs no answer itself.
	Reply bool
	HTLCs []PaidHTLC
	// Point, unless it is zero, is that of the sender's latest commitment, for a receiver that has lost its state.
	Point curve.Point
	// Received describes HTLCs that the receiver has offered, for the same.
	Received []HTLCTerms
	// Stale says that the sender may have lost a preimage that it was given.
	Stale bool
	// Sought asks for the receipts of those payment hashes, even on an open channel.
	Sought []ln.Hash
	// Sources is empty, or has the tag that came with each of the Received.
	Sources []ln.SourceTag
	// WantsAll asks a closing channel for all its receipts, since the sender has lost it.
	WantsAll bool
	// Offered is empty, or has the ids of the sender's HTLCs that are still in a commitment. NextOffer is then its next id.
	Offered   []uint64
	NextOffer uint64
	// Ranks is empty, or says for each of the Offered how many with its hash have later outputs in the sender's commitment.
	Ranks []uint16
	Extension
}

// PaidHTLC is one entry of PaidHTLCs.
type PaidHTLC struct {
	Offered  bool // by the sender
	ID       uint64
	Preimage ln.Preimage
}

// HTLCTerms is what it takes to find an HTLC in a commitment.
type HTLCTerms struct {
	ID     uint64
	Amount ln.Msat
	Hash   ln.Hash
	// Expiry is zero for one that has left the commitments.
	Expiry uint32
}

// Type implements Message.
func (*PaidHTLCs) Type() Type { return TypePaidHTLCs }

func (m *PaidHTLCs) layout(c *Coder) {
	m.code(c)
	c.Bool(&m.Reply)
	List(c, &m.HTLCs, 1+8+len(ln.Preimage{}), func(c *Coder, h *PaidHTLC) {
		c.Bool(&h.Offered)
		c.U64(&h.ID)
		c.Fixed(h.Preimage[:])
	})
	if c.Record(1, m.Point != curve.Point{}) {
		c.Fixed(m.Point[:])
	}
	if c.Record(3, len(m.Received) > 0) {
		List(c, &m.Received, htlcTermsSize, codeHTLCTerms)
	}
	m.Stale = c.Record(5, m.Stale)
	if c.Record(7, len(m.Sought) > 0) {
		List(c, &m.Sought, len(ln.Hash{}), func(c *Coder, hash *ln.Hash) { c.Fixed(hash[:]) })
	}
	codeSources(c, 9, &m.Sources)
	m.WantsAll = c.Record(11, m.WantsAll)
	if c.Record(13, len(m.Offered) > 0) {
		List(c, &m.Offered, 8, func(c *Coder, id *uint64) { c.U64(id) })
		c.U64(&m.NextOffer)
	}
	if c.Record(15, len(m.Ranks) > 0) {
		List(c, &m.Ranks, 2, func(c *Coder, rank *uint16) { c.U16(rank) })
	}
}

func codeSources(c *Coder, record uint64, tags *[]ln.SourceTag) {
	if c.Record(record, len(*tags) > 0) {
		List(c, tags, len(ln.SourceTag{}), func(c *Coder, tag *ln.SourceTag) { c.Fixed(tag[:]) })
	}
}

// Source returns the tag of one of the Received, or zero.
func (m *PaidHTLCs) Source(index int) (tag ln.SourceTag) {
	if index < len(m.Sources) {
		tag = m.Sources[index]
	}
	return tag
}

const htlcTermsSize = 8 + 8 + len(ln.Hash{}) + 4

func codeHTLCTerms(c *Coder, h *HTLCTerms) {
	c.U64(&h.ID)
	c.Msat("amount_msat", &h.Amount)
	c.Fixed(h.Hash[:])
	c.U32(&h.Expiry)
}
