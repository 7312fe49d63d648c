// Package htlcswitch forwards HTLCs: it peels each incoming one, checks its terms, offers the outgoing one, and takes the outcome back.
//
// The Switch is also where a shard's other HTLC work is joined. An HTLC that ends here goes to package invoices, a payment of the
// node's own comes from package payments, and one that a lost state may have dealt with goes to package losthtlcs. None
// of those imports this package. What they all share is in switchkit.
package htlcswitch

import (
	"log/slog"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/protocol/invoices"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/payments"
	"harborlane.example/spliced/internal/protocol/recovery/losthtlcs"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
	"harborlane.example/spliced/internal/protocol/switchkit"
	"harborlane.example/spliced/internal/sys/flatmap"
)

// Channels is the shard's channels. The Switch calls it from inside any of its own methods, so it
// must not call the Switch in turn.
type Channels interface {
	switchkit.Channels
	invoices.Channels
	payments.Channels
	losthtlcs.Channels

	// AddHTLC refuses with NotFound, Paused, PeerOffline, Busy (slots or the dust cap),
	// InsufficientFunds, Invalid (below the peer's minimum), Unsupported (a short onion) or Rejected (closing).
	AddHTLC(htlc.Outgoing) *op.Error
	// OwnPolicies and OwnTerms are nil unless the channel is of this shard, and is public or has had a policy of its own.
	OwnPolicies(channel ln.ShortID) *htlc.Policies
	OwnTerms(channel ln.ShortID) *htlc.Terms
	// FallbackFor returns the channel whose terms hold for a standing order of this shard, or zero.
	FallbackFor(order ln.ShortID) ln.ShortID
	// RoomFor returns a channel that can carry the payment of such an order as an ordinary forward, or zero.
	RoomFor(*htlc.Outgoing) ln.ShortID
	// Introduce notes that an incoming HTLC's onion begins a blinded path here. Its channel then conceals any failure.
	Introduce(channel ln.ShortID, id uint64)
	// ChannelTo returns an alias that stands for a peer of this shard in a forward, and that suits if an open one does. It names
	// no channel if the peer has none.
	ChannelTo(peer ln.NodeID, suits func(ln.ShortID) bool) ln.ShortID
	// Recalled answers Recall, unless the incoming HTLC is over.
	Recalled(*htlc.Recalled)
	// MayRelay and PeerOf are as in payer.Host.
	MayRelay(channel ln.ShortID, id uint64) bool
	PeerOf(channel ln.ShortID) ln.NodeID
}

// Config is the same for all of a node's shards, but for Slots.
type Config struct {
	Ring   *keys.Ring
	Slots  *slot.Directory
	Chain  chainhash.Hash
	Policy ln.Policy
	// FormerDelta, unless zero, is the expiry delta of the hints that a release which stored no policy has given out.
	FormerDelta uint16
	// StrictDelta is as in htlc.Policies.
	StrictDelta bool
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
	// FinalDelta is that of an invoice which names none. Zero means the default.
	FinalDelta uint32
	// DateUnknown, if set, says that the clock may be far off, so that no invoice may expire.
	DateUnknown func() bool
	// Refusals, ShortOfSpace, VaultFull, Feed, History, Meter, Observer and Log may be nil.
	Refusals     *refusal.Ledger
	ShortOfSpace func() bool
	VaultFull    func() bool
	Feed         *feed.Feed
	History      *forwards.Recorder
	Meter        *meter.Meter
	Observer     op.Observer
	Log          *slog.Logger
}

// Switch runs inside a shard's Steps.
type Switch struct {
	Invoices *invoices.Registry
	Payments *payments.Sender
	Restore  *restore.Reviewer
	Recovery *losthtlcs.Recovery

	env      group.Env
	shard    *switchkit.Shard
	channels Channels
	cfg      Config
	// payer sends trampoline relays, and the payments of ours that no hint can carry whole.
	payer    *payer.Payer
	policies htlc.Policies
	full     fullLanes
	// public maps each id of each of the node's public channels to its alias.
	public map[ln.ShortID]ln.ShortID
	// signedUpdates has the signatures of recent failures' channel_updates, by what they sign.
	signedUpdates map[[32]byte]curve.Signature
	// offeredAt times the forwards in flight, for the Meter.
	offeredAt flatmap.Map[switchkit.IncomingID, time.Time]
	// errands and rebuilds wait for PeelAgain, within one Step.
	errands  []errand
	rebuilds []*rebuild
	// draft is room that every forward uses again. A letter is read or encoded as soon as it is made.
	draft struct {
		origin  [80]byte
		offer   offer
		stub    forwardStub
		ownStub ownStub
	}
}

