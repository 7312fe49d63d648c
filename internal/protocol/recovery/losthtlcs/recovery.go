// Package losthtlcs finishes the forwards and relays of which a restore or an override has lost one side. Each amount is
// collected, booked as a loss, or reported as a possible loss.
//
// An HTLC that a lost state may have dealt with leaves the switch by a door in inherited.go, and is never made again, only
// looked for. The switch also shows each preimage here, so that a second shard can keep it (secondcopy.go).
package losthtlcs

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Channels is what a Recovery needs of the shard's channels.
type Channels interface {
	// HoldForOrder is AddHTLC for an HTLC that names an order of this shard, and no channel.
	HoldForOrder(htlc.Outgoing) *op.Error
	// MayBeOld reports whether a state that we have lost may have dealt with an offer that was left in the mail.
	// The arguments are as in an htlc.Outgoing.
	MayBeOld(channel ln.ShortID, peer ln.NodeID) bool
	// Untold lists the HTLCs that were settled at a height while their payers were away, and any that are still there from the height before.
	Untold(height int32) []*htlc.Settled
	// Awaited has the Channel and ID of each incoming HTLC that is locked in and unanswered.
	Awaited() []htlc.Incoming
	// Review takes a doubtful forward that a channel may have taken before, in any way, and even one that the disk lacks.
	Review(htlc.Outgoing)
	// Unanswered returns an incoming HTLC that was locked in, as the store has it, unless it has
	// since been resolved or its channel is gone.
	Unanswered(channel ln.ShortID, id uint64) (htlc.Incoming, bool)
	// Unseen reports whether a channel has yet to lock in an incoming HTLC.
	Unseen(channel ln.ShortID, id uint64) bool
	// Removed reports whether both ends of a channel have signed the failure of an incoming HTLC, or else whether they may yet.
	Removed(channel ln.ShortID, id uint64) (removed, mayYet bool)
	// Unknown reports whether an alias of this shard names no channel, open or closed.
	Unknown(channel ln.ShortID) bool
	// CarriesPartOf reports whether an offer of a payment's has yet to end here, made or not.
	CarriesPartOf(htlc.PaymentID) bool
}

// Host is the rest of the shard's switch, as a Recovery sees it.
type Host interface {
	// CheckForward refuses a forward whose terms no channel could ever have taken.
	CheckForward(*htlc.Incoming, *onion.Payload) *onion.Failure
	// Onward is the HTLC that an incoming one asks us to offer.
	Onward(*htlc.Incoming, *switchkit.Peeling) htlc.Outgoing
	// Offer sends an HTLC to its channel, on any shard. Unless it is refused at once, its outcome comes through Resolved.
	Offer(*htlc.Outgoing) *op.Error
	// Resolved ends an offer, and Refused one that this shard's channel or order has refused.
	Resolved(*htlc.Outgoing, htlc.Outcome)
	Refused(*htlc.Outgoing, *op.Error)
	// AliasOf returns the alias that an id stands for, or else the id.
	AliasOf(ln.ShortID) ln.ShortID
	// InFlight and GiveUp are as in payments.Sender.
	InFlight(ln.Hash) (a switchkit.AttemptID, expiry uint32, ok bool)
	GiveUp(switchkit.AttemptID)
}

// Config has the node's settings that tell what a payer may have paid.
type Config struct {
	Policy, Trampoline ln.Policy
	RoutingPeers       []ln.NodeID
}

// Recovery runs inside a shard's Steps.
type Recovery struct {
	env      group.Env
	shard    *switchkit.Shard
	channels Channels
	host     Host
	payer    *payer.Payer
	cfg      Config

	carrier    carrier
	lostOffers lostOffers
	orphanage  orphanage
	lost       lostForwards
	timeouts   []onchain.Timeout
	// collections has what each has brought in.
	collections map[switchkit.IncomingID]ln.Sat
	// noLatePushes says that their table is known to be empty.
	noLatePushes bool
}

// New loads the work that is left.
func New(shard *switchkit.Shard, channels Channels, host Host, p *payer.Payer, cfg Config) *Recovery {
	rec := &Recovery{env: shard.Env, shard: shard, channels: channels, host: host, payer: p, cfg: cfg}
	rec.carrier.rec, rec.lostOffers.rec = rec, rec
	rec.loadLostForwards()
	rec.loadTimeouts()
	rec.loadCollections()
	if stored := switchkit.Load[orphanage](rec.env, []byte(keyspace.Orphans)); stored != nil {
		rec.orphanage = *stored
	}
	return rec
}

// Tick runs once in each Step.
func (rec *Recovery) Tick() {
	rec.seekOrphans()
	rec.carrier.tick()
	rec.lostOffers.tick()
}

// Behind reports whether Tick has more to do at once.
func (rec *Recovery) Behind() bool {
	return rec.orphanage.Seeking || rec.carrier.behind() || rec.lostOffers.behind()
}

// Busy reports whether there is any work left. Such work cannot be divided by slot.
func (rec *Recovery) Busy() bool {
	return len(rec.lost.all) > 0 || len(rec.lost.waiting) > 0 || !rec.orphanage.isEmpty()
}

// Block follows the Payer's.
func (rec *Recovery) Block(height int32) {
	rec.lostOffers.block()
	rec.reviewLatePushes()
	rec.carrier.copyUntold(height)
	rec.carrier.pruning = (len(rec.shard.Slots.Spans) > 1 || rec.shard.Slots.Version > 0) && int64(height) > int64(rec.carrier.firstHorizon)
}
