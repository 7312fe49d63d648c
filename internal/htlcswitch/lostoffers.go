package htlcswitch

import (
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/payer"
)

// An override may take a shard back to before an offer that it had acknowledged, and nobody would ever answer that forward. So each
// shard repeats the unanswered forwards that went there, as doubtful offers. The overridden shard repeats its own too, since it may have lost their failures.
// See journal/one-shard-goes-back.md.

type (
	// repeatedOffer goes the way that the forward's offer went. Only an owner of the Across slots answers it.
	repeatedOffer struct {
		Offer  htlc.Offer `cbor:"1,keyasint,omitzero"`
		Across slot.Set   `cbor:"2,keyasint,omitzero"`
	}
	// unknownChannel answers one that names a place in the chain that the disk lacks. Any channel may be carrying it.
	unknownChannel struct {
		HTLC htlcID `cbor:"1,keyasint,omitzero"`
	}
	// overrideHeard goes back to the overridden Slots, behind every outcome that was already on its way to them.
	overrideHeard struct {
		Slots slot.Set `cbor:"1,keyasint"`
		By    slot.Set `cbor:"2,keyasint"`
	}
)

func (*overrideHeard) betweenSwitches()  {}
func (*repeatedOffer) betweenSwitches()  {}
func (*unknownChannel) betweenSwitches() {}

func (l *repeatedOffer) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return (&offer{l.Offer}).Addressee(d)
}

func (l *unknownChannel) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return d.OfID(l.HTLC.Channel)
}

func (l *overrideHeard) Addressees(*slot.Directory) slot.Set { return l.Slots }

func (l *overrideHeard) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	return &overrideHeard{l.Slots.Intersect(slots), l.By}
}

func init() {
	codec.Register(codec.Messages{373: &repeatedOffer{}, 374: &unknownChannel{}, 824: &overrideHeard{}})
}

// awaited is an incoming HTLC that had no answer when a shard was overridden.
type awaited struct {
	HTLC   htlcID   `cbor:"1,keyasint,omitzero"`
	Across slot.Set `cbor:"2,keyasint,omitzero"`
}

// lostOffers does that work at both ends. What it stores is in the orphanage.
type lostOffers struct {
	sw *Switch
	// justListed holds the repeats back for a Step, so that none overtakes the offer of an HTLC that this Step has locked in.
	justListed bool
}

// hear has the forwards repeated that cross the border of the overridden slots. Any other has lost both its HTLCs, or neither.
// Each side waits for a letter from the other, or it might repeat a forward that has ended there, which would be booked again.
func (l *lostOffers) hear(o *overridden) {
	slots := l.sw.cfg.Slots
	if !slots.Mine().Covers(o.Slots) {
		l.list(o.Slots)
	} else if !o.Asks {
		l.list(slot.All().Without(o.Slots))
	}
	if others := slots.Mine().Without(o.Slots); o.Asks && len(others) > 0 {
		for shard, part := range slots.Divide(&overrideHeard{o.Slots, others}) {
			l.sw.deliver(shard, part.(Letter))
		}
	}
}

// list has the unanswered forwards repeated that went to some slots.
func (l *lostOffers) list(across slot.Set) {
	sw := l.sw
	for _, in := range sw.channels.Awaited() {
		sw.orphanage.Awaited = append(sw.orphanage.Awaited, awaited{htlcID{Channel: in.Channel, ID: in.ID}, across})
	}
	l.justListed = true
	sw.saveOrphans()
}

func (l *lostOffers) behind() bool { return len(l.sw.orphanage.Awaited) > 0 }

func (l *lostOffers) tick() {
	sw, all := l.sw, l.sw.orphanage.Awaited
	if l.justListed || len(all) == 0 {
		l.justListed = false
		return
	}
	var htlcs []htlc.Incoming
	all = slices.DeleteFunc(all, func(a awaited) bool {
		in, unanswered := sw.channels.Unanswered(a.HTLC.Channel, a.HTLC.ID)
		if unanswered {
			htlcs = append(htlcs, in)
		}
		return !unanswered
	})
	for i, p := range sw.peel(htlcs) {
		if p.payload != nil && p.layer.Next != nil && p.payload.Channel != nil {
			o := sw.onward(upstream{HTLC: all[i].HTLC, Secret: p.layer.Secret}, &htlcs[i], p.layer, p.payload, nil)
			o.Doubtful, o.Onion = true, nil
			l.take(&repeatedOffer{o, all[i].Across})
		}
	}
	sw.orphanage.Awaited, sw.peeled = nil, nil
	sw.saveOrphans()
}

