// Package router is the part of a shard that gives HTLCs their meaning: it forwards them, sends the
// node's own payments, and matches what arrives to invoices.
//
// A channel lives on the shard of its peer; a payment, an invoice and its parts on the shard of their
// hash. Work for another shard goes by mail, which delivers it exactly once, so nothing here retries,
// times out or filters repeats. Work for this shard is done at once, in the same record.
package router

import (
	"log/slog"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/feed"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/mail"
	"harborlane.example/spliced/internal/meter"
	"harborlane.example/spliced/internal/op"
)

// Limits on expiries, in blocks.
const (
	// DefaultFinalDelta is the final delta of an invoice or a payment that names none.
	DefaultFinalDelta = 40
	// MinFinalDelta is the least that must be left when a payment reaches us.
	MinFinalDelta = 18
	// HoldMargin is what is left when a held payment is given back. A channel must not go on chain
	// at once for an HTLC that is settled any earlier.
	HoldMargin = 14
	// MaxExpiry is the longest that we let an HTLC tie up money.
	MaxExpiry = 2016
	// minOfferDelta is the least that must be left on an HTLC that we offer.
	minOfferDelta = 4
)

// maxBacklog is how many letters may wait for one shard before new payments for it are refused.
// Answers are never refused; the HTLCs in flight bound those.
const maxBacklog = 8192

// Channels is the shard's channels. The Router calls it from inside any of its own methods, so it
// must not call the Router in turn.
type Channels interface {
	// Offer refuses with NotFound, Paused, PeerOffline, Busy (slots or the dust cap),
	// InsufficientFunds, Invalid (below the peer's minimum), Unsupported (a short onion) or Rejected (closing).
	Offer(htlc.Offer) *op.Error
	// Bars refuses one of our own payments before an onion is built for it: with NotFound, or with
	// Busy if the peer has asked for fewer. The arguments are as in an Offer.
	Bars(channel ln.ShortID, peer ln.NodeID) *op.Error
	// Resolve durably settles or fails an incoming HTLC. The Outcome is never Local.
	Resolve(channel ln.ShortID, id uint64, o htlc.Outcome)
	// Unanswered returns an incoming HTLC that was given to Committed, as the store has it, unless it has
	// since been resolved or its channel is gone.
	Unanswered(channel ln.ShortID, id uint64) (htlc.Incoming, bool)
	Height() int32
	// Blind says why Height cannot be taken for the present, or is empty if it can.
	Blind() string
}

// Config is the same for all of a node's shards.
type Config struct {
	Ring   *keys.Ring
	Shards int
	Chain  chainhash.Hash
	Policy ln.Policy
	// FinalDelta is that of an invoice which names none. Zero means DefaultFinalDelta.
	FinalDelta uint32
	// Feed, Meter, Observer and Log may be nil.
	Feed     *feed.Feed
	Meter    *meter.Meter
	Observer op.Observer
	Log      *slog.Logger
}

// Router runs inside a shard's Steps.
type Router struct {
	env      group.Env
	box      *mail.Box
	channels Channels
	cfg      Config
	key      curve.Scalar
	id       ln.NodeID

	// waiting holds the Pay calls that await each pending payment.
	waiting map[ln.Hash][]*group.Call
	sets    map[ln.Hash]*set
	// incomplete lists the sets that may still time out, the oldest first.
	incomplete []*set
	// nextExpiry is no later than that of any open invoice, and zero if there is none.
	nextExpiry time.Time
	// offeredAt times the forwards in flight, for the Meter.
	offeredAt map[htlcID]time.Time

	// peeled and draft are room that every forward uses again. A letter is read or encoded as soon as it is made.
	peeled []peeling
	draft  struct {
		origin     [72]byte
		offer      offer
		stub       forwardStub
		resolution resolution
	}
}

// New reads only what has a deadline, and Resume must follow once the channels are loaded.
// Payments and invoices are read from the store when needed.
func New(env group.Env, box *mail.Box, channels Channels, cfg Config) *Router {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	r := &Router{
		env: env, box: box, channels: channels, cfg: cfg, key: cfg.Ring.NodeKey(), id: cfg.Ring.NodeID(),
		waiting: map[ln.Hash][]*group.Call{}, sets: map[ln.Hash]*set{}, offeredAt: map[htlcID]time.Time{},
	}
	r.loadSets()
	_, r.nextExpiry = r.scanExpiries(0)
	return r
}

// Call handles a request, or returns false if it is not the Router's.
func (r *Router) Call(c *group.Call) bool {
	switch request := c.Request.(type) {
	case *op.Pay:
		r.pay(c, request)
	case *op.GetPayment:
		c.Reply(r.getPayment(request.Hash))
	case *op.BindKey:
		if err := r.bind(request); err != nil {
			c.Reply(err)
		} else {
			c.Reply(&op.Done{})
		}
	case *op.AddInvoice:
		c.Reply(r.addInvoice(request))
	case *op.GetInvoice:
		c.Reply(r.withInvoice(request.Hash, func(*invoice) *op.Error { return nil }))
	case *op.SettleInvoice:
		c.Reply(r.withInvoice(request.Preimage.Hash(), func(inv *invoice) *op.Error { return r.settle(inv, request.Preimage) }))
	case *op.CancelInvoice:
		c.Reply(r.withInvoice(request.Hash, r.cancel))
	default:
		return false
	}
	return true
}

// Tick runs once in each Step, before the mail is flushed. It returns when it next needs one.
func (r *Router) Tick() (wake time.Time) {
	r.expireInvoices()
	return group.Sooner(r.timeOutSets(), r.nextExpiry)
}

// deliver hands a letter to a shard's Router, which may be this one.
func (r *Router) deliver(to group.Index, letter Letter) {
	if to == r.env.Self() {
		r.Receive(letter)
	} else {
		r.box.Send(to, letter)
	}
}

func (r *Router) congested(to group.Index) bool {
	return to != r.env.Self() && r.box.Backlog(to) >= maxBacklog
}

func (r *Router) shardOf(key []byte) group.Index { return group.Shard(ln.ShardOf(key, r.cfg.Shards)) }

// shardOfAlias returns false for an id that cannot be an alias of ours.
func (r *Router) shardOfAlias(alias ln.ShortID) (group.Index, bool) {
	shard, ok := alias.Shard()
	return group.Shard(shard), ok && shard < r.cfg.Shards
}

// blocksLeft is negative once the expiry has passed.
func (r *Router) blocksLeft(expiry uint32) int64 { return int64(expiry) - int64(r.channels.Height()) }

func (r *Router) announce(event any) {
	r.cfg.Feed.Add(event)
	if observer := r.cfg.Observer; observer != nil {
		r.env.After(func() { observer(event) })
	}
}
