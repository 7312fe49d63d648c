package losthtlcs

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// The shard of a hash alone decides which incoming HTLCs are collected for its lost forwards. Each payout has at most
// one payer, and each payer has a payout of its own.

// lostPayer offers an incoming HTLC for a payout. The answer, if any, is a resolution, and every shard hears of the choice.
type lostPayer struct {
	Hash   ln.Hash              `cbor:"1,keyasint"`
	HTLC   switchkit.IncomingID `cbor:"2,keyasint"`
	Amount ln.Msat              `cbor:"3,keyasint"`
	// Absent says instead that it had left its channel when it was chosen. A retry may have taken its place.
	Absent bool `cbor:"4,keyasint,omitzero"`
	// Recovered says that its channel was found on chain, and so has another alias than the lost state knew.
	Recovered bool `cbor:"5,keyasint,omitzero"`
	// FormerAlias is that one, or zero if it is unknown.
	FormerAlias ln.ShortID `cbor:"6,keyasint,omitzero"`
}

// candidate is what decides which payouts an incoming HTLC can have. A channel of zero may be any.
type candidate struct {
	amount  ln.Msat
	channel ln.ShortID
}

func (p *lostPayer) candidate() candidate {
	if p.Recovered {
		return candidate{p.Amount, p.FormerAlias}
	}
	return candidate{p.Amount, p.HTLC.Channel}
}

// payer describes the Payer. One that the payout does not name may have been Recovered.
func (f *lostForward) payer() candidate {
	if f.Payer.Channel != f.From.Channel {
		return candidate{amount: f.Collected}
	}
	return candidate{f.Collected, f.Payer.Channel}
}

// allows does not compare ids, since a retry takes the place of the backup's HTLC in a close.
func (f *lostForward) allows(in candidate) bool { return f.From.MayBeOn(in.channel) }

// GuessWait is how many blocks an HTLC that does not fit a payout leaves to one that does.
const GuessWait = 2

// FoundPayer takes an incoming HTLC with the hash of a lost forward. It must be repeated at each block until it is resolved.
// tagged is the alias by which a Source would name its channel, or zero if that is unknown.
func (rec *Recovery) FoundPayer(channel ln.ShortID, id uint64, hash ln.Hash, amount ln.Msat, tagged ln.ShortID) {
	if preimage := rec.lost.known(channel, hash); preimage != nil {
		rec.shard.Clearer.Redeem(rec.shard.Clearer.Repeat(), rec.shard.SlotOf(channel), htlc.PaymentID{}, func() { rec.shard.Resolve(channel, id, htlc.Outcome{Preimage: preimage}) })
		return
	}
	p := &lostPayer{Hash: hash, HTLC: switchkit.IncomingID{Channel: channel, ID: id}, Amount: amount}
	if tagged != channel {
		p.Recovered, p.FormerAlias = true, tagged
	}
	rec.shard.Deliver(rec.shard.ShardOf(hash[:]), p)
}

// PayerAbsent takes an incoming HTLC that has been resolved with a preimage, and that its channel turns out to lack.
func (rec *Recovery) PayerAbsent(channel ln.ShortID, id uint64, hash ln.Hash) {
	in := switchkit.IncomingID{Channel: channel, ID: id}
	if slices.ContainsFunc(rec.lost.byHash[hash], func(f *lostForward) bool { return f.Payer == in && !f.Known }) {
		rec.shard.Deliver(rec.shard.ShardOf(hash[:]), &lostPayer{Hash: hash, HTLC: in, Absent: true})
	}
}

// HasPayout reports whether any channel has reported one for a hash.
func (rec *Recovery) HasPayout(hash ln.Hash) bool { return len(rec.lost.byHash[hash]) > 0 }

