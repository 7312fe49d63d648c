package wallet

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

// Peers can pin more closes than the wallet has coins. So when the coins run out, the wallet recalls those of a CPFP
// child that blocks have passed over, and replaces that child by a refund, whose output it can lend again. Another
// child could not replace it directly: BIP 125 allows a replacement no new unconfirmed input. See journal/recalling-coins.md.

const (
	// StallBlocks is how many blocks must pass over a child before its coins can be recalled.
	StallBlocks = 2
	// We cannot tell when a pin ends, so pinned closes take turns. Each recall costs a fee, so each turn is longer by turnFactor.
	turnFactor = 8
)

// Stall is a close's report of such a child. It is repeated after each block, so the wallet does not store it.
type Stall struct {
	Coins []Coin `cbor:"1,keyasint"`
	Fee   ln.Sat `cbor:"2,keyasint"`
	// PassedOver is how many blocks have left the commitment out while it had a child, this one or an earlier one.
	PassedOver int32 `cbor:"3,keyasint"`
}

// recallable is some coins that the wallet can free by outbidding the transaction that spends them.
type recallable struct {
	Stall
	// Either a close holds them, or they wait for a refund that cannot outbid its rival yet.
	holder     ln.ShortID
	reportedAt int32
	refund     *refund
}

// recallFor is a need that waits for recalled coins, and the height at which it was last refused.
type recallFor struct {
	Need   Need  `cbor:"1,keyasint"`
	Height int32 `cbor:"2,keyasint"`
}

// outranks reports whether a close comes before another, by the blocks that have passed over each.
func outranks(passedOver, other int32) bool { return other >= turnFactor*passedOver+StallBlocks }

// NoteStall takes a close's report.
func (l *Lender) NoteStall(holder ln.ShortID, s Stall) {
	if l.stalls == nil {
		l.stalls = map[ln.ShortID]recallable{}
	}
	l.stalls[holder] = recallable{Stall: s, holder: holder, reportedAt: l.wallet.state.Height}
}

// resume takes over the needs that an earlier leader has stored.
func (l *Lender) resume() {
	l.forgetStalls()
	for _, r := range l.wallet.state.Recalls {
		l.noteWant(r.Need)
	}
}

// forgetStalls drops the reports and the needs that were not repeated.
func (l *Lender) forgetStalls() {
	maps.DeleteFunc(l.stalls, func(_ ln.ShortID, c recallable) bool { return c.reportedAt+StallBlocks < l.wallet.state.Height })
	maps.DeleteFunc(l.wallet.state.Recalls, func(_ ln.ShortID, r recallFor) bool { return r.Height+StallBlocks < l.wallet.state.Height })
}

// recall starts to free coins for a need that has been refused. It returns the closes that must give theirs back.
func (l *Lender) recall(n Need) (holders []ln.ShortID) {
	if !n.Pressing || n.Budget == 0 || l.wallet.AnchorReserve == 0 && !n.Recalls {
		return nil
	}
	l.awaitRecall(n)
	lacking := min(n.cost(), l.shortfall(l.supply(n), func(other want) bool { return !outranks(n.PassedOver, other.passedOver) }))
	if n.Recalls { // No wants are noted without a reserve.
		lacking = n.cost() - Sum(l.supply(n))
	}
	for _, c := range n.cheapest(l.recallables(), lacking) {
		if c.refund == nil {
			holders = append(holders, c.holder)
			delete(l.stalls, c.holder)
			continue
		}
		c.refund.Rival.Recalled = true
		l.wallet.Refunder.renew(c.refund, c.refund.outbid())
		l.wallet.Refunder.save(c.refund)
	}
	return holders
}

// awaitRecall stores a need while there are pinned closes that could take the coins which are freed for it.
func (l *Lender) awaitRecall(n Need) {
	_, known := l.wallet.state.Recalls[n.Claimant]
	if !known && (len(l.wallet.state.Recalls) >= anchorCoins || len(l.stalls) == 0 && !slices.ContainsFunc(l.wallet.Refunder.all, (*refund).recalled)) {
		return
	}
	if l.wallet.state.Recalls == nil {
		l.wallet.state.Recalls = map[ln.ShortID]recallFor{}
	}
	l.wallet.state.Recalls[n.Claimant] = recallFor{n, l.wallet.state.Height}
	l.wallet.saveState()
}

