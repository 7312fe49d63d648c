package htlcswitch

import (
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Cargo has as its Worth by how much the node's balances fall short of its books until a letter is received. The sender of
// a preimage has either booked a payment that a channel has yet to get, or paid one that has yet to be booked.
type Cargo voucher

// InTransit describes a letter. incoming returns the amount of an HTLC, for one that has no voucher.
func (sw *Switch) InTransit(letter any, incoming func(channel ln.ShortID, id uint64) ln.Msat) (c Cargo) {
	switch l := letter.(type) {
	case *resolution:
		if c = Cargo(l.Voucher); !c.Counted && l.Outcome.Preimage != nil {
			c.Worth = incoming(l.HTLC.Channel, l.HTLC.ID)
		}
	case *partResult:
		if c = Cargo(l.Voucher); !c.Counted && l.Outcome.Preimage != nil {
			c.Worth = htlc.ReadPart(l.Origin).Amount
		}
	case *paidResult:
		c = Cargo(l.Voucher)
	case *result:
		if p := load[payment](sw.env, hashKey(keyspace.Payments, l.Attempt.Hash)); l.Outcome.Preimage != nil && p != nil && p.Status != op.PaymentSucceeded {
			c.Worth = p.Amount + p.Fee
		}
	}
	return c
}

// Unbooked is InTransit for the payments of which only some parts are paid.
func (sw *Switch) Unbooked() ln.Msat { return sw.payer.Unbooked() }
