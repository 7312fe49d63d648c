package lnwire

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/crypto/curve"
)

// AskCloseDetails asks for what it takes to spend the HTLCs of a mined commitment that the sender has no record of.
type AskCloseDetails struct {
	On
	TxID chainhash.Hash
	// Receipts says that the sender has lost the whole channel, and so also the preimages that it has paid for.
	Receipts bool
	Extension
}

// Type implements Message.
func (*AskCloseDetails) Type() Type { return TypeAskCloseDetails }

func (m *AskCloseDetails) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.TxID[:])
	c.Bool(&m.Receipts)
}

// CloseDetails answers it. It only repeats what the sender had given while the channel was open.
type CloseDetails struct {
	On
	// These are the sender's.
	HTLCBasepoint, DelayedBasepoint curve.Point
	Delay                           uint16
	// HTLCs is empty unless the commitment is the receiver's.
	HTLCs []SignedHTLC
	Extension
}

// MaxSignedHTLCs fit in one CloseDetails.
const MaxSignedHTLCs = 483

// SignedHTLC is an output of that commitment, with the sender's signature for its HTLC transaction.
type SignedHTLC struct {
	Output uint32
	HTLCTerms
	Offered   bool // by the sender
	Windowed  bool
	Bonded    bool
	Signature curve.Signature
}

// Type implements Message.
func (*CloseDetails) Type() Type { return TypeCloseDetails }

func (m *CloseDetails) layout(c *Coder) {
	m.code(c)
	c.Fixed(m.HTLCBasepoint[:])
	c.Fixed(m.DelayedBasepoint[:])
	c.U16(&m.Delay)
	List(c, &m.HTLCs, 4+htlcTermsSize+3+len(curve.Signature{}), func(c *Coder, h *SignedHTLC) {
		c.U32(&h.Output)
		codeHTLCTerms(c, &h.HTLCTerms)
		c.Bool(&h.Offered)
		c.Bool(&h.Windowed)
		c.Bool(&h.Bonded)
		c.Fixed(h.Signature[:])
	})
}