// PayoutFor returns the preimage of a doubted offer, once a payout has been found for it. pending says that one may soon be.
// A payment or a relay needs none of its own, since it may have gone in any parts.
func (rec *Recovery) PayoutFor(o *htlc.Outgoing) (preimage *ln.Preimage, pending bool) {
	all := rec.lost.byHash[o.Hash]
	if len(all) == 0 {
		return nil, false
	}
	if !htlc.IsPlainForward(o.Origin) {
		if !slices.ContainsFunc(all, func(f *lostForward) bool { return f.From.MayBeFor(o.Origin) }) {
			return nil, false
		}
		return &all[0].Preimage, false
	}
	f := switchkit.ReadForward(o.Origin)
	p := &lostPayer{Hash: o.Hash, HTLC: f.HTLC, Amount: cmp.Or(o.Amount, f.Amount)}
	granted := func(l *lostForward) bool { return l.chose(f.HTLC) || l.Nonce == 0 } // one of format 6 cannot be revised
	if !slices.ContainsFunc(all, granted) {
		pending = rec.findPayout(all, p.candidate(), true, map[*lostForward]bool{}) != nil
		rec.shard.Deliver(rec.shard.ShardOf(o.Hash[:]), p)
	}
	if slices.ContainsFunc(all, granted) {
		return &all[0].Preimage, false
	}
	return nil, pending
}

func (f *lostForward) chose(in switchkit.IncomingID) bool { return f.Payer == in || f.Former == in }

// fits reports whether an incoming amount could have been forwarded as an outgoing one. It allows for a fee that has changed
// or was overpaid.
func (rec *Recovery) fits(in, out ln.Msat) bool {
	return out == 0 || max(in-out, out-in) <= rec.leeway(out)
}

func (rec *Recovery) leeway(amount ln.Msat) ln.Msat {
	return 2*max(rec.cfg.Policy.Fee(amount), rec.cfg.Trampoline.Fee(amount)) + htlc.MaxOwnPolicy.Fee(amount)
}

// PayerRange has every incoming amount that may be collected for a payout.
func (rec *Recovery) PayerRange(p *Payout) (least, most ln.Msat) {
	least, most = max(0, p.Amount-rec.leeway(p.Amount)), p.Amount+rec.leeway(p.Amount)
	if p.Amount == 0 || p.MayBeFirst || p.MayBePart {
		most = ln.MaxMoney.Msat()
	}
	return least, most
}

// mayFit is fits, but also allows for an opening fee, and for the parts of a relay while less is collected than paid.
func (rec *Recovery) mayFit(in candidate, f *lostForward, all []*lostForward) bool {
	var short ln.Msat
	for _, other := range all {
		short += other.Amount - other.Collected
	}
	return f.allows(in) && (rec.fits(in.amount, f.Amount) || f.Amount < in.amount && (f.MayBeFirst || f.MayBePart && short > 0))
}

// findPayout returns a payout that an HTLC can have, then the one that its present payer can have instead, and so on up to
// one that has no payer. It is the augmenting path of a bipartite matching, so the order of arrival leaves no payout uncollected.
func (rec *Recovery) findPayout(all []*lostForward, in candidate, mayGuess bool, seen map[*lostForward]bool) []*lostForward {
	exact := func(f *lostForward) bool {
		return rec.fits(in.amount, f.Amount) && f.allows(in) && f.Former == switchkit.IncomingID{}
	}
	var best *lostForward
	var taken []*lostForward
	for _, f := range all {
		switch {
		case seen[f] || !exact(f) && (!mayGuess || !rec.mayFit(in, f, all)):
		case f.Payer != switchkit.IncomingID{}:
			taken, seen[f] = append(taken, f), true
		case best == nil || !exact(best) && (exact(f) || f.Amount > best.Amount):
			best = f
		}
	}
	if best != nil {
		return []*lostForward{best}
	}
	for _, f := range taken {
		if f.Collected == 0 {
			continue
		}
		if rest := rec.findPayout(all, f.payer(), true, seen); rest != nil {
			return append([]*lostForward{f}, rest...)
		}
	}
	return nil
}

// mayGuess reports whether an HTLC has waited for a better one. One whose onion we have read need not wait if the payout has.
// An earlier release offers each only once.
func (rec *Recovery) mayGuess(in switchkit.IncomingID, first *lostForward) bool {
	l, height := &rec.lost, rec.shard.Height()
	if in.ID < htlc.YoungerID && height >= first.Height+GuessWait {
		return true
	}
	if l.waiting == nil {
		l.waiting = map[switchkit.IncomingID]int32{}
	}
	l.waiting[in] = cmp.Or(l.waiting[in], height)
	return height >= l.waiting[in]+GuessWait
}