// take passes a repeat on, or answers it. The forward fails only if its payee's channels know that they never carried it.
func (l *lostOffers) take(r *repeatedOffer) {
	sw, o := l.sw, &r.Offer
	o.Channel = sw.aliasOf(o.Channel)
	at, _ := r.Addressee(sw.cfg.Slots)
	switch to := sw.cfg.Slots.Owner(at); {
	case !r.Across.Has(at) && (to == sw.env.Self() || !sw.isPlace(o.Channel)):
	case to != sw.env.Self():
		sw.box.Send(to, r)
	default:
		l.review(o)
	}
}

func (l *lostOffers) review(o *htlc.Offer) {
	sw := l.sw
	answered := sw.carrier.repeatKept(o)
	switch {
	case answered:
	case o.Channel.IsOrder():
		sw.endIfRefused(o, sw.channels.HoldForOrder(*o))
	case o.Channel.IsAlias():
		sw.channels.Review(*o)
	default:
		in := readForward(o.Origin).htlc
		to, _ := sw.shardOfAlias(in.Channel)
		sw.deliver(to, &unknownChannel{in})
	}
}

// Collect settles the incoming HTLC of a doubted forward, and enters it as a gain, since the outgoing one is in none of our books.
func (sw *Switch) Collect(o *htlc.Offer, preimage ln.Preimage) {
	f := readForward(o.Origin)
	sw.sendResolution(resolution{HTLC: f.htlc, Outcome: htlc.Outcome{Preimage: &preimage}, Voucher: sw.clearer.remit(sw.slotOf(o.Channel), f.amount+f.fee)})
	sw.cfg.Feed.Post(ledger.Lost(sw.env.Now(), o.Channel, o.Hash, -f.amount-f.fee))
	sw.KeepCopy(o.Origin, o.Expiry, &preimage) // or a repeat of the offer that crosses the preimage would be booked again
}

// RepeatPreimage settles the incoming HTLC of a forward that this shard has booked already.
func (sw *Switch) RepeatPreimage(in htlc.PaymentID, preimage ln.Preimage) {
	sw.repeatPreimage(htlcID{Channel: in.Channel, ID: in.HTLC}, &preimage)
}

func (sw *Switch) repeatPreimage(in htlcID, preimage *ln.Preimage) {
	sw.sendResolution(resolution{HTLC: in, Outcome: htlc.Outcome{Preimage: preimage}, Voucher: sw.clearer.repeat()})
}

// ResolvedOffBooks is Resolved for an offer that no channel has a record of. If it was paid, that took nothing from the balances that
// the books have, which is a gain.
func (sw *Switch) ResolvedOffBooks(o *htlc.Offer, outcome htlc.Outcome) {
	switch {
	case outcome.Preimage == nil:
	case payer.IsGuess(o.Origin):
		sw.cfg.Feed.Post(ledger.Guessed(sw.env.Now(), o.Channel, o.Hash, -o.Amount))
	default:
		sw.cfg.Feed.Post(ledger.Lost(sw.env.Now(), o.Channel, o.Hash, -o.Amount))
		sw.KeepCopy(o.Origin, o.Expiry, outcome.Preimage) // as in Collect
	}
	sw.Resolved(o, outcome)
}

// watch has a forward wait for its payee's claim to be found on chain.
func (l *lostOffers) watch(id htlcID) {
	if o := &l.sw.orphanage; !slices.Contains(o.Watched, id) {
		o.Watched = append(o.Watched, id)
		l.sw.saveOrphans()
	}
}

// WatchedHashes lists the hashes of those.
func (sw *Switch) WatchedHashes() (all []ln.Hash) {
	for _, id := range sw.orphanage.Watched {
		if in, unanswered := sw.channels.Unanswered(id.Channel, id.ID); unanswered {
			all = append(all, in.Hash)
		}
	}
	return all
}

// block offers the watched forwards to the claims that have been found, and forgets those that have ended.
func (l *lostOffers) block() {
	sw := l.sw
	for _, id := range slices.Clone(sw.orphanage.Watched) {
		in, unanswered := sw.channels.Unanswered(id.Channel, id.ID)
		if !unanswered {
			l.forget(id)
		} else if sw.HasPayout(in.Hash) {
			sw.FoundPayer(id.Channel, id.ID, in.Hash, in.Amount, id.Channel)
		}
	}
}

// settling books the incoming HTLC of a watched forward. The outgoing one was in a channel that our books never had.
func (l *lostOffers) settling(id htlcID) {
	sw := l.sw
	if !slices.Contains(sw.orphanage.Watched, id) {
		return
	}
	in, unanswered := sw.channels.Unanswered(id.Channel, id.ID)
	if unanswered && sw.HasPayout(in.Hash) {
		sw.cfg.Feed.Post(ledger.Lost(sw.env.Now(), id.Channel, in.Hash, -in.Amount))
	}
	l.forget(id)
}

func (l *lostOffers) forget(id htlcID) {
	o := &l.sw.orphanage
	o.Watched = slices.DeleteFunc(o.Watched, func(other htlcID) bool { return other == id })
	l.sw.saveOrphans()
}
