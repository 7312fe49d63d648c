package losthtlcs

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// An override may take a shard back to before an offer that it had acknowledged, and nobody would ever answer that forward. So each
// shard repeats the unanswered forwards that went there, as doubtful offers. The overridden shard repeats its own too, since it may have lost their failures.
// See journal/one-shard-goes-back.md.

type (
	// repeatedOffer goes the way that the forward's offer went. Only an owner of the Across slots answers it.
	repeatedOffer struct {
		Offer  htlc.Outgoing `cbor:"1,keyasint,omitzero"`
		Across slot.Set      `cbor:"2,keyasint,omitzero"`
	}
	// unknownChannel answers one that names a place in the chain that the disk lacks. Any channel may be carrying it.
	unknownChannel struct {
		HTLC switchkit.IncomingID `cbor:"1,keyasint,omitzero"`
	}
	// overrideHeard goes back to the overridden Slots, behind every outcome that was already on its way to them.
	overrideHeard struct {
		Slots slot.Set `cbor:"1,keyasint"`
		By    slot.Set `cbor:"2,keyasint"`
	}
)

func (*overrideHeard) toRecovery()  {}
func (*repeatedOffer) toRecovery()  {}
func (*unknownChannel) toRecovery() {}

func (l *repeatedOffer) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return switchkit.SlotOfOffer(d, &l.Offer), true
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
	HTLC   switchkit.IncomingID `cbor:"1,keyasint,omitzero"`
	Across slot.Set             `cbor:"2,keyasint,omitzero"`
}

// lostOffers does that work at both ends. What it stores is in the orphanage.
type lostOffers struct {
	rec *Recovery
	// justListed holds the repeats back for a Step, so that none overtakes the offer of an HTLC that this Step has locked in.
	justListed bool
}

// hear has the forwards repeated that cross the border of the overridden slots. Any other has lost both its HTLCs, or neither.
// Each side waits for a letter from the other, or it might repeat a forward that has ended there, which would be booked again.
func (l *lostOffers) hear(o *overridden) {
	slots := l.rec.shard.Slots
	if !slots.Mine().Covers(o.Slots) {
		l.list(o.Slots)
	} else if !o.Asks {
		l.list(slot.All().Without(o.Slots))
	}
	if others := slots.Mine().Without(o.Slots); o.Asks && len(others) > 0 {
		for shard, part := range slots.Divide(&overrideHeard{o.Slots, others}) {
			l.rec.shard.Deliver(shard, part)
		}
	}
}

// list has the unanswered forwards repeated that went to some slots.
func (l *lostOffers) list(across slot.Set) {
	rec := l.rec
	for _, in := range rec.channels.Awaited() {
		rec.orphanage.Awaited = append(rec.orphanage.Awaited, awaited{switchkit.IncomingID{Channel: in.Channel, ID: in.ID}, across})
	}
	l.justListed = true
	rec.saveOrphans()
}

func (l *lostOffers) behind() bool { return len(l.rec.orphanage.Awaited) > 0 }

func (l *lostOffers) tick() {
	rec, all := l.rec, l.rec.orphanage.Awaited
	if l.justListed || len(all) == 0 {
		l.justListed = false
		return
	}
	var htlcs []htlc.Incoming
	all = slices.DeleteFunc(all, func(a awaited) bool {
		in, unanswered := rec.channels.Unanswered(a.HTLC.Channel, a.HTLC.ID)
		if unanswered {
			htlcs = append(htlcs, in)
		}
		return !unanswered
	})
	for i, p := range rec.shard.Peel(htlcs) {
		if p.IsForward() {
			o := rec.host.Onward(&htlcs[i], &p)
			o.Doubtful, o.Onion = true, nil
			l.take(&repeatedOffer{o, all[i].Across})
		}
	}
	rec.orphanage.Awaited = nil
	rec.shard.ForgetPeeled()
	rec.saveOrphans()
}

// take passes a repeat on, or answers it. The forward fails only if its payee's channels know that they never carried it.
func (l *lostOffers) take(r *repeatedOffer) {
	rec, o := l.rec, &r.Offer
	o.Channel = rec.host.AliasOf(o.Channel)
	at, _ := r.Addressee(rec.shard.Slots)
	switch to := rec.shard.Slots.Owner(at); {
	case !r.Across.Has(at) && (to == rec.env.Self() || !rec.shard.IsPlace(o.Channel)):
	case to != rec.env.Self():
		rec.shard.Box.Send(to, r)
	default:
		l.review(o)
	}
}