func (rec *Recovery) matchLostPayer(p *lostPayer) {
	all := rec.lost.byHash[p.Hash]
	if _, ok := rec.shard.ShardOfAlias(p.HTLC.Channel); !ok || len(all) == 0 {
		return
	}
	if p.Absent {
		for _, f := range all {
			if f.Payer == p.HTLC && !f.Known {
				f.Payer, f.Former, f.Collected = switchkit.IncomingID{}, p.HTLC, 0
				rec.announceChoice(f)
			}
		}
		return
	}
	if i := slices.IndexFunc(all, func(f *lostForward) bool { return f.chose(p.HTLC) }); i >= 0 {
		rec.announceChoice(all[i])
	} else if !rec.choose(all, p) {
		rec.reportRival(all, p)
		return
	}
	rec.repeatPreimage(p.HTLC, &all[0].Preimage)
}

// reportRival takes an HTLC that has got no payout. If it would have suited one that another has, nothing may show which of them was forwarded.
func (rec *Recovery) reportRival(all []*lostForward, p *lostPayer) {
	i := slices.IndexFunc(all, func(f *lostForward) bool {
		return !f.Known && f.Payer != switchkit.IncomingID{} && f.allows(p.candidate()) && rec.fits(p.Amount, f.Amount)
	})
	if i < 0 || rec.lost.rivalled[p.Hash] {
		return
	}
	if rec.lost.rivalled == nil {
		rec.lost.rivalled = map[ln.Hash]bool{}
	}
	rec.lost.rivalled[p.Hash] = true
	rec.shard.Log.Error("a lost forward has two payers, and the one that is charged may be the one that its payee refused; check with the payee",
		"hash", p.Hash, "charged_channel", all[i].Payer.Channel, "other_channel", p.HTLC.Channel)
}

func (rec *Recovery) choose(all []*lostForward, p *lostPayer) bool {
	path := rec.findPayout(all, p.candidate(), rec.mayGuess(p.HTLC, all[0]), map[*lostForward]bool{})
	payer, amount := p.HTLC, p.Amount
	for _, f := range path {
		f.Payer, f.Collected, payer, amount = payer, amount, f.Payer, f.Collected
	}
	for _, f := range slices.Backward(path) { // so that no shard sees an earlier payer as new
		rec.announceChoice(f)
	}
	if path != nil {
		rec.checkPresent(p.HTLC, p.Hash)
	}
	return path != nil
}

func (rec *Recovery) announceChoice(f *lostForward) {
	rec.saveLostForward(f)
	if f.Nonce != 0 && !f.Known {
		rec.shard.TellAll(new(*f))
	}
}

// hearChoice brings our copy of a payout into line with that of its hash's shard.
func (rec *Recovery) hearChoice(kept, told *lostForward) {
	hash := kept.Preimage.Hash()
	if rec.shard.ShardOf(hash[:]) == rec.env.Self() || told.Payer == (switchkit.IncomingID{}) && told.Former == (switchkit.IncomingID{}) {
		return
	}
	isNew := !slices.ContainsFunc(rec.lost.byHash[hash], func(f *lostForward) bool { return f.chose(told.Payer) })
	kept.Payer, kept.Former, kept.Collected = told.Payer, told.Former, told.Collected
	rec.saveLostForward(kept)
	if isNew {
		rec.checkPresent(told.Payer, hash)
	}
}

// checkPresent comes just before the resolution of a chosen HTLC. A channel that has lost nothing knows at once if that has ended.
func (rec *Recovery) checkPresent(in switchkit.IncomingID, hash ln.Hash) {
	if to, ok := rec.shard.ShardOfAlias(in.Channel); !ok || to != rec.env.Self() || in.ID >= htlc.YoungerID {
		return
	}
	if _, present := rec.channels.Unanswered(in.Channel, in.ID); !present && !rec.channels.Unseen(in.Channel, in.ID) {
		rec.PayerAbsent(in.Channel, in.ID, hash)
	}
}
