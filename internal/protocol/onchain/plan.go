package onchain

import (
	"cmp"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// A phone's coin serves one transaction in each run, and its change is back for the next. The planner chooses the order in
// which the transactions with deadlines pick their coins, by playing the coming runs. It has no state, and allot.go applies it.
// See journal/planning-coins.md.

// demand is a transaction that loses money unless it is mined in time.
type demand struct {
	// parts are the sizes that it can have, from its best claim alone to the whole.
	parts []part
	// rate is what it would bid now, and prepaid what it pays with no coin.
	rate, prepaid ln.FeeRate
	// runs is how many more runs come in time for it.
	runs int
	// takes is how far it may go for coins.
	takes reach
	// latent says that its commitment is not mined. The peer can have that done at any time, so it is taken to begin with the next run.
	latent bool
}

// reach orders coins by what it costs others to take them.
type reach int

const (
	ownCoins reach = iota
	idleCoins
	signedCoins
)

func (d *demand) reachOf(l lot) reach {
	switch {
	case l.holder == d:
		return ownCoins
	case l.rival == nil:
		return idleCoins
	}
	return signedCoins
}

// part is one size of a demand.
type part struct {
	tx           feebump.Tx // without coins
	value, limit ln.Sat
	// change is the least that it leaves of its coins.
	change ln.Sat
}

func (p part) with(coins int) feebump.Tx {
	p.tx.Weight += ln.Weight(coins) * bolt3.KeyInputWeight
	return p.tx
}

func (d *demand) whole() part { return d.parts[len(d.parts)-1] }

// lot is a coin that some close holds.
type lot struct {
	coin wallet.Coin
	// holder is nil unless a demand has it.
	holder *demand
	// rival is the transaction that spends it, if any. signed says that this is the holder's.
	rival  *wallet.Rival
	signed bool
	// fresh says that the next block may be the first to take the holder's, and ample that it pays the dear market.
	fresh, ample bool
}

// spares reports whether a demand that can wait leaves another's new transaction its chance, since to replace that costs both fees.
// Only one that has no transaction out yet takes the coin of a lesser one that may not be mined.
func (d *demand) spares(l lot, out bool) bool {
	if d.reachOf(l) == signedCoins && d.overpays(d.offer([]lot{l}, 0)) {
		return true
	}
	return l.fresh && d.runs > 0 && (out || l.ample || l.holder.whole().value >= d.whole().value)
}

// overpays reports whether replacing all the rivals of an offer would pass the budget of a demand with over two runs left.
func (d *demand) overpays(o offer) bool {
	whole := d.whole()
	return len(o.rivals) > 0 && d.runs > 1 && !d.latent && o.floor(whole.with(len(o.lots))) > whole.limit
}

func (d *demand) hasSigned(l lot) bool { return l.holder == d && l.signed }

// offer is what a demand would pay with some coins.
type offer struct {
	lots []lot
	// funds is what the coins can pay, and wanted what the demand would like to.
	funds, wanted ln.Sat
	rivals        rivals
	// own is what it has signed with them itself.
	own feebump.Bid
}

func (o offer) floor(tx feebump.Tx) ln.Sat {
	if o.own.Fee > tx.Replaces.Fee {
		tx.Replaces = o.own
	}
	return o.rivals.floor(tx)
}

func (d *demand) offer(lots []lot, rate ln.FeeRate) offer {
	o := offer{lots: lots}
	for _, l := range lots {
		o.funds += l.coin.Amount
		if d.hasSigned(l) {
			o.own = feebump.Bid{Fee: l.rival.Fee, Weight: l.rival.Weight}
		} else {
			o.rivals = o.rivals.with(l.rival)
		}
	}
	whole := d.whole()
	tx := whole.with(len(lots))
	o.wanted = max(min(tx.Needs(rate), whole.limit), min(o.floor(tx), whole.value))
	return o
}

// saves is what an offer would recover in a market.
func (d *demand) saves(o offer, market ln.FeeRate) ln.Sat {
	for _, p := range slices.Backward(d.parts) {
		tx := p.with(len(o.lots))
		floor := o.floor(tx)
		if len(o.lots) > 0 && max(tx.Needs(market), floor) <= min(o.wanted, o.funds-p.change, max(p.limit, min(floor, p.value))) {
			return p.value
		}
	}
	return 0
}

// planner knows only that the market is somewhere from cheap to dear.
type planner struct {
	cheap, dear ln.FeeRate
	lots        []lot
}

// pick chooses a demand's coins. It keeps those that it has signed with, and disturbs the others' as little as it can.
// If no coins pay the whole rate it takes those that come nearest, unless they are of no use.
func (p *planner) pick(d *demand, free []lot, rate ln.FeeRate) (best offer) {
	var kept, pool []lot
	var others [signedCoins + 1][]lot
	out := slices.ContainsFunc(free, d.hasSigned)
	for _, l := range free {
		if d.hasSigned(l) {
			kept = append(kept, l)
		} else if r := d.reachOf(l); !d.spares(l, out) {
			others[r] = append(others[r], l)
		}
	}
	var highest ln.FeeRate
	suffice := func(more ...lot) bool {
		o := d.offer(slices.Concat(kept, more), rate)
		if d.overpays(o) {
			return false
		}
		saved := d.saves(o, p.cheap)
		enough := saved > 0 && o.funds-d.whole().change >= o.wanted
		if r := d.whole().with(len(o.lots)).Reaches(o.funds); enough || saved > 0 && r > highest {
			best, highest = o, r
		}
		return enough
	}
	if suffice() {
		return best
	}
	for r, more := range others[:d.takes+1] {
		if reach(r) == signedCoins && rate <= withMargin(p.dear) && d.saves(best, p.dear) == d.whole().value {
			break // A margin is not worth another's transaction.
		}
		pool = append(pool, more...)
		slices.SortStableFunc(pool, func(a, b lot) int { return cmp.Compare(b.coin.Amount, a.coin.Amount) })
		for n := range min(len(pool), maxCoinsPerNeed) { // The n largest, and the smallest that completes them.
			for _, last := range slices.Backward(pool[n:]) {
				if suffice(append(pool[:n:n], last)...) {
					return best
				}
			}
		}
	}
	return best
}

func without(free, taken []lot) []lot {
	return slices.DeleteFunc(slices.Clone(free), func(l lot) bool { return slices.Contains(taken, l) })
}

const (
	// plannedRuns is a whole claim window.
	plannedRuns = bolt3.ClaimWindow / claimGap
	// A run can find no network, so a claim that is benched, or put off until its last, counts for a tenth less.
	delayShare = 10
)

// latentFactor is how much larger a latent demand must be to hold up a claim. Its commitment may never be mined in the spike, and fees may rise meanwhile.
const latentFactor = 4

// waits reports whether a demand sits out this run. One that is behind such a latent demand does, until its last two runs.
func (p *planner) waits(order []*demand, i int) bool {
	d := order[i]
	outweighs := func(other *demand) bool { return other.latent && p.savable(other) >= latentFactor*p.savable(d) }
	return d.latent || d.runs > 1 && slices.ContainsFunc(order[:i], outweighs)
}

// savable is what a demand would recover with its choice of all the coins, and at least its best claim. It goes by the cheap
// market, or a server's high estimate could have the coins spent on a smaller claim.
func (p *planner) savable(d *demand) ln.Sat {
	return max(d.parts[0].value, d.saves(p.pick(d, p.lots, p.cheap), p.cheap))
}

func (d *demand) isLatent() bool { return d.latent }

// play returns what the demands would recover in a market, if they picked their coins in that order in every run.
func (p *planner) play(order []*demand, market ln.FeeRate) (total ln.Sat) {
	free := p.lots
	var benched []*demand
	for run := 0; run <= plannedRuns && len(order) > 0; run++ {
		var waiting []*demand
		var back []lot
		for i, d := range order {
			if run == 0 && p.waits(order, i) {
				waiting, benched = append(waiting, d), append(benched, d)
				continue
			}
			rate := d.rate
			if run > 0 { // Its credit grows.
				rate = max(rate, p.dear)
			}
			o := p.pick(d, free, rate)
			free = without(free, o.lots)
			saved := d.saves(o, market)
			back = append(back, d.leaves(o, saved > 0)...)
			switch {
			case d.prepaid >= market:
				total += d.whole().value
			case saved == 0 && run < d.runs:
				waiting = append(waiting, d)
			case !d.latent && run > 0 && (run == d.runs || slices.Contains(benched, d)):
				total += saved - saved/delayShare
			default:
				total += saved
			}
		}
		order, free = waiting, append(back, free...)
	}
	return total
}

// leaves returns what the next run finds of an offer's coins.
func (d *demand) leaves(o offer, mined bool) (left []lot) {
	fee := min(o.wanted, o.funds-d.parts[0].change)
	if mined {
		return []lot{{coin: wallet.Coin{OutPoint: o.lots[0].coin.OutPoint, Amount: o.funds - fee}}}
	}
	for _, l := range o.lots {
		rival := &wallet.Rival{Spends: o.lots[0].coin.OutPoint, Fee: fee, Weight: d.whole().with(len(o.lots)).Weight}
		left = append(left, lot{coin: l.coin, holder: d, rival: rival, signed: true})
	}
	return left
}

// maxReordered is how many of the most valuable demands are tried in every order. The rest follow by value.
const maxReordered = 5

// order returns the one that recovers the most in the dear market, and among those the most in the cheap one. So no estimate
// can have a claim risked for a smaller one. Where it makes no difference, the more valuable go first and none waits.
func (p *planner) order(demands []*demand) (best []*demand) {
	byValue := slices.SortedStableFunc(slices.Values(demands), func(a, b *demand) int { return cmp.Compare(b.whole().value, a.whole().value) })
	var running, latent, rest []*demand
	var all ln.Sat
	for i, d := range byValue {
		switch {
		case i < maxReordered && d.latent:
			latent, all = append(latent, d), all+d.whole().value
		case i < maxReordered:
			running, all = append(running, d), all+d.whole().value
		case !d.latent:
			rest = append(rest, d)
		}
	}
	var most []ln.Sat
	permute(nil, slices.Concat(running, latent), func(order []*demand) bool {
		if saved := []ln.Sat{p.play(order, p.dear), p.play(order, p.cheap)}; slices.Compare(saved, most) > 0 {
			best, most = order, saved
		}
		return slices.Min(most) < all
	})
	for len(best) > 0 && best[len(best)-1].latent {
		best = best[:len(best)-1]
	}
	return slices.Concat(best, rest)
}

// permute visits every order of rest behind head, the given one first, until visit returns false.
func permute[T any](head, rest []T, visit func([]T) bool) bool {
	for i := range rest {
		if !permute(slices.Concat(head, rest[i:i+1]), slices.Concat(rest[:i], rest[i+1:]), visit) {
			return false
		}
	}
	return len(rest) > 0 || visit(head)
}

// plan visits each coin that a demand is to have in this run. The others stay where they are. It returns the demands that are to spend none.
func (p *planner) plan(demands []*demand, visit func(*demand, lot)) (benched []*demand) {
	if len(p.lots) == 0 || !slices.ContainsFunc(demands, func(d *demand) bool { return !d.latent }) {
		return nil
	}
	free, order := p.lots, p.order(demands)
	for i, d := range order {
		if p.waits(order, i) {
			benched = append(benched, d)
			continue
		}
		picked := p.pick(d, free, d.rate).lots
		free = without(free, picked)
		for _, l := range picked {
			visit(d, l)
		}
	}
	return slices.DeleteFunc(benched, (*demand).isLatent)
}

// wouldRecall yields the coins of lesser transactions that would pay for a child which has none of use, once a refund had freed them.
func (p *planner) wouldRecall(d *demand) iter.Seq[lot] {
	return func(yield func(lot) bool) {
		if d.takes != idleCoins || d.prepaid >= p.dear || d.saves(p.pick(d, p.lots, p.dear), p.dear) > 0 {
			return
		}
		for _, l := range p.lots {
			if l.rival == nil || l.holder != nil && l.holder.whole().value >= d.whole().value {
				continue
			}
			freed := lot{coin: wallet.Coin{Amount: l.coin.Amount - l.rival.Outbid(l.rival.Weight)}}
			if d.saves(d.offer([]lot{freed}, p.dear), p.dear) > 0 && !yield(l) {
				return
			}
		}
	}
}

// rivals are the transactions of other leases that spend some coins.
type rivals []wallet.Rival

func (rs rivals) with(r *wallet.Rival) rivals {
	if r == nil || slices.Contains(rs, *r) {
		return rs
	}
	return append(rs, *r)
}

// floor is the least fee with which tx replaces them all as well as its own predecessor, or zero if there are none.
func (rs rivals) floor(tx feebump.Tx) (fee ln.Sat) {
	sum := tx.Replaces.Fee
	for _, r := range rs {
		sum += r.Fee
		fee = max(fee, tx.Least(), r.Outbid(tx.Weight), feebump.Bid{Fee: sum}.Outbid(tx.Weight))
	}
	return fee
}
