package onchain

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Party is a close, and what its next Act would see.
type Party struct {
	Monitor *Monitor
	View    View
}

// Handover is a coin that has passed between two parties, which are named by their indexes.
type Handover struct {
	Coin     wallet.Coin
	From, To int
}

// claimant is the lease behind a demand.
type claimant struct {
	party int
	lease lease
}

// maxTakes is how often a close takes the same coin between two blocks. Each time can raise the fee, and a server can change the plan at will.
const maxTakes = 2

// Allot deals out afresh all the coins that the wallet has lent to the closes of a node with no reserve. It must come before
// their Acts and after them, so that none signs with a coin only because it asked first. The caller must store the woken
// parties together, have them Act, and tell the wallet of the handovers.
func Allot(parties []Party) (handovers []Handover, woken []int) {
	var p planner
	var turns []*pass
	var demands []*demand
	claimants, holders := map[*demand]claimant{}, map[wallet.Coin]int{}
	for i, party := range parties {
		t := &pass{Monitor: party.Monitor, View: party.View}
		turns, p.cheap, p.dear = append(turns, t), t.FeeRate, t.dear()
		byLease := map[lease]*demand{}
		for id, d := range t.demands {
			demands, claimants[d], byLease[id] = append(demands, d), claimant{i, id}, d
		}
		for _, held := range t.state.Coins {
			if held.SpentAt == 0 {
				p.lots, holders[held.Coin] = append(p.lots, t.lot(held, byLease[held.Lease])), i
			}
		}
	}
	orders := make([]restraints, len(parties))
	waiting := p.plan(demands, func(d *demand, l lot) {
		from, to := holders[l.coin], claimants[d]
		switch heir := turns[to.party]; {
		case l.holder == d, heir.takes[l.coin] >= maxTakes:
		case heir.mayBorrow() && (from != to.party || l.rival != nil):
			orders[from].promised = append(orders[from].promised, l.coin)
			orders[to.party].expecting = append(orders[to.party].expecting, to.lease)
		default:
			turns[from].cede(l)
			heir.inherit(l, to.lease)
			woken = append(woken, to.party, from)
			if from != to.party {
				handovers = append(handovers, Handover{l.coin, from, to.party})
			}
		}
	})
	for _, d := range demands {
		for l := range p.wouldRecall(d) {
			if from := turns[holders[l.coin]]; !turns[claimants[d].party].mayBorrow() && !from.mayBorrow() && from.childIsStuck() {
				from.Recall()
				woken = append(woken, holders[l.coin])
				break
			}
		}
	}
	for _, d := range waiting {
		c := claimants[d]
		orders[c.party].benched = append(orders[c.party].benched, c.lease)
	}
	for i, t := range turns {
		if o := orders[i]; !slices.Equal(t.promised, o.promised) || !slices.Equal(t.expecting, o.expecting) || !slices.Equal(t.benched, o.benched) {
			woken = append(woken, i)
		}
		t.restraints = orders[i]
	}
	return handovers, woken
}

// restraints say what a close must not sign.
type restraints struct {
	// promised has the coins that it will lose unless the wallet lends their heir another, and expecting the leases that are such heirs.
	promised  []wallet.Coin
	expecting []lease
	// benched has the leases that sit out this run.
	benched []lease
}

// allotment is what Allot has told a close. It is not stored.
type allotment struct {
	restraints
	// Since the last block: takes counts how often it has inherited each coin, and gathers says that it has been benched.
	takes   map[wallet.Coin]int
	gathers bool
}

func (a *allotment) isPromised(coin wallet.Coin) bool { return slices.Contains(a.promised, coin) }

// sitsOut reports whether a batch is benched. The plan knows only the coins that are lent, so it then asks for more, and keeps them for this block.
func (t *pass) sitsOut(q quote) bool {
	if !slices.Contains(t.benched, q.id.Lease) {
		return false
	}
	t.gathers = true
	lacks := t.dear().Fee(q.weightWith(1) + t.Sharers.Weight)
	t.lack(q.id.Lease, wallet.Need{Amount: lacks, Least: 1, FeeRate: t.FeeRate, MaxCoins: maxCoinsPerNeed, ForClose: true})
	return true
}

