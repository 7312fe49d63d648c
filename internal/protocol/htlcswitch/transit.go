package htlcswitch

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/payments"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Cargo has as its Worth by how much the node's balances fall short of its books until a letter is received. The sender of
// a preimage has either booked a payment that a channel has yet to get, or paid one that has yet to be booked.
type Cargo switchkit.Voucher

// InTransit describes a letter. incoming returns the amount of an HTLC, for one that has no voucher.
func (sw *Switch) InTransit(letter any, incoming func(channel ln.ShortID, id uint64) ln.Msat) (c Cargo) {
	switch l := letter.(type) {
	case *switchkit.Resolution:
		if c = Cargo(l.Voucher); !c.Counted && l.Outcome.Preimage != nil {
			c.Worth = incoming(l.HTLC.Channel, l.HTLC.ID)
		}
	case *switchkit.PartResult:
		if c = Cargo(l.Voucher); !c.Counted && l.Outcome.Preimage != nil {
			c.Worth = htlc.ReadPart(l.Origin).Amount
		}
	case payments.Letter:
		c = Cargo(sw.Payments.InTransit(l))
	}
	return c
}

// Unbooked is InTransit for the payments of which only some parts are paid.
func (sw *Switch) Unbooked() ln.Msat { return sw.payer.Unbooked() }
