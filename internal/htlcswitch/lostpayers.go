package htlcswitch

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
)

// The shard of a hash alone decides which incoming HTLCs are collected for its lost forwards. Each payout has at most
// one payer, and each payer has a payout of its own.

// lostPayer offers an incoming HTLC for a payout. The answer, if any, is a resolution, and every shard hears of the choice.
type lostPayer struct {
	Hash   ln.Hash `cbor:"1,keyasint"`
	HTLC   htlcID  `cbor:"2,keyasint"`
	Amount ln.Msat `cbor:"3,keyasint"`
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

// guessWait is how many blocks an HTLC that does not fit a payout leaves to one that does.
const guessWait = 2

// FoundPayer takes an incoming HTLC with the hash of a lost forward. It must be repeated at each block until it is resolved.
// tagged is the alias by which a Source would name its channel, or zero if that is unknown.
func (sw *Switch) FoundPayer(channel ln.ShortID, id uint64, hash ln.Hash, amount ln.Msat, tagged ln.ShortID) {
	if preimage := sw.lost.known(channel, hash); preimage != nil {
		sw.clearer.redeem(sw.clearer.repeat(), sw.slotOf(channel), htlc.PaymentID{}, func() { sw.resolve(channel, id, htlc.Outcome{Preimage: preimage}) })
		return
	}
	p := &lostPayer{Hash: hash, HTLC: htlcID{Channel: channel, ID: id}, Amount: amount}
	if tagged != channel && format.Active() >= 8 {
		p.Recovered, p.FormerAlias = true, tagged
	}
	sw.deliver(sw.shardOf(hash[:]), p)
}

// PayerAbsent takes an incoming HTLC that has been resolved with a preimage, and that its channel turns out to lack.
func (sw *Switch) PayerAbsent(channel ln.ShortID, id uint64, hash ln.Hash) {
	in := htlcID{Channel: channel, ID: id}
	if format.Active() >= 8 && slices.ContainsFunc(sw.lost.byHash[hash], func(f *lostForward) bool { return f.Payer == in && !f.Known }) {
		sw.deliver(sw.shardOf(hash[:]), &lostPayer{Hash: hash, HTLC: in, Absent: true})
	}
}

// HasPayout reports whether any channel has reported one for a hash.
func (sw *Switch) HasPayout(hash ln.Hash) bool { return len(sw.lost.byHash[hash]) > 0 }

// PayoutFor returns the preimage of a doubted offer, once a payout has been found for it. pending says that one may soon be.
// A payment or a relay needs none of its own, since it may have gone in any parts.
func (sw *Switch) PayoutFor(o *htlc.Offer) (preimage *ln.Preimage, pending bool) {
	all := sw.lost.byHash[o.Hash]
	if len(all) == 0 {
		return nil, false
	}
	if !htlc.IsPlainForward(o.Origin) {
		if !slices.ContainsFunc(all, func(f *lostForward) bool { return f.From.MayBeFor(o.Origin) }) {
			return nil, false
		}
		return &all[0].Preimage, false
	}
	f := readForward(o.Origin)
	p := &lostPayer{Hash: o.Hash, HTLC: f.htlc, Amount: cmp.Or(o.Amount, f.amount)}
	granted := func(l *lostForward) bool { return l.chose(f.htlc) || l.Nonce == 0 } // one of format 6 cannot be revised
	if !slices.ContainsFunc(all, granted) {
		pending = sw.findPayout(all, p.candidate(), true, map[*lostForward]bool{}) != nil
		sw.deliver(sw.shardOf(o.Hash[:]), p)
	}
	if slices.ContainsFunc(all, granted) {
		return &all[0].Preimage, false
	}
	return nil, pending
}

func (f *lostForward) chose(in htlcID) bool { return f.Payer == in || f.Former == in }

// fits reports whether an incoming amount could have been forwarded as an outgoing one. It allows for a fee that has changed
// or was overpaid.
func (sw *Switch) fits(in, out ln.Msat) bool {
	return out == 0 || max(in-out, out-in) <= sw.leeway(out)
}

func (sw *Switch) leeway(amount ln.Msat) ln.Msat {
	return 2*max(sw.cfg.Policy.Fee(amount), sw.cfg.Trampoline.Fee(amount)) + htlc.MaxOwnPolicy.Fee(amount)
}

// PayerRange has every incoming amount that may be collected for a payout.
func (sw *Switch) PayerRange(p *Payout) (least, most ln.Msat) {
	least, most = max(0, p.Amount-sw.leeway(p.Amount)), p.Amount+sw.leeway(p.Amount)
	if p.Amount == 0 || p.MayBeFirst || p.MayBePart {
		most = ln.MaxMoney.Msat()
	}
	return least, most
}

// mayFit is fits, but also allows for an opening fee, and for the parts of a relay while less is collected than paid.
func (sw *Switch) mayFit(in candidate, f *lostForward, all []*lostForward) bool {
	var short ln.Msat
	for _, other := range all {
		short += other.Amount - other.Collected
	}
	return f.allows(in) && (sw.fits(in.amount, f.Amount) || f.Amount < in.amount && (f.MayBeFirst || f.MayBePart && short > 0))
}

// findPayout returns a payout that an HTLC can have, then the one that its present payer can have instead, and so on up to
// one that has no payer. It is the augmenting path of a bipartite matching, so the order of arrival leaves no payout uncollected.
func (sw *Switch) findPayout(all []*lostForward, in candidate, mayGuess bool, seen map[*lostForward]bool) []*lostForward {
	exact := func(f *lostForward) bool {
		return sw.fits(in.amount, f.Amount) && f.allows(in) && f.Former == htlcID{}
	}
	var best *lostForward
	var taken []*lostForward
	for _, f := range all {
		switch {
		case seen[f] || !exact(f) && (!mayGuess || !sw.mayFit(in, f, all)):
		case f.Payer != htlcID{}:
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
		if rest := sw.findPayout(all, f.payer(), true, seen); rest != nil {
			return append([]*lostForward{f}, rest...)
		}
	}
	return nil
}

// mayGuess reports whether an HTLC has waited for a better one. One whose onion we have read need not wait if the payout has.
// An earlier release offers each only once.
func (sw *Switch) mayGuess(in htlcID, first *lostForward) bool {
	l, height := &sw.lost, sw.channels.Height()
	if in.ID < htlc.YoungerID && height >= first.Height+guessWait {
		return true
	}
	if l.waiting == nil {
		l.waiting = map[htlcID]int32{}
	}
	l.waiting[in] = cmp.Or(l.waiting[in], height)
	return height >= l.waiting[in]+guessWait || format.Active() < 8
}

func (sw *Switch) matchLostPayer(p *lostPayer) {
	all := sw.lost.byHash[p.Hash]
	if _, ok := sw.shardOfAlias(p.HTLC.Channel); !ok || len(all) == 0 {
		return
	}
	if p.Absent {
		for _, f := range all {
			if f.Payer == p.HTLC && !f.Known {
				f.Payer, f.Former, f.Collected = htlcID{}, p.HTLC, 0
				sw.announceChoice(f)
			}
		}
		return
	}
	if i := slices.IndexFunc(all, func(f *lostForward) bool { return f.chose(p.HTLC) }); i >= 0 {
		sw.announceChoice(all[i])
	} else if !sw.choose(all, p) {
		return
	}
	sw.repeatPreimage(p.HTLC, &all[0].Preimage)
}

func (sw *Switch) choose(all []*lostForward, p *lostPayer) bool {
	path := sw.findPayout(all, p.candidate(), sw.mayGuess(p.HTLC, all[0]), map[*lostForward]bool{})
	payer, amount := p.HTLC, p.Amount
	for _, f := range path {
		f.Payer, f.Collected, payer, amount = payer, amount, f.Payer, f.Collected
	}
	for _, f := range slices.Backward(path) { // so that no shard sees an earlier payer as new
		sw.announceChoice(f)
	}
	if path != nil {
		sw.checkPresent(p.HTLC, p.Hash)
	}
	return path != nil
}

func (sw *Switch) announceChoice(f *lostForward) {
	sw.saveLostForward(f)
	if f.Nonce != 0 && !f.Known {
		sw.tellAll(f.stored())
	}
}

// hearChoice brings our copy of a payout into line with that of its hash's shard.
func (sw *Switch) hearChoice(kept, told *lostForward) {
	hash := kept.Preimage.Hash()
	if sw.shardOf(hash[:]) == sw.env.Self() || told.Payer == (htlcID{}) && told.Former == (htlcID{}) {
		return
	}
	isNew := !slices.ContainsFunc(sw.lost.byHash[hash], func(f *lostForward) bool { return f.chose(told.Payer) })
	kept.Payer, kept.Former, kept.Collected = told.Payer, told.Former, told.Collected
	sw.saveLostForward(kept)
	if isNew {
		sw.checkPresent(told.Payer, hash)
	}
}

// checkPresent comes just before the resolution of a chosen HTLC. A channel that has lost nothing knows at once if that has ended.
func (sw *Switch) checkPresent(in htlcID, hash ln.Hash) {
	if to, ok := sw.shardOfAlias(in.Channel); !ok || to != sw.env.Self() || in.ID >= htlc.YoungerID {
		return
	}
	if _, present := sw.channels.Unanswered(in.Channel, in.ID); !present && !sw.channels.Unseen(in.Channel, in.ID) {
		sw.PayerAbsent(in.Channel, in.ID, hash)
	}
}