func (l *lostOffers) review(o *htlc.Outgoing) {
	rec := l.rec
	answered := rec.carrier.repeatKept(o)
	switch {
	case answered:
	case o.Channel.IsOrder():
		if refusal := rec.channels.HoldForOrder(*o); refusal != nil {
			rec.host.Refused(o, refusal)
		}
	case o.Channel.IsAlias():
		rec.channels.Review(*o)
	default:
		in := switchkit.ReadForward(o.Origin).HTLC
		to, _ := rec.shard.ShardOfAlias(in.Channel)
		rec.shard.Deliver(to, &unknownChannel{in})
	}
}

// Collect settles the incoming HTLC of a doubted forward, and enters it as a gain, since the outgoing one is in none of our books.
func (rec *Recovery) Collect(o *htlc.Outgoing, preimage ln.Preimage) {
	f := switchkit.ReadForward(o.Origin)
	rec.shard.SendResolution(switchkit.Resolution{HTLC: f.HTLC, Outcome: htlc.Outcome{Preimage: &preimage}, Voucher: rec.shard.Clearer.Remit(rec.shard.SlotOf(o.Channel), f.Amount+f.Fee)})
	rec.shard.Feed.Post(ledger.Lost(rec.shard.Date(), o.Channel, o.Hash, -f.Amount-f.Fee))
	rec.KeepCopy(o.Origin, o.Expiry, &preimage) // or a repeat of the offer that crosses the preimage would be booked again
}

// RepeatPreimage settles the incoming HTLC of a forward that this shard has booked already.
func (rec *Recovery) RepeatPreimage(in htlc.PaymentID, preimage ln.Preimage) {
	rec.repeatPreimage(switchkit.IncomingID{Channel: in.Channel, ID: in.HTLC}, &preimage)
}

func (rec *Recovery) repeatPreimage(in switchkit.IncomingID, preimage *ln.Preimage) {
	rec.shard.SendResolution(switchkit.Resolution{HTLC: in, Outcome: htlc.Outcome{Preimage: preimage}, Voucher: rec.shard.Clearer.Repeat()})
}

// ResolvedOffBooks ends an offer that no channel has a record of. If it was paid, that took nothing from the balances that
// the books have, which is a gain.
func (rec *Recovery) ResolvedOffBooks(o *htlc.Outgoing, outcome htlc.Outcome) {
	switch {
	case outcome.Preimage == nil:
	case payer.IsGuess(o.Origin):
		rec.shard.Feed.Post(ledger.Guessed(rec.shard.Date(), o.Channel, o.Hash, -o.Amount-o.ExtraFee))
	default:
		rec.shard.Feed.Post(ledger.Lost(rec.shard.Date(), o.Channel, o.Hash, -o.Amount-o.ExtraFee))
		rec.KeepCopy(o.Origin, o.Expiry, outcome.Preimage) // as in Collect
	}
	rec.host.Resolved(o, outcome)
}

// watch has a forward wait for its payee's claim to be found on chain.
func (l *lostOffers) watch(id switchkit.IncomingID) {
	if o := &l.rec.orphanage; !slices.Contains(o.Watched, id) {
		o.Watched = append(o.Watched, id)
		l.rec.saveOrphans()
	}
}

// WatchedHashes lists the hashes of those.
func (rec *Recovery) WatchedHashes() (all []ln.Hash) {
	for _, id := range rec.orphanage.Watched {
		if in, unanswered := rec.channels.Unanswered(id.Channel, id.ID); unanswered {
			all = append(all, in.Hash)
		}
	}
	return all
}

// block offers the watched forwards to the claims that have been found, and forgets those that have ended.
func (l *lostOffers) block() {
	rec := l.rec
	for _, id := range slices.Clone(rec.orphanage.Watched) {
		in, unanswered := rec.channels.Unanswered(id.Channel, id.ID)
		if !unanswered {
			l.forget(id)
		} else if rec.HasPayout(in.Hash) {
			rec.FoundPayer(id.Channel, id.ID, in.Hash, in.Amount, id.Channel)
		}
	}
}

// settling books the incoming HTLC of a watched forward. The outgoing one was in a channel that our books never had.
func (l *lostOffers) settling(id switchkit.IncomingID) {
	rec := l.rec
	if !slices.Contains(rec.orphanage.Watched, id) {
		return
	}
	in, unanswered := rec.channels.Unanswered(id.Channel, id.ID)
	if unanswered && rec.HasPayout(in.Hash) {
		rec.shard.Feed.Post(ledger.Lost(rec.shard.Date(), id.Channel, in.Hash, -in.Amount))
	}
	l.forget(id)
}

func (l *lostOffers) forget(id switchkit.IncomingID) {
	o := &l.rec.orphanage
	o.Watched = slices.DeleteFunc(o.Watched, func(other switchkit.IncomingID) bool { return other == id })
	l.rec.saveOrphans()
}
