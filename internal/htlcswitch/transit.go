package htlcswitch

import (
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// InTransit returns by how much the node's balances fall short of its books until a letter is received. The sender of
// a preimage has either booked a payment that a channel has yet to get, or paid one that has yet to be booked.
// incoming returns the amount of an HTLC.
func (sw *Switch) InTransit(letter any, incoming func(channel ln.ShortID, id uint64) ln.Msat) ln.Msat {
	if l, ok := letter.(*resolution); ok && l.Outcome.Preimage != nil {
		return incoming(l.HTLC.Channel, l.HTLC.ID)
	}
	if l, ok := letter.(*result); ok && l.Outcome.Preimage != nil {
		if p := load[payment](sw.env, hashKey(keyspace.Payments, l.Attempt.Hash)); p != nil && p.Status != op.PaymentSucceeded {
			return p.Amount + p.Fee
		}
	}
	if l, ok := letter.(*partResult); ok && l.Outcome.Preimage != nil {
		return htlc.ReadPart(l.Origin).Amount
	}
	return 0
}

// Unbooked is InTransit for the payments of which only some parts are paid.
func (sw *Switch) Unbooked() ln.Msat { return sw.payer.Unbooked() }
