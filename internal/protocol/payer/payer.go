// Package payer pays a hash in parts, over routes that it finds and retries. One state machine serves a node's own
// payments and the trampoline payments that a hub relays for its peers. It also builds every onion that the node sends.
//
// A relay lives on the shard of its one incoming HTLC, and a payment of ours on the shard of its hash. Each part goes by
// mail to the shard of its first peer. These rules keep a hub from paying out more than it collects:
//
//   - A relay is stored in the step that makes its HTLC irrevocable, with limits from that HTLC (relay.go).
//   - One function admits every part, by the finished HTLC (parts.go).
//   - A part is stored in the record that mails its offer, so a new leader sends nothing again (send.go).
//   - Only its channel's word ends a part. Time, a close or the payee's refusal only stop new ones (result.go).
//   - The first preimage is passed on at once, by the part's origin, even if the payment is unknown (result.go).
//   - A payment fails only when it is stopped and no part is open. It is then booked and deleted in one record (result.go).
//   - What a payee does not take of a paid relay goes back to the payer (refund.go).
//   - After a restore no part starts, and a payment fails only when no channel can be carrying one (doubt.go).
package payer

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/network/route"
)

// A payment starts no part after so long, or after so many have failed.
const (
	tryFor      = 60 * time.Second
	maxFailures = 32
)

// Host is the switch of a Payer's shard.
type Host interface {
	// AddHTLC returns a refusal that is known at once. Otherwise the part ends through Result.
	AddHTLC(*htlc.Outgoing) *op.Error
	// Unable says why no part may start for now.
	Unable() *op.Error
	// ExpiryDelta is the least by which a forward's incoming HTLC must outlast the outgoing one. The outgoing
	// channel demands its claim window on top of that, as it does of any forward.
	ExpiryDelta() uint16
	// MayRelay reports whether an incoming HTLC is unanswered, on an open channel whose state is known to be current.
	MayRelay(channel ln.ShortID, id uint64) bool
	// PeerOf returns the peer of a channel of this shard, which may be closed. It is zero for an unknown one.
	PeerOf(channel ln.ShortID) ln.NodeID
	// Height is that of the newest block.
	Height() int32
	// KeysendTerms returns the final delta and the expiry for a keysend that is sent now.
	KeysendTerms() (delta, expiry uint32)
	// Resolve settles or fails an incoming HTLC of this shard.
	Resolve(channel ln.ShortID, id uint64, o htlc.Outcome)
	// Ended reports on a payment of ours.
	Ended(ln.Hash, Ending)
	// Undelivered says what has come back of a payment of ours that has succeeded.
	Undelivered(ln.Hash, ln.Msat)
	// Inquire asks every shard, and each answers through Reply.
	Inquire(Inquiry)
}

// Ending is how a payment of ours stands. It has a Preimage or a Failure. If that is op.OutcomeUnknown, another may follow.
type Ending struct {
	Preimage *ln.Preimage
	// Sent is what the Parts that have not failed carry, with their fees.
	Sent    ln.Msat
	Parts   int
	Failure *op.Error
}

// Config is the same for all of a node's shards, but for Slots.
type Config struct {
	Self ln.NodeID
	// Key opens our own hop of a blinded path, on a node that Forwards.
	Key      curve.Scalar
	Forwards bool
	Slots    *slot.Directory
	// Routes is nil on a node that has no graph. Its paths begin at the RoutingPeers.
	Routes       route.Finder
	RoutingPeers []ln.NodeID
	// Price is what we ask for a relay, or zero if we make none.
	Price ln.Policy
	// PaidIn is told of each settled relay.
	PaidIn func(channel ln.ShortID, amount, fee ln.Msat)
	// Feed, History and Meter may be nil.
	History *forwards.Recorder
	Feed    *feed.Feed
	Meter   *meter.Meter
	Log     *slog.Logger
}

// payment is the stored state of one that is sent in parts.
type payment struct {
	ID      htlc.PaymentID `cbor:"1,keyasint,omitzero"`
	To      Recipient      `cbor:"2,keyasint,omitzero"`
	partSet `cbor:"3,keyasint"`
	// Relay is nil for a payment of ours.
	Relay *relay `cbor:"4,keyasint,omitzero"`
	// Booked is what the books say that a payment of ours has cost.
	Booked ln.Msat `cbor:"5,keyasint,omitzero"`
	// Doubted says that a lost state may have had other parts, or have been told the outcome of these.
	Doubted bool `cbor:"6,keyasint,omitzero"`
	// Recorded says that a relay is in the history and the books, as Booked, although it is still Doubted.
	Recorded bool `cbor:"30,keyasint,omitzero"`

	Until    time.Time `cbor:"7,keyasint,omitzero"`
	Failures int       `cbor:"8,keyasint,omitzero"`
	// Failure is the most useful one so far.
	Failure *op.Error `cbor:"9,keyasint,omitzero"`
	Nearby  Nearby    `cbor:"10,keyasint,omitzero"`
	// Failed is what later searches must avoid.
	Failed []route.Result `cbor:"11,keyasint,omitempty"`
	// LeastSlack is the blocks that searches leave before the Horizon, once one of our channels has asked for more than the node's delta.
	LeastSlack uint32 `cbor:"12,keyasint,omitzero"`
	// Age is as in an htlc.Offer.
	Age time.Duration `cbor:"13,keyasint,omitzero"`

	attempts `cbor:"-"`
	inquiry  inquiry
	queued   bool
	// overdue says that it is Doubted past its Horizon, when any part has expired.
	overdue bool
}

func init() {
	keyspace.Declare(keyspace.Relays, new(payment))
	keyspace.Declare(keyspace.PaymentParts, new(payment))
}

