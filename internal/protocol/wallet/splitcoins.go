package wallet

import (
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

// A claim takes a whole coin for some blocks, however small its fee. So when closes with deadlines outnumber the
// coins, a node that keeps a reserve cuts large coins into a piece for each.
const (
	// A piece pays its claim's fee pieceMargin times, so that the fee can rise.
	pieceMargin        = 4
	leastPiece  ln.Sat = 10_000
	// With too little money for that, a piece for more claims comes first, down to scarceMargin.
	scarceMargin = 2
	// sparePieces are for the closes that come while the cut is ripening.
	sparePieces = 8
	maxPieces   = 1000
	// gatherWants lets the closes of one block share a cut.
	gatherWants = time.Second
	piecesOwner = "pieces for closes"
)

// wants are the pressing needs that were refused. They are not stored, since a close asks again after each block.
type wants struct {
	byChannel map[ln.ShortID]want
	// cutAt is when to look at them, if no block comes first. They were last looked at at the height cutFor.
	cutAt  time.Time
	cutFor int32
	// cut is the last transaction that made pieces, and sentAt its height.
	cut    chainhash.Hash
	sentAt int32
}

type want struct {
	amount  ln.Sat
	height  int32
	further bool
	// claims is how many of the close's claims lack a coin.
	claims int
	// budget is as in Need, so it is zero if the close can pay the market without. passedOver is as in Stall.
	budget     ln.Sat
	passedOver int32
}

// cost is the least coin that meets a need.
func (n Need) cost() ln.Sat { return n.Amount + n.FeeRate.Fee(bolt3.KeyInputWeight) }

func pieceFor(cost ln.Sat) ln.Sat { return max(leastPiece, pieceMargin*cost) }

// Cuttable reports whether a coin would make several pieces for needs like this one.
func (n Need) Cuttable(amount ln.Sat) bool { return amount >= 3*pieceFor(n.cost()) }

func (l *Lender) noteWant(n Need) {
	if !n.Pressing || l.wallet.AnchorReserve == 0 {
		return
	}
	if len(l.wants.byChannel) == 0 {
		l.wants.byChannel, l.wants.cutFor = map[ln.ShortID]want{}, l.wallet.state.Height
	}
	claims := 1 + n.Behind
	if old := l.wants.byChannel[n.Claimant]; old.height == l.wallet.state.Height {
		claims = max(claims, old.claims)
	}
	l.wants.byChannel[n.Claimant] = want{n.cost(), l.wallet.state.Height, n.Further, claims, n.Budget, n.PassedOver}
	if l.wants.cutAt.IsZero() {
		l.wants.cutAt = l.wallet.env.Now().Add(gatherWants)
	}
}

// CutForCloses makes coins for the closes that Lend has had to refuse. Call it after each block, before the coins
// that have ripened are lent whole, and at the time that it returns.
func (l *Lender) CutForCloses() (wake time.Time) {
	all := &l.wants
	if all.cutFor != l.wallet.state.Height {
		l.forgetStalls()
	}
	due := all.cutFor != l.wallet.state.Height || !all.cutAt.IsZero() && !l.wallet.env.Now().Before(all.cutAt)
	if len(all.byChannel) > 0 && !due {
		return all.cutAt
	}
	all.cutAt, all.cutFor = time.Time{}, l.wallet.state.Height
	l.pullChange() // also in a burst of blocks, which no want outlasts
	maps.DeleteFunc(all.byChannel, func(_ ln.ShortID, old want) bool {
		return chain.Depth(old.height, l.wallet.state.Height) > chain.FinalDepth
	})
	if len(all.byChannel) > 0 && l.wallet.state.Height >= l.wallet.source.Tip().Height {
		l.cutPieces()
	}
	return time.Time{}
}

// unmet returns the wants that no coin is sure to meet once it is ripe, smallest first. The coin that is kept for cutting
// meets none, and nor does change that may never be mined.
func (l *Lender) unmet(kept *coin) (costs []ln.Sat) {
	further := false
	for _, one := range l.wants.byChannel {
		costs, further = append(costs, slices.Repeat([]ln.Sat{one.amount}, one.claims)...), further || one.further
	}
	var amounts []ln.Sat
	for _, c := range l.coming(!further) {
		if c.OutPoint != kept.OutPoint {
			amounts = append(amounts, c.Amount)
		}
	}
	slices.Sort(amounts)
	slices.Sort(costs)
	return slices.DeleteFunc(costs, func(cost ln.Sat) bool {
		i, _ := slices.BinarySearch(amounts, cost)
		met := i < len(amounts)
		amounts = amounts[min(i+1, len(amounts)):]
		return met
	})
}

// coming returns the coins that are free, or will be once they are ripe.
func (l *Lender) coming(withReserve bool) (coins []Coin) {
	for _, c := range l.wallet.View().Coins {
		sure := c.Confirmations > 0 || c.OutPoint.Hash == l.wants.cut && l.wallet.state.Height < l.wants.sentAt+bumpAfter
		if sure && (c.ReservedBy == "" || c.ReservedBy == anchorOwner && withReserve) {
			coins = append(coins, Coin{OutPoint: c.OutPoint, Amount: c.Amount})
		}
	}
	return coins
}

func (l *Lender) cutPieces() {
	free := l.wallet.free(true)
	if len(free) == 0 {
		return
	}
	slices.SortStableFunc(free, func(a, b *coin) int { return byAmount(b, a) })
	costs := l.unmet(free[0])
	if len(costs) == 0 {
		return
	}
	costs = append(costs, slices.Repeat(costs[:1], sparePieces)...)

	// Every one of those closes waits for it, so it pays over the market.
	d := l.wallet.newDraft(l.wallet.source.FeeRate() * 3 / 2)
	d.weight += countWeight(maxPieces)
	var taken []*coin
	left := -d.rate.Fee(d.weight + changeWeight)
	costs = costs[:min(len(costs), maxPieces)]
	share := Sum(plain(free))/ln.Sat(len(costs)) - d.rate.Fee(changeWeight)
	for _, cost := range costs {
		piece := min(pieceFor(cost), max(scarceMargin*cost, share))
		price := piece + d.rate.Fee(changeWeight) + 1
		if left < price {
			// Cutting a coin that makes no more than one piece would only delay its close.
			if len(taken) == len(free) || len(taken) == maxCoins || free[len(taken)].Amount < 2*price {
				break
			}
			left += free[len(taken)].Amount - d.rate.Fee(bolt3.KeyInputWeight) - 1
			taken = free[:len(taken)+1]
		}
		if left -= price; left < 0 || d.pay(wire.NewTxOut(int64(piece), l.wallet.NewScript(true))) != nil {
			break
		}
	}
	pieces := len(d.tx.TxOut)
	if pieces == 0 {
		return
	}
	for _, c := range taken {
		l.wallet.hold(piecesOwner, c)
	}
	coins := plain(taken)
	fee := d.finish(piecesOwner, coins)
	l.wallet.Send(d.tx, coins, Bumping{})
	l.wallet.Release(piecesOwner)
	l.wants.cut, l.wants.sentAt = d.tx.TxHash(), l.wallet.state.Height
	l.wallet.Log.Info("cutting coins for the fees of closes", "txid", d.tx.TxHash(), "pieces", pieces, "fee_sat", fee)
}
