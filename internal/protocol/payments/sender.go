// Package payments keeps the node's own payments and their idempotency keys, on the shard of each one's hash.
//
// A payment first tries its route hints, whole and one at a time, which is all that it takes inside a hub. If none
// carries it, the [payer.Payer] takes over, to send it in parts, through a trampoline or over the public network.
package payments

import (
	"maps"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Channels is what a Sender needs of the shard's channels.
type Channels interface {
	// Bars refuses one of our own payments before an onion is built for it: with NotFound, or with
	// Busy if the peer has asked for fewer. The arguments are as in an htlc.Outgoing.
	Bars(channel ln.ShortID, peer ln.NodeID, age time.Duration) *op.Error
	// Outlets lists the open channels. Only a node that is no hub asks.
	Outlets() []op.Outlet
	// MayRegain is what a channel could send beyond its Outlet, once its peer has told what it may know already.
	MayRegain(channel ln.ShortID) ln.Msat
	// ToldOfOffer reports whether the peer of a stale channel says that we offered it an HTLC with that hash.
	ToldOfOffer(ln.Hash) bool
}

// Config has what else a Sender works with.
type Config struct {
	Payer *payer.Payer
	// Offer sends an HTLC to its channel, on any shard. Unless it is refused at once, its outcome comes through Resolved.
	Offer func(*htlc.Outgoing) *op.Error
	// HasPayout reports whether a payee has claimed an HTLC with that hash which the disk lacks.
	HasPayout func(ln.Hash) bool
	// Refusals may be nil.
	Refusals *refusal.Ledger
}

// Sender runs inside a shard's Steps. Payments are read from the store when needed.
type Sender struct {
	env      group.Env
	shard    *switchkit.Shard
	channels Channels
	restore  *restore.Reviewer
	cfg      Config
	// waiting holds the Pay calls that await each pending payment.
	waiting  map[ln.Hash][]*group.Call
	heldKeys []heldKey
}

// New reads nothing.
func New(shard *switchkit.Shard, channels Channels, reviewer *restore.Reviewer, cfg Config) *Sender {
	return &Sender{env: shard.Env, shard: shard, channels: channels, restore: reviewer, cfg: cfg, waiting: map[ln.Hash][]*group.Call{}}
}

// Call handles a request, or returns false if it is not about a payment or a key.
func (snd *Sender) Call(c *group.Call) bool {
	switch request := c.Request.(type) {
	case *op.Pay:
		snd.pay(c, request)
	case *op.QuotePay:
		snd.quote(c, request)
	case *op.GetPayment:
		c.Reply(snd.getPayment(request.Hash))
	case *op.BindKey:
		if !snd.holdsKey(c, request) {
			c.Reply(snd.bindKey(request))
		}
	case *op.ClaimKey:
		c.Reply(snd.claimKey(request))
	case *op.FindKey:
		c.Reply(snd.bound(request.Key))
	case *op.GetKeyUse:
		c.Reply(snd.keyUse(request))
	default:
		return false
	}
	return true
}

// Release drops the calls for payments whose slots have moved to another shard. They are repeated there.
func (snd *Sender) Release() {
	maps.DeleteFunc(snd.waiting, func(hash ln.Hash, _ []*group.Call) bool { return !snd.shard.Slots.OwnsKey(hash[:]) })
}