func (p *payment) key() []byte {
	table := keyspace.PaymentParts
	if p.ID.IsRelay() {
		table = keyspace.Relays
	}
	return append([]byte(table), p.ID.Prefix()[1:]...)
}

// Payer runs inside a shard's Steps.
type Payer struct {
	env      group.Env
	host     Host
	cfg      Config
	payments map[htlc.PaymentID]*payment
	// ready lists the payments that the next Tick advances, and waiting those that back off.
	ready, waiting []*payment
	// refunds lists the payments that are those.
	refunds []*payment
	// untried has the prices that payments had no time left to try.
	untried map[ln.Hash]prices
	// found has the answers of searches that the next Tick takes.
	found []*Search
}

// New loads the payments that are under way. The first Tick goes on with them.
func New(env group.Env, host Host, cfg Config) *Payer {
	py := &Payer{env: env, host: host, cfg: cfg, payments: map[htlc.PaymentID]*payment{}}
	for _, table := range []string{keyspace.Relays, keyspace.PaymentParts} {
		for _, p := range group.All[payment](env, []byte(table)) {
			// The last leader's clock may have been far ahead of ours.
			p.Until = group.Sooner(p.Until, env.Now().Add(tryFor))
			py.enter(p)
		}
	}
	return py
}

// Keep drops from memory the payments whose slots have moved to another shard.
func (py *Payer) Keep(owns func(htlc.PaymentID) bool) {
	maps.DeleteFunc(py.payments, func(id htlc.PaymentID, _ *payment) bool { return !owns(id) })
	py.refunds = slices.DeleteFunc(py.refunds, func(p *payment) bool { return !owns(p.ID) })
}

// Searches reports whether the node finds routes of its own through the network.
func (py *Payer) Searches() bool { return py.cfg.Routes != nil && len(py.cfg.RoutingPeers) > 0 }

// Order is a payment of ours.
type Order struct {
	To       Recipient
	FeeLimit ln.Msat
	// MaxExpiry is the latest that one of its HTLCs may expire.
	MaxExpiry uint32
	Nearby    Nearby
	// Failure is the most useful one of what has been tried before.
	Failure *op.Error
	// Age is as in an htlc.Offer.
	Age time.Duration
}

// Pay begins a payment whose hash has none under way. Host.Ended follows.
func (py *Payer) Pay(o *Order) {
	p := o.payment()
	if py.payments[p.ID] != nil { // The payee of a refund knows its hash, and can put that in an invoice.
		py.host.Ended(p.ID.Hash, Ending{Failure: op.Errorf(op.Rejected, "the payment hash is that of a refund")})
		return
	}
	py.resumePrices(p)
	py.begin(p)
}

func (o *Order) payment() *payment {
	return &payment{
		ID: htlc.PaymentID{Hash: o.To.Hash}, To: o.To, Nearby: o.Nearby, Failure: o.Failure, Age: o.Age,
		partSet: partSet{Deliver: o.To.Total, Budget: o.To.Total + o.FeeLimit, Horizon: o.MaxExpiry},
	}
}

func (py *Payer) begin(p *payment) {
	// A lost state may have had a payment of this name. The failure of one of its parts must not end one of these.
	p.Next = firstPartNumber + uint32(py.env.Rand().Uint64()>>33)
	p.Until = py.env.Now().Add(tryFor)
	switch {
	case p.To.MultiPart && p.Deliver >= p.To.Total: // The relay of a part keeps its payer's tag.
		p.To.Set = onion.NewSetTag(p.Next, slices.ContainsFunc(p.Nearby.Ways, func(w Way) bool { return w.Route.Trampoline }))
	}
	py.env.Create(p.key(), codec.Marshal(p))
	py.enter(p)
}

func (py *Payer) enter(p *payment) {
	py.payments[p.ID] = p
	if p.isRefund() {
		py.refunds = append(py.refunds, p)
	}
	py.queue(p)
}

func (py *Payer) forget(p *payment) {
	py.env.Delete(p.key())
	delete(py.payments, p.ID)
	if p.isRefund() {
		py.refunds = slices.DeleteFunc(py.refunds, func(other *payment) bool { return other == p })
	}
}

func (py *Payer) save(p *payment) { py.env.Put(p.key(), codec.Marshal(p)) }

func (py *Payer) queue(p *payment) {
	if !p.queued {
		p.queued = true
		py.ready = append(py.ready, p)
	}
}

// Tick starts parts and ends payments. It returns when it next needs to run.
func (py *Payer) Tick() (wake time.Time) {
	py.endBackoffs()
	py.wrapFound()
	// Advancing one payment may queue it, or another, again.
	for i := 0; i < len(py.ready); i++ {
		p := py.ready[i]
		p.queued = false
		switch {
		case py.payments[p.ID] != p:
		case p.Stopped:
			py.conclude(p)
		default:
			py.advance(p)
		}
	}
	clear(py.ready)
	py.ready = py.ready[:0]
	for _, p := range py.waiting {
		wake = group.Sooner(wake, p.resumeAt)
	}
	return wake
}

// Behind reports whether Tick has more to do at once.
func (py *Payer) Behind() bool { return len(py.ready)+len(py.found) > 0 }

// sorted lists the payments that pass a test, in an order that does not depend on the map's.
func (py *Payer) sorted(keep func(*payment) bool) []*payment {
	list := slices.DeleteFunc(slices.Collect(maps.Values(py.payments)), func(p *payment) bool { return !keep(p) })
	slices.SortFunc(list, func(a, b *payment) int { return bytes.Compare(a.key(), b.key()) })
	return list
}