// mayBorrow reports whether the wallet may yet give the close a coin that nobody has to give up.
func (t *pass) mayBorrow() bool {
	return t.pricedAt == 0 || t.state.Asking > 0 && !t.state.walletSilent(t.Height)
}

func (t *pass) lot(held heldCoin, holder *demand) lot {
	last := t.dearestBid(held.Lease)
	signed := held.Lease.Use != unused && last.Fee > 0
	if signed {
		t.free(&held)
	}
	l := lot{coin: held.Coin, holder: holder, rival: t.rival(held)}
	l.signed = signed && l.rival != nil && held.Rival == nil
	l.ample = last.Fee >= t.dear().Fee(last.Weight)
	l.fresh = l.signed && holder != nil && last.Claims > 0 && !t.missed(last, 1) && (last.Fee >= t.FeeRate.Fee(last.Weight) || holder.rate <= last.Rate)
	if l.signed && t.childIsHealthy() {
		l.fresh, l.ample = true, true
	}
	return l
}

// cede takes a coin out of the close, which then asks the wallet for another or falls back on its prepaid claims.
func (t *pass) cede(l lot) {
	s := &t.state
	i := slices.IndexFunc(s.Coins, func(h heldCoin) bool { return h.Coin == l.coin && h.SpentAt == 0 })
	p := s.Coins[i].Lease
	s.Coins, s.RefusedAt = slices.Delete(s.Coins, i, i+1), 0
	if !l.signed {
		return
	}
	clear(t.offered)
	if slices.ContainsFunc(s.Coins, func(h heldCoin) bool { return h.Lease == p && h.SpentAt == 0 }) {
		return
	}
	for id, b := range s.Bids { // The heir replaces them, so the next has nothing of its own to outbid.
		if id.Lease == p && p.Use != unused {
			s.Bids[id] = bid{Rate: b.Rate, Height: b.Height}
		}
	}
}

func (t *pass) inherit(l lot, p lease) {
	t.state.Coins = append(t.state.Coins, heldCoin{Coin: l.coin, Lease: p, UsedAt: t.Height, Rival: l.rival})
	t.takes[l.coin]++
	for id := range t.offered {
		if id.Lease == p {
			delete(t.offered, id)
		}
	}
}

// demands yields the close's transactions that could use a coin, and lose money by waiting.
func (t *pass) demands(yield func(lease, *demand) bool) {
	switch {
	case t.Height < t.Tip || t.Void || t.snap.Sweep == nil:
	case t.state.Close.Kind == Unspent:
		if d := t.childDemand(); d != nil {
			yield(lease{Use: forAnchor}, d)
		} else if d := t.latentDemand(); d != nil {
			yield(lease{Use: forSuccesses}, d)
		}
	default:
		leases, batches, _ := t.batches()
		for _, p := range leases {
			if d := t.batchDemand(p, batches[p]); d != nil && !yield(p, d) {
				return
			}
		}
	}
}

func (t *pass) batchDemand(p lease, spends []spend) *demand {
	spends = slices.DeleteFunc(spends, func(s spend) bool { return !t.worthSpending(s) || t.atRisk(s) == 0 })
	slices.SortStableFunc(spends, t.byValue)
	d, q := &demand{runs: plannedRuns, prepaid: t.dear()}, t.quoteBatch(p, nil)
	for _, s := range spends {
		t.addToBatch(&q, s)
		tx := q.tx(q.weight)
		tx.Replaces = t.replaced(q)
		d.parts = append(d.parts, part{tx: tx, value: q.value, limit: q.limit, change: bolt3.DustLimit(t.snap.Sweep) + q.headroom(1)})
		d.runs = min(d.runs, t.runsUntil(t.lostAfter(s)))
		d.prepaid = min(d.prepaid, feebump.Bid{Fee: t.prepaidFee(s), Weight: bolt3.TxBaseWeight + s.Weight()}.Rate())
	}
	if len(spends) == 0 || !t.mayHaveCoins(q) {
		return nil
	}
	if d.rate = t.raise(q, q.weightWith(1)).Rate; t.underbid(q) {
		d.rate = min(d.rate, withMargin(t.dear()))
	}
	if d.prepaid < t.dear() || slices.ContainsFunc(spends, t.lastChance) {
		d.takes = signedCoins
	}
	return d
}

