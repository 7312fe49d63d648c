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

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/feed"
	"harborlane.example/spliced/internal/group"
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

// Offer is an HTLC to add to one of our channels.
type Offer struct {
	// Channel is our alias, or a place in the chain that was given to Name. Channels only sees aliases.
	// If it is zero, any usable channel of Peer will do. If both are set, the
	// channel must be that peer's.
	Channel ln.ShortID
	Peer    ln.NodeID
	Amount  ln.Msat
	Hash    ln.Hash
	Expiry  uint32
	Onion   []byte
	// Origin is stored with the HTLC and handed back to Resolved.
	Origin []byte
}

// Incoming is an HTLC that a peer has irrevocably committed to.
type Incoming struct {
	Channel ln.ShortID
	ID      uint64
	Amount  ln.Msat
	Hash    ln.Hash
	Expiry  uint32
	Onion   []byte
	// Refuse has it failed as temporary: it is over the dust cap, or the channel is closing.
	Refuse bool
}

// Outcome is how an HTLC ended. Only one of Preimage, Reason, Malformed and Local is set.
type Outcome struct {
	_        struct{} `cbor:",toarray"`
	Preimage *ln.Preimage
	Reason   []byte
	// Malformed is the code of update_fail_malformed_htlc, which goes with OnionHash.
	Malformed uint16
	OnionHash [32]byte
	// Local says that the HTLC never reached the peer, or timed out on chain.
	Local *op.Error
	// OnChain marks a Local failure that came from a close. It is too late then to try another route.
	OnChain bool
	// Invoiced marks a Preimage that pays an invoice of ours. A forward may have the same hash.
	Invoiced bool
	// Split says that the invoice is paid in several parts.
	Split bool `cbor:"-"`
}

// Channels is the shard's channels. The Router calls it from inside any of its own methods, so it
// must not call the Router in turn.
type Channels interface {
	// Offer refuses with NotFound, Paused, PeerOffline, Busy (slots or the dust cap),
	// InsufficientFunds, Invalid (below the peer's minimum), Unsupported (a short onion) or Rejected (closing).
	Offer(Offer) *op.Error
	// Bars refuses one of our own payments before an onion is built for it: with NotFound, or with
	// Busy if the peer has asked for fewer. The arguments are as in an Offer.
	Bars(channel ln.ShortID, peer ln.NodeID) *op.Error
	// Resolve durably settles or fails an incoming HTLC. The Outcome is never Local.
	Resolve(channel ln.ShortID, id uint64, o Outcome)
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
}

// New reads only what has a deadline. Payments and invoices are read from the store when needed.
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

// The letters between routers are Offer, part, naming, Reversal, Unclaimable and these two.
type (
	// resolution goes to the shard of an incoming HTLC.
	resolution struct {
		HTLC    htlcID
		Outcome Outcome
	}
	// result goes to the shard of one of our own payments.
	result struct {
		_       struct{} `cbor:",toarray"`
		Attempt attemptID
		Outcome Outcome
	}
)

func init() {
	codec.Register(320, &Offer{}, &part{}, &resolution{}, &result{}, &naming{}, &Reversal{}, &Unclaimable{})
}

// Letter handles a letter, or returns false if it is not the Router's.
func (r *Router) Letter(_ group.Index, body any) bool {
	switch letter := body.(type) {
	case *Offer:
		if err := r.offerHere(letter); err != nil {
			r.Resolved(letter.Origin, Outcome{Local: err})
		}
	case *naming:
		r.env.Put(nameKey(letter.Place), codec.Marshal(letter))
	case *part:
		r.receiveIfSeeing(letter)
	case *resolution:
		r.channels.Resolve(letter.HTLC.Channel, letter.HTLC.ID, letter.Outcome)
	case *Reversal:
		r.Reverse(letter)
	case *Unclaimable:
		r.Withdraw(letter)
	case *result:
		r.attemptEnded(letter.Attempt, letter.Outcome)
	default:
		return false
	}
	return true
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
	return mail.Sooner(r.timeOutSets(), r.nextExpiry)
}

// deliver hands a letter to a shard's Router, which may be this one.
func (r *Router) deliver(to group.Index, letter any) {
	if to == r.env.Self() {
		r.Letter(to, letter)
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
