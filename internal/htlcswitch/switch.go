// Package htlcswitch is the part of a shard that gives HTLCs their meaning: it forwards them, sends the
// node's own payments, and matches what arrives to invoices.
//
// A channel lives on the shard of its peer; a payment, an invoice and its parts on the shard of their
// hash. Work for another shard goes by mail, which delivers it exactly once, so nothing here retries,
// times out or filters repeats. Work for this shard is done at once, in the same record.
package htlcswitch

import (
	"log/slog"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/forwards"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/mail"
	"harborlane.example/spliced/internal/groups/refusal"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/meter"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/payer"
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
	MaxExpiry = htlc.MaxExpiry
	// minOfferDelta is the least that must be left on an HTLC that we offer.
	minOfferDelta = 4
)

// maxBacklog is how many letters may wait for one shard before new payments for it are refused.
// Answers are never refused; the HTLCs in flight bound those.
const maxBacklog = 8192

// Channels is the shard's channels. The Switch calls it from inside any of its own methods, so it
// must not call the Switch in turn.
type Channels interface {
	// Offer refuses with NotFound, Paused, PeerOffline, Busy (slots or the dust cap),
	// InsufficientFunds, Invalid (below the peer's minimum), Unsupported (a short onion) or Rejected (closing).
	Offer(htlc.Offer) *op.Error
	// OwnPolicies and OwnTerms are nil unless the channel is of this shard, and is public or has had a policy of its own.
	OwnPolicies(channel ln.ShortID) *htlc.Policies
	OwnTerms(channel ln.ShortID) *htlc.Terms
	// HoldForOrder is Offer for an HTLC that names an order of this shard, and no channel.
	HoldForOrder(htlc.Offer) *op.Error
	// MayBeOld reports whether a state that we have lost may have dealt with an offer that was left in the mail.
	// The arguments are as in an Offer.
	MayBeOld(channel ln.ShortID, peer ln.NodeID) bool
	// Bars refuses one of our own payments before an onion is built for it: with NotFound, or with
	// Busy if the peer has asked for fewer. The arguments are as in an Offer.
	Bars(channel ln.ShortID, peer ln.NodeID, age time.Duration) *op.Error
	// Resolve durably settles or fails an incoming HTLC. The Outcome is never Local. It returns the amount that a preimage has
	// brought into the channel's books, and the HTLC if that is settled and its payer is away.
	Resolve(channel ln.ShortID, id uint64, o htlc.Outcome) (collected ln.Msat, untold *htlc.Settled)
	// Untold lists such HTLCs that were settled at a height, and any that are still there from the height before.
	Untold(height int32) []*htlc.Settled
	// Awaited has the Channel and ID of each incoming HTLC that is locked in and unanswered.
	Awaited() []htlc.Incoming
	// Review takes a doubtful forward that a channel may have taken before, in any way, and even one that the disk lacks.
	Review(htlc.Offer)
	// CheckSettle refuses with Unavailable while an incoming HTLC could not be enforced.
	CheckSettle(channel ln.ShortID, id uint64) *op.Error
	// Unanswered returns an incoming HTLC that was given to Committed, as the store has it, unless it has
	// since been resolved or its channel is gone.
	Unanswered(channel ln.ShortID, id uint64) (htlc.Incoming, bool)
	// Unseen reports whether a channel has yet to lock in an incoming HTLC.
	Unseen(channel ln.ShortID, id uint64) bool
	// Unknown reports whether an alias of this shard names no channel, open or closed.
	Unknown(channel ln.ShortID) bool
	// ToldOfOffer reports whether the peer of a stale channel says that we offered it an HTLC with that hash.
	ToldOfOffer(ln.Hash) bool
	// Recalled answers Recall, unless the incoming HTLC is over.
	Recalled(*htlc.Recalled)
	// Outlets lists the open channels. Only a node that is no hub asks.
	Outlets() []op.Outlet
	// MayRelay and PeerOf are as in payer.Host.
	MayRelay(channel ln.ShortID, id uint64) bool
	PeerOf(channel ln.ShortID) (peer ln.NodeID, open bool)
	// CarriesPartOf reports whether an offer of a payment's has yet to end here, made or not.
	CarriesPartOf(htlc.PaymentID) bool
	Height() int32
	// Blind says why Height cannot be taken for the present, or is empty if it can.
	Blind() string
}

