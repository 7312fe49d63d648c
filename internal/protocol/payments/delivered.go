package payments

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A payment succeeds at its first preimage, but its payee may take only some of its parts. The others come back: as
// failed HTLCs, or from a trampoline as a keysend whose metadata is the payment's hash.

// Undelivered lowers what a payment of this shard's has delivered. It raises no event, which would be a second success.
func (snd *Sender) Undelivered(hash ln.Hash, amount ln.Msat) { snd.lower(hash, amount, false) }

// Refunded is Undelivered for what has come back as a keysend.
func (snd *Sender) Refunded(hash ln.Hash, amount ln.Msat) { snd.lower(hash, amount, true) }

func (snd *Sender) lower(hash ln.Hash, amount ln.Msat, refund bool) {
	if snd.shard.ShardOf(hash[:]) != snd.env.Self() {
		return
	}
	key := switchkit.HashKey(keyspace.Payments, hash)
	if p := snd.payment(key); p != nil && p.Status == op.PaymentSucceeded {
		amount = min(amount, p.Amount-p.Undelivered)
		p.Undelivered += amount
		if refund {
			p.Refunded += amount
		}
		snd.env.Put(key, codec.Marshal(p))
		snd.shard.Feed.File(p.view())
	}
}

// Returned takes an HTLC that a peer has given back after it showed the preimage, on the shard of its channel. One part of several
// counts with its fees, since the payment has forgotten its route.
func (snd *Sender) Returned(origin []byte, hash ln.Hash, amount ln.Msat) {
	snd.tellReturned(origin, &returned{Hash: hash, Amount: amount})
}

// TimedOut is Returned for one that a peer has failed to claim on chain. That is the loss of any peer but the payee.
func (snd *Sender) TimedOut(origin []byte, hash ln.Hash, amount ln.Msat, peer ln.NodeID) {
	if format.Has(format.TimedOutDeliveries) {
		snd.tellReturned(origin, &returned{Hash: hash, Amount: amount, IfPayee: &peer})
	}
}

func (snd *Sender) tellReturned(origin []byte, l *returned) {
	if ours := origin[0] == htlc.OriginPayment || origin[0] == htlc.OriginPart; ours {
		snd.shard.Deliver(snd.shard.ShardOf(l.Hash[:]), l)
	}
}

func (snd *Sender) takeReturned(l *returned) {
	if p := snd.payment(switchkit.HashKey(keyspace.Payments, l.Hash)); p != nil && (l.IfPayee == nil || *l.IfPayee == p.Payee) {
		snd.Undelivered(l.Hash, l.Amount)
	}
}