// latentDemand is for the claims that would follow a published commitment.
func (t *pass) latentDemand() *demand {
	var owed []*HTLC
	for i := range t.snap.HTLCs {
		if h := &t.snap.HTLCs[i]; !h.Offered && t.state.HTLCs[i].Preimage != nil && !t.isDust(h) && risk.WorthBatching(h.Amount, t.FeeRate) {
			owed = append(owed, h)
		}
	}
	if len(owed) == 0 || !t.Published() {
		return nil
	}
	slices.SortStableFunc(owed, func(a, b *HTLC) int { return cmp.Compare(b.Amount, a.Amount) })
	d := &demand{rate: t.dear(), prepaid: t.dear(), runs: plannedRuns + 1, takes: signedCoins, latent: true}
	next := part{tx: feebump.Tx{Weight: risk.BatchWeight}, change: bolt3.DustLimit(t.snap.Sweep)}
	for _, h := range owed {
		next.tx.Weight += risk.BatchedWeight
		next.value += h.Amount.Sat()
		next.limit = feebump.ClaimBudget(next.value)
		d.parts, d.prepaid = append(d.parts, next), min(d.prepaid, h.prepaidRate())
	}
	return d
}

// childDemand is for a commitment with an HTLC that no window protects. It counts the claims that follow as a part of its parent.
// It outbids nothing, since BIP 125 allows a replacement no new unconfirmed input.
func (t *pass) childDemand() *demand {
	var value ln.Sat
	runs := plannedRuns
	for h := range t.atStake {
		if h.lostByDelay() {
			value, runs = value+h.Amount.Sat(), min(runs, t.runsUntil(h.upstreamExpiry()-claimGap))
		}
	}
	q, published := t.ourChild()
	if value == 0 || !published {
		return nil
	}
	tx := q.tx(q.weight)
	tx.Parent.Fee, tx.Parent.Weight = tx.Parent.Fee+q.followsPrepaid.Fee(q.follows), tx.Parent.Weight+q.follows
	return &demand{
		parts: []part{{tx: tx, value: value, limit: value, change: bolt3.DustLimit(t.snap.Sweep)}},
		rate:  t.raise(q, q.weightWith(1)).Rate, prepaid: min(q.parent().Rate(), cmp.Or(q.followsPrepaid, t.dear())), runs: runs, takes: idleCoins,
	}
}

// ourChild quotes the child of our newest commitment, if that is out and no close is mined.
func (t *pass) ourChild() (q quote, published bool) {
	for i, f := range slices.Backward(t.snap.Fundings) {
		if t.state.Close.Kind == Unspent && t.Published() && !t.state.Behind && f.Sigs != nil && t.possible(i) {
			return t.quoteChild(t.draft(i, &t.snap.Ours)), true
		}
	}
	return q, false
}

// childIsHealthy reports whether a child is new, and will probably follow the dear market. Either it is near that
// already, or every server is heard and agrees, and both its budget and its coins reach it.
func (t *pass) childIsHealthy() bool {
	q, published := t.ourChild()
	if !published || t.blocksPassedOver() > wallet.StallBlocks {
		return false
	}
	last := t.state.Bids[q.id]
	tx := q.tx(last.Weight)
	if withMargin(tx.Reaches(last.Fee)) >= t.dear() {
		return true
	}
	return t.doubted() == 0 && !t.unheard() && tx.Needs(t.FeeRate) <= q.limit && t.sharedRate(q, t.held(q.id.Lease, bolt3.AnchorAmount)) >= t.FeeRate
}

// childIsStuck reports whether blocks have passed over a child that does not pay the dear market.
func (t *pass) childIsStuck() bool {
	q, published := t.ourChild()
	last := t.state.Bids[q.id]
	return published && !t.recalled && last.Fee > 0 && t.blocksPassedOver() >= wallet.StallBlocks && last.Fee < q.tx(last.Weight).Needs(t.dear())
}

// runsUntil counts the later runs whose transactions can still be mined by that block.
func (t *pass) runsUntil(block int32) int { return int(max(0, block-t.Height-1) / claimGap) }
