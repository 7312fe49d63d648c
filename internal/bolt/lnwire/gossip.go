package lnwire

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Bits of ChannelUpdate's MessageFlags.
const (
	UpdateMustBeOne uint8 = 1 << iota
	UpdateDontForward
)

// Bits of ChannelUpdate's ChannelFlags.
const (
	UpdateFromSecondNode uint8 = 1 << iota // the sender has the greater node id
	UpdateDisabled
)

// AnnouncementSignatures gives the peer the sender's half of a ChannelAnnouncement's signatures.
type AnnouncementSignatures struct {
	On
	ShortID          ln.ShortID
	NodeSignature    curve.Signature
	FundingSignature curve.Signature
	Extension
}

func (m *AnnouncementSignatures) layout(c *Coder) {
	m.code(c)
	c.ShortID(&m.ShortID)
	c.Fixed(m.NodeSignature[:])
	c.Fixed(m.FundingSignature[:])
}

// ChannelAnnouncement makes a channel public. In each pair the first belongs to the lesser node id.
type ChannelAnnouncement struct {
	NodeSignatures    [2]curve.Signature
	FundingSignatures [2]curve.Signature
	Features          Features
	Chain             chainhash.Hash
	ShortID           ln.ShortID
	Nodes             [2]ln.NodeID
	FundingKeys       [2]curve.Point
	Extension
}

func (m *ChannelAnnouncement) layout(c *Coder) {
	c.Fixed(m.NodeSignatures[0][:])
	c.Fixed(m.NodeSignatures[1][:])
	c.Fixed(m.FundingSignatures[0][:])
	c.Fixed(m.FundingSignatures[1][:])
	c.Var((*[]byte)(&m.Features))
	c.Fixed(m.Chain[:])
	c.ShortID(&m.ShortID)
	c.Fixed(m.Nodes[0][:])
	c.Fixed(m.Nodes[1][:])
	c.Fixed(m.FundingKeys[0][:])
	c.Fixed(m.FundingKeys[1][:])
}

// SigHash returns what the four signatures sign: everything after them.
func (m *ChannelAnnouncement) SigHash() [32]byte { return sigHash(m, 4) }

// NodeAnnouncement describes a node that has a public channel.
type NodeAnnouncement struct {
	Signature curve.Signature
	Features  Features
	Timestamp uint32
	Node      ln.NodeID
	Color     [3]byte
	Alias     NodeAlias
	Addresses NodeAddresses
	Extension
}

func (m *NodeAnnouncement) layout(c *Coder) {
	c.Fixed(m.Signature[:])
	c.Var((*[]byte)(&m.Features))
	c.U32(&m.Timestamp)
	c.Fixed(m.Node[:])
	c.Fixed(m.Color[:])
	c.Fixed(m.Alias[:])
	c.Var((*[]byte)(&m.Addresses))
}

// SigHash returns what Signature signs: everything after it.
func (m *NodeAnnouncement) SigHash() [32]byte { return sigHash(m, 1) }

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
func (m *ChannelUpdate) SigHash() [32]byte { return sigHash(m, 1) }

// Disabled reports whether the sender forwards nothing over the channel for now.
func (m *ChannelUpdate) Disabled() bool { return m.ChannelFlags&UpdateDisabled != 0 }

func sigHash(m Message, signatures int) [32]byte {
	return chainhash.DoubleHashH(Encode(nil, m)[2+signatures*len(curve.Signature{}):])
}
