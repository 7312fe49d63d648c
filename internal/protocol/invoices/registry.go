// Package invoices keeps a shard's invoices, and matches the HTLCs that end at this node to them.
//
// The switch gives [Registry.Arrive] each HTLC whose onion ends here, on the shard of its channel. That mails it, as a
// part, to the shard of its hash, which has the invoice. Parts wait there in a set until they make up the
// payment, and are then all claimed or all given back.
package invoices

import (
	"maps"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Channels is what a Registry needs of the shard's channels.
type Channels interface {
	// CheckSettle refuses with Unavailable while an incoming HTLC could not be enforced.
	CheckSettle(channel ln.ShortID, id uint64) *op.Error
}

// Config has a Registry's settings.
type Config struct {
	// FinalDelta is that of an invoice which names none. Zero means the default.
	FinalDelta uint32
	// DateUnknown, if set, says that the clock may be far off, so that no invoice may expire.
	DateUnknown func() bool
	// VaultFull, if set, says that the wallet may store no new invoice.
	VaultFull func() bool
	// Refunded is told of each keysend that gives back some of a payment of ours.
	Refunded func(payment ln.Hash, amount ln.Msat)
}

// Registry runs inside a shard's Steps.
type Registry struct {
	env      group.Env
	shard    *switchkit.Shard
	channels Channels
	restore  *restore.Reviewer
	cfg      Config

	sets map[ln.Hash]*set
	// incomplete lists the sets that may still time out, the oldest first.
	incomplete []*set
	settlings  settlings
	// nextExpiry is no later than that of any open invoice, and zero if there is none.
	nextExpiry time.Time
	// passedOver says that it is later, since some were due while a resumed wallet held them.
	passedOver bool
	// receiving is nil until it is first read.
	receiving *op.Receiving
}

// New reads only what has a deadline. Invoices are read from the store when needed.
func New(shard *switchkit.Shard, channels Channels, reviewer *restore.Reviewer, cfg Config) *Registry {
	reg := &Registry{
		env: shard.Env, shard: shard, channels: channels, restore: reviewer, cfg: cfg,
		sets: map[ln.Hash]*set{}, settlings: settlings{byHash: map[ln.Hash]*settling{}},
	}
	if shard.Feed != nil {
		shard.Feed.InvoiceText = reg.invoiceText
	}
	reg.loadSets()
	_, reg.nextExpiry = reg.scanExpiries(0)
	return reg
}

// Call handles a request, or returns false if it is not about an invoice.
func (reg *Registry) Call(c *group.Call) bool {
	switch request := c.Request.(type) {
	case *op.AddInvoice:
		c.Reply(reg.addUnless(reg.shard.NoRoom(), request))
	case *op.GetInvoice:
		c.Reply(reg.getInvoice(request))
	case *op.SettleInvoice:
		reg.settle(c, request.Preimage)
	case *op.CancelInvoice:
		c.Reply(reg.withInvoice(request.Hash, reg.cancel))
	default:
		return false
	}
	return true
}

// Begun reports whether a request would be answered from what an earlier one did, and begin nothing.
func (reg *Registry) Begun(r *op.AddInvoice) bool {
	return r.Preimage != nil && reg.env.Get(invoiceKeyKey(r.Key)) != nil || reg.invoice(r.Hash) != nil || reg.prunedInvoice(r.Hash) != nil
}

// MayHave reports whether the node may have an invoice with that hash. It does not ask another shard.
func (reg *Registry) MayHave(hash ln.Hash) bool {
	return !reg.shard.Slots.OwnsKey(hash[:]) || reg.env.Get(switchkit.HashKey(keyspace.Invoices, hash)) != nil
}

// MayHaveReceived is MayHave for an invoice that has taken a payment.
func (reg *Registry) MayHaveReceived(hash ln.Hash) bool {
	if !reg.shard.Slots.OwnsKey(hash[:]) {
		return true
	}
	inv := reg.invoice(hash)
	return inv != nil && inv.Received > 0
}

// NextExpiry is no later than that of any open invoice, and zero if there is none.
func (reg *Registry) NextExpiry() time.Time { return reg.nextExpiry }

// TimeOut ends the sets and the settlings that have waited too long. It returns when it or Expire next has work.
func (reg *Registry) TimeOut() time.Time {
	wake := reg.expiryWake()
	return group.Sooner(group.Sooner(reg.timeOutSets(), reg.timeOutSettlings()), wake)
}

// Release drops from memory the invoices whose slots have moved to another shard. The calls that wait for them are repeated there.
func (reg *Registry) Release() {
	maps.DeleteFunc(reg.sets, func(hash ln.Hash, _ *set) bool { return !reg.shard.Slots.OwnsKey(hash[:]) })
	maps.DeleteFunc(reg.settlings.byHash, func(hash ln.Hash, _ *settling) bool { return !reg.shard.Slots.OwnsKey(hash[:]) })
}

func (reg *Registry) vaultFull() bool { return reg.cfg.VaultFull != nil && reg.cfg.VaultFull() }