// Config is the same for all of a node's shards, but for Slots.
type Config struct {
	Ring   *keys.Ring
	Slots  *slot.Directory
	Chain  chainhash.Hash
	Policy ln.Policy
	// FormerDelta, unless zero, is the expiry delta of the hints that a release which stored no policy has given out.
	FormerDelta uint16
	// Forwards says that the node is always running, and has coins to enforce what it forwards.
	Forwards bool
	// NoForwards says that it takes no new ones all the same.
	NoForwards bool
	// Hub says that the node is one. Routes, RoutingPeers and the price for a Trampoline payment are as in payer.Config.
	Hub          bool
	Routes       route.Finder
	RoutingPeers []ln.NodeID
	Trampoline   ln.Policy
	// Replicated says that it is a hub whose shards can go back one by one.
	Replicated bool
	// Shed, if set, is told the incoming channel of each forward that is refused for a full channel without asking it.
	Shed func(ln.ShortID)
	// PaidIn, if set, is told of each settled forward, on the shard of its incoming channel.
	PaidIn func(channel ln.ShortID, amount, fee ln.Msat)
	// Imprint changes when the node's one disk has been copied.
	Imprint uint64
	// FinalDelta is that of an invoice which names none. Zero means DefaultFinalDelta.
	FinalDelta uint32
	// DateUnknown, if set, says that the clock may be far off, so that no invoice may expire.
	DateUnknown func() bool
	// Refusals, ShortOfSpace, Feed, History, Meter, Observer and Log may be nil.
	Refusals     *refusal.Ledger
	ShortOfSpace func() bool
	Feed         *feed.Feed
	History      *forwards.Recorder
	Meter        *meter.Meter
	Observer     op.Observer
	Log          *slog.Logger
}

// Switch runs inside a shard's Steps.
type Switch struct {
	env      group.Env
	box      *mail.Box
	channels Channels
	cfg      Config
	key      curve.Scalar
	id       ln.NodeID
	policies htlc.Policies
	full     fullLanes
	// public maps each id of each of the node's public channels to its alias.
	public map[ln.ShortID]ln.ShortID
	// signedUpdates has the signatures of recent failures' channel_updates, by what they sign.
	signedUpdates map[[32]byte]curve.Signature
	payer         *payer.Payer
	carrier       carrier
	lostOffers    lostOffers
	clearer       clearer

	// waiting holds the Pay calls that await each pending payment.
	waiting map[ln.Hash][]*group.Call
	sets    map[ln.Hash]*set
	// incomplete lists the sets that may still time out, the oldest first.
	incomplete []*set
	settlings  settlings
	// nextExpiry is no later than that of any open invoice, and zero if there is none.
	nextExpiry time.Time
	// offeredAt times the forwards in flight, for the Meter.
	offeredAt map[htlcID]time.Time

	// hasPruned spares each payment a read, on a shard that never has.
	hasPruned bool

	outset outset
	// review is nil unless a disk has proved old.
	review *review
	// recovered is when the operator ended a halt, if that was since the outset.
	recovered time.Time
	orphanage orphanage
	lost      lostForwards
	timeouts  []onchain.Timeout

	// errands wait for PeelAgain, within one Step.
	errands []errand

	// peeled and draft are room that every forward uses again. A letter is read or encoded as soon as it is made.
	peeled []peeling
	draft  struct {
		origin     [80]byte
		offer      offer
		stub       forwardStub
		resolution resolution
	}
}

