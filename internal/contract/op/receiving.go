package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Receiving is a wallet's standing fee policy: what its hub may keep of a payment for which no channel has room.
// It also lets that hub ask for invoices. The zero value allows neither.
type Receiving struct {
	Hub   ln.NodeID `cbor:"1,keyasint"`
	Token string    `cbor:"2,keyasint,omitzero"`
	// MinAmount and MaxAmount bound the payments that it covers. A zero MaxAmount is no bound.
	MinAmount ln.Msat `cbor:"3,keyasint,omitzero"`
	MaxAmount ln.Msat `cbor:"4,keyasint,omitzero"`
	// FeeLimit is the most for one payment, and FeeLimitPPM, unless it is zero, the largest share of it.
	FeeLimit    ln.Msat `cbor:"5,keyasint,omitzero"`
	FeeLimitPPM uint32  `cbor:"6,keyasint,omitzero"`
}

// Names reports whether it is a policy for that hub.
func (r *Receiving) Names(hub ln.NodeID) bool { return r.Hub == hub && hub != ln.NodeID{} }

// Covers reports whether an amount is in its range.
func (r *Receiving) Covers(amount ln.Msat) bool {
	return amount >= r.MinAmount && (r.MaxAmount == 0 || amount <= r.MaxAmount)
}

// Buys reports whether it lets a payment buy room from that hub.
func (r *Receiving) Buys(hub ln.NodeID, amount ln.Msat) bool {
	return r.Names(hub) && r.FeeLimit > 0 && r.Covers(amount)
}

// LimitFor is the most that the hub may keep of a payment.
func (r *Receiving) LimitFor(amount ln.Msat) ln.Msat {
	switch {
	case !r.Covers(amount):
		return 0
	case r.FeeLimitPPM == 0:
		return r.FeeLimit
	}
	const million = 1_000_000
	ppm := ln.Msat(r.FeeLimitPPM)
	return min(r.FeeLimit, amount/million*ppm+amount%million*ppm/million)
}

// SetReceiving goes to a wallet's only shard, and answers with the Receiving.
type SetReceiving struct {
	Policy Receiving `cbor:"1,keyasint"`
}

// GetReceiving goes there too, and has the same answer.
type GetReceiving struct{}

// PlaceStandingOrder answers with a ChannelOrder whose hint an invoice can name, with or without a channel. It has no fee, which is
// agreed when a payment finds no room, and Expires is zero if the hub keeps it for good. The hub is asked only if the last one will not do.
type PlaceStandingOrder struct {
	Peer  ln.NodeID `cbor:"1,keyasint"`
	Token string    `cbor:"2,keyasint,omitzero"`
	// Amount is the invoice's, or zero.
	Amount ln.Msat `cbor:"3,keyasint,omitzero"`
	// Until is when the invoice expires. The node takes the peer's channels unconfirmed until then.
	Until time.Time `cbor:"4,keyasint,omitzero"`
}

// RequestInvoice has a hub fetch an invoice from a wallet, which it wakes if need be. It answers with a RequestedInvoice.
type RequestInvoice struct {
	Peer            ln.NodeID `cbor:"1,keyasint"`
	Amount          ln.Msat   `cbor:"2,keyasint"`
	DescriptionHash [32]byte  `cbor:"3,keyasint"`
}

// RequestedInvoice is the wallet's answer, as it came.
type RequestedInvoice struct {
	Text string `cbor:"1,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		3550: &Receiving{},
		3551: &SetReceiving{},
		3552: &GetReceiving{},
		3553: &PlaceStandingOrder{},
		3554: &RequestInvoice{},
		3555: &RequestedInvoice{},
	})
}
