package lnwire

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
)

// Bits of ChannelUpdate's MessageFlags.
const (
	UpdateMustBeOne uint8 = 1 << iota
	UpdateDontForward
)

// UpdateFromSecondNode, in ChannelUpdate's ChannelFlags, says that the sender has the greater node id.
const UpdateFromSecondNode uint8 = 1

// ChannelUpdate states the sender's forwarding policy for a channel.
type ChannelUpdate struct {
	Signature    curve.Signature
	Chain        chainhash.Hash
	ShortID      ln.ShortID
	Timestamp    uint32
	MessageFlags uint8
	ChannelFlags uint8
	Policy       ln.Policy
	HTLCMinimum  ln.Msat
	HTLCMaximum  uint64 // millisatoshis
	Extension
}

func (m *ChannelUpdate) layout(c *Coder) {
	c.Fixed(m.Signature[:])
	c.Fixed(m.Chain[:])
	c.ShortID(&m.ShortID)
	c.U32(&m.Timestamp)
	c.U8(&m.MessageFlags)
	c.U8(&m.ChannelFlags)
	c.U16(&m.Policy.ExpiryDelta)
	c.Msat("htlc_minimum_msat", &m.HTLCMinimum)
	number(c, &m.Policy.BaseFee, 4)
	c.U32(&m.Policy.FeePPM)
	c.U64(&m.HTLCMaximum)
}

// SigHash returns what Signature signs: everything after it.
func (m *ChannelUpdate) SigHash() [32]byte {
	return chainhash.DoubleHashH(Encode(nil, m)[2+len(m.Signature):])
}