// forgetNeed is for a close that has got its coins.
func (l *Lender) forgetNeed(claimant ln.ShortID) {
	delete(l.wants.byChannel, claimant)
	if _, stored := l.wallet.state.Recalls[claimant]; stored {
		delete(l.wallet.state.Recalls, claimant)
		l.wallet.saveState()
	}
}

// yields reports whether a close that blocks have passed over must leave the chosen ones to closes that outrank it.
func (l *Lender) yields(n Need, chosen []*coin) bool {
	if n.PassedOver == 0 {
		return false
	}
	supply := l.supply(n)
	all := Sum(supply)
	supply = slices.DeleteFunc(supply, func(c Coin) bool { return slices.Contains(chosen, l.wallet.coins[c.OutPoint]) })
	return l.shortfall(supply, func(other want) bool { return outranks(other.passedOver, n.PassedOver) && other.amount <= all }) > 0
}

// supply returns the coins that the wallet will have for closes within a few blocks, if they are worth spending.
func (l *Lender) supply(n Need) []Coin {
	coins := l.coming(true)
	for _, r := range l.wallet.Refunder.all {
		if r.recalled() && !l.wallet.Spent(r.Coins[0]) {
			coins = append(coins, Coin{Amount: Sum(r.Coins) - r.outbid()})
		}
	}
	return slices.DeleteFunc(coins, func(c Coin) bool { return c.Amount <= 2*n.FeeRate.Fee(bolt3.KeyInputWeight) })
}

// shortfall is what those coins lack for the matching closes that cannot pay the market. Each needs a coin of its own,
// unless there is enough to cut pieces from.
func (l *Lender) shortfall(supply []Coin, match func(want) bool) ln.Sat {
	var wanted, largest ln.Sat
	claims := 0
	for _, one := range l.wants.byChannel {
		if one.budget > 0 && match(one) {
			wanted, largest, claims = wanted+one.amount*ln.Sat(one.claims), max(largest, one.amount), claims+one.claims
		}
	}
	for _, c := range supply {
		claims -= max(1, int(c.Amount/pieceFor(largest)))
	}
	if claims > 0 {
		return wanted
	}
	return max(0, wanted-Sum(supply))
}

func (l *Lender) recallables() (all []recallable) {
	for _, r := range l.wallet.Refunder.all {
		if r.Rival != nil && !r.recalled() && len(l.unlent(r)) == len(r.Coins) {
			all = append(all, recallable{Stall: Stall{r.Coins, r.Rival.Fee, math.MaxInt32}, refund: r})
		}
	}
	for _, holder := range slices.Sorted(maps.Keys(l.stalls)) {
		gone := func(c Coin) bool { return l.wallet.Spent(c) || l.wallet.coins[c.OutPoint].Claimant != holder }
		if c := l.stalls[holder]; !slices.ContainsFunc(c.Coins, gone) {
			all = append(all, c)
		}
	}
	return all
}

// cheapest returns the candidates that free an amount for the lowest fees, or nil if the need's budget cannot.
func (n Need) cheapest(candidates []recallable, amount ln.Sat) (chosen []recallable) {
	slices.SortStableFunc(candidates, func(a, b recallable) int { return cmp.Compare(a.Fee, b.Fee) })
	budget := n.Budget
	for _, c := range candidates {
		freed := Sum(c.Coins) - c.Fee - n.FeeRate.Fee(bolt3.KeyInputWeight)
		if amount > 0 && freed > c.Fee/4 && c.Fee <= budget && outranks(n.PassedOver, c.PassedOver) {
			chosen, amount, budget = append(chosen, c), amount-freed, budget-c.Fee
		}
	}
	if amount > 0 {
		return nil
	}
	return chosen
}
