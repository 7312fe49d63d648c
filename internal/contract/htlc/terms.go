package htlc

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// Terms are what a channel_update of ours says.
type Terms struct {
	Policy ln.Policy `cbor:"1,keyasint"`
	// Min and Max bound the amount of one HTLC.
	Min ln.Msat `cbor:"2,keyasint"`
	Max ln.Msat `cbor:"3,keyasint"`
	// PublicID is the short channel id under which the update may be relayed, or zero if there is none.
	PublicID  ln.ShortID `cbor:"4,keyasint,omitzero"`
	Timestamp uint32     `cbor:"5,keyasint,omitzero"`
	// Second says that ours is the greater of the channel's two node ids.
	Second   bool `cbor:"6,keyasint,omitzero"`
	Disabled bool `cbor:"7,keyasint,omitzero"`
}

// Update returns the unsigned message, under one of the channel's ids.
func (t *Terms) Update(chain chainhash.Hash, id ln.ShortID) *lnwire.ChannelUpdate {
	u := &lnwire.ChannelUpdate{
		Chain: chain, ShortID: id, Timestamp: t.Timestamp, MessageFlags: lnwire.UpdateMustBeOne,
		Policy: t.Policy, HTLCMinimum: t.Min, HTLCMaximum: uint64(t.Max),
	}
	if id != t.PublicID || id == 0 {
		u.MessageFlags |= lnwire.UpdateDontForward
	}
	if t.Second {
		u.ChannelFlags |= lnwire.UpdateFromSecondNode
	}
	if t.Disabled {
		u.ChannelFlags |= lnwire.UpdateDisabled
	}
	return u
}
