package payments

import (
	"harborlane.example/spliced/internal/base/codec"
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
	if ours := origin[0] == htlc.OriginPayment || origin[0] == htlc.OriginPart; ours {
		snd.shard.Deliver(snd.shard.ShardOf(hash[:]), &returned{hash, amount})
	}
}