// New reads only what has a deadline, and Resume must follow once the channels are loaded.
// Payments and invoices are read from the store when needed.
func New(env group.Env, box *mail.Box, channels Channels, cfg Config) *Switch {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.PaidIn == nil {
		cfg.PaidIn = func(ln.ShortID, ln.Msat, ln.Msat) {}
	}
	sw := &Switch{
		env: env, box: box, channels: channels, cfg: cfg, key: cfg.Ring.NodeKey(), id: cfg.Ring.NodeID(),
		settlings: settlings{byHash: map[ln.Hash]*settling{}},
		waiting:   map[ln.Hash][]*group.Call{}, sets: map[ln.Hash]*set{}, offeredAt: map[htlcID]time.Time{},
	}
	if cfg.Feed != nil {
		cfg.Feed.InvoiceText = sw.invoiceText
	}
	sw.hasPruned = env.Get([]byte(keyspace.PrunedPayments)) != nil
	sw.policies = loadPolicies(env, cfg.Policy, cfg.FormerDelta)
	sw.carrier.sw, sw.lostOffers.sw, sw.clearer.sw = sw, sw, sw
	sw.payer = payer.New(env, (*payerHost)(sw), payer.Config{
		Self: sw.id, Slots: cfg.Slots, Routes: cfg.Routes, RoutingPeers: cfg.RoutingPeers, Price: cfg.Trampoline, Feed: cfg.Feed, Meter: cfg.Meter,
		History: cfg.History, PaidIn: sw.relayed, Log: cfg.Log,
	})
	sw.loadPublic()
	sw.loadSets()
	_, sw.nextExpiry = sw.scanExpiries(0)
	sw.noteOutset()
	sw.loadLostForwards()
	sw.loadTimeouts()
	if stored := load[orphanage](env, []byte(keyspace.Orphans)); stored != nil {
		sw.orphanage = *stored
	}
	return sw
}

// Call handles a request, or returns false if it is not the Switch's.
func (sw *Switch) Call(c *group.Call) bool {
	switch request := c.Request.(type) {
	case *op.Pay:
		sw.pay(c, request)
	case *op.QuotePay:
		sw.quote(c, request)
	case *op.GetPayment:
		c.Reply(sw.getPayment(request.Hash))
	case *op.BindKey:
		c.Reply(sw.bindKey(request))
	case *op.FindKey:
		c.Reply(sw.bound(request.Key))
	case *op.AddInvoice:
		c.Reply(sw.addInvoice(request))
	case *op.GetInvoice:
		c.Reply(sw.getInvoice(request))
	case *op.ListRows:
		return sw.withholdRows(c, request.Table)
	case *op.Prune:
		c.Reply(sw.prune(request))
	case *op.SettleInvoice:
		sw.settle(c, request.Preimage)
	case *op.CancelInvoice:
		c.Reply(sw.withInvoice(request.Hash, sw.cancel))
	default:
		return false
	}
	return true
}

// Tick runs once in each Step, before the mail is flushed. It returns when it next needs one.
func (sw *Switch) Tick() (wake time.Time) {
	sw.clearer.learn(sw.box.LatestEra())
	if sw.box.TakeProofOfLoss() {
		sw.beginReview()
	}
	sw.expireInvoices()
	sw.redateRestore()
	sw.reviewSome()
	sw.seekOrphans()
	sw.carrier.tick()
	sw.lostOffers.tick()
	wake = group.Sooner(sw.payer.Tick(), sw.expiryWake())
	wake = group.Sooner(wake, sw.tellFullLanes())
	return group.Sooner(group.Sooner(sw.timeOutSets(), sw.timeOutSettlings()), wake)
}

// Behind reports whether Tick has more to do at once.
func (sw *Switch) Behind() bool {
	return sw.reviewing() || sw.orphanage.Seeking || sw.payer.Behind() || sw.carrier.behind() || sw.lostOffers.behind()
}

// deliver hands a letter to a shard's Switch, which may be this one.
func (sw *Switch) deliver(to group.Index, letter Letter) {
	if to == sw.env.Self() {
		sw.Receive(to, letter)
	} else {
		sw.box.Send(to, letter)
	}
}

func (sw *Switch) congested(to group.Index) bool {
	return to != sw.env.Self() && sw.box.Backlog(to) >= maxBacklog
}

func (sw *Switch) shardOf(key []byte) group.Index { return sw.cfg.Slots.OwnerOfKey(key) }

// shardOfAlias returns false for an id that cannot be an alias of ours.
func (sw *Switch) shardOfAlias(alias ln.ShortID) (group.Index, bool) {
	shard, ok := sw.cfg.Slots.OwnerOfID(alias)
	return shard, ok && alias.IsAlias()
}

// blocksLeft is negative once the expiry has passed.
func (sw *Switch) blocksLeft(expiry uint32) int64 { return int64(expiry) - int64(sw.channels.Height()) }

func (sw *Switch) announce(event any) {
	sw.cfg.Feed.Add(event)
	if observer := sw.cfg.Observer; observer != nil {
		sw.env.After(func() { observer(event) })
	}
}