// New reads only what has a deadline, and Resume must follow once the channels are loaded.
func New(env group.Env, box *mail.Box, channels Channels, cfg Config) *Switch {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.PaidIn == nil {
		cfg.PaidIn = func(ln.ShortID, ln.Msat, ln.Msat) {}
	}
	sw := &Switch{env: env, channels: channels, cfg: cfg}
	sw.shard = switchkit.New(switchkit.Config{
		Env: env, Box: box, Slots: cfg.Slots, Channels: channels, Ring: cfg.Ring, Log: cfg.Log, Hub: cfg.Hub, Replicated: cfg.Replicated,
		Receive: sw.Receive, Unbooked: func(id htlc.PaymentID) ln.Msat { return sw.payer.UnbookedOf(id) },
		ShortOfSpace: cfg.ShortOfSpace, Feed: cfg.Feed, Observer: cfg.Observer,
	})
	sw.policies = loadPolicies(env, cfg.Policy, cfg.FormerDelta)
	sw.policies.StrictDelta = cfg.StrictDelta
	sw.payer = payer.New(env, (*payerHost)(sw), payer.Config{
		Self: sw.shard.ID, Key: sw.shard.Key, Slots: cfg.Slots, Routes: cfg.Routes, RoutingPeers: cfg.RoutingPeers, Price: cfg.Trampoline, Feed: cfg.Feed, Meter: cfg.Meter,
		Forwards: cfg.Forwards, History: cfg.History, PaidIn: sw.relayed, Log: cfg.Log,
	})
	sw.loadPublic()
	sw.Restore = restore.New(sw.shard)
	sw.Payments = payments.New(sw.shard, channels, sw.Restore, payments.Config{
		Payer: sw.payer, Offer: sw.offerOwn, HasPayout: func(hash ln.Hash) bool { return sw.Recovery.HasPayout(hash) }, Refusals: cfg.Refusals,
	})
	sw.Invoices = invoices.New(sw.shard, channels, sw.Restore, invoices.Config{FinalDelta: cfg.FinalDelta, DateUnknown: cfg.DateUnknown, VaultFull: cfg.VaultFull, Refunded: sw.Payments.Refunded})
	sw.Restore.Start(restore.Tables{Payment: sw.Payments.Review, Invoice: sw.Invoices.Review, NewestOpen: sw.Invoices.NewestOpen}, cfg.Imprint, sw.Invoices.NextExpiry())
	sw.Recovery = losthtlcs.New(sw.shard, channels, (*recoveryHost)(sw), sw.payer, losthtlcs.Config{Policy: cfg.Policy, Trampoline: cfg.Trampoline, RoutingPeers: cfg.RoutingPeers})
	return sw
}

// Call handles a request, or returns false if it is about no payment, key or invoice.
func (sw *Switch) Call(c *group.Call) bool {
	switch request := c.Request.(type) {
	case *op.ListRows:
		return sw.Restore.WithholdRows(c, request.Table)
	case *op.Prune:
		c.Reply(sw.prune(request))
		return true
	}
	return sw.Payments.Call(c) || sw.Invoices.Call(c)
}

// Begun reports whether a Pay, an AddInvoice or a BindKey would be answered from what an earlier call did, and begin nothing.
func (sw *Switch) Begun(request any) bool {
	if add, ok := request.(*op.AddInvoice); ok {
		return sw.Invoices.Begun(add)
	}
	return sw.Payments.Begun(request)
}

// Tick runs once in each Step, before the mail is flushed. It returns when it next needs one.
func (sw *Switch) Tick() (wake time.Time) {
	sw.shard.Clearer.Learn(sw.shard.Box.LatestEra())
	if sw.shard.Box.TakeProofOfLoss() {
		sw.Restore.Outdated()
	}
	sw.Invoices.Expire()
	sw.Restore.Tick()
	sw.Recovery.Tick()
	wake = group.Sooner(sw.payer.Tick(), sw.tellFullLanes())
	wake = group.Sooner(wake, sw.Payments.Tick())
	return group.Sooner(sw.Invoices.TimeOut(), wake)
}

// Behind reports whether Tick has more to do at once.
func (sw *Switch) Behind() bool {
	return sw.Restore.Reviewing() || sw.Recovery.Behind() || sw.payer.Behind()
}

// Block takes each new block.
func (sw *Switch) Block(height int32) {
	sw.Invoices.Block(height)
	sw.Recovery.GiveUpOrphans(height)
	sw.payer.Block(height)
	sw.Recovery.Block(height)
}

// Release drops from memory the payments and invoices whose slots have moved to another shard.
func (sw *Switch) Release() {
	sw.Invoices.Release()
	sw.Payments.Release()
	sw.offeredAt.Clear() // It does not say which channels the forwards went to.
	sw.payer.Keep(func(id htlc.PaymentID) bool { return sw.shard.ShardOfPayment(id) == sw.env.Self() })
}
