package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/feebump"
)

// Lender decides which closes get the wallet's coins. When there are too few, it cuts large ones (splitcoins.go) or
// recalls those of pinned closes (recall.go).
type Lender struct {
	wallet *Wallet
	wants  wants
	// stalls has the latest Stall of each close.
	stalls map[ln.ShortID]recallable
	// backed has the height at which a close was last chosen to pay for each splice.
	backed map[chainhash.Hash]int32
}

// Returned is a coin that a close has no more use for.
type Returned struct {
	Coin Coin `cbor:"1,keyasint"`
	// Rival is nil unless a claim that was given up could still spend it.
	Rival *Rival `cbor:"2,keyasint,omitempty"`
}

// Rival is a signed claim, known by its first input. Its Fee may be zero if that is forgotten.
type Rival struct {
	Spends wire.OutPoint `cbor:"1,keyasint"`
	Fee    ln.Sat        `cbor:"2,keyasint"`
	Weight ln.Weight     `cbor:"3,keyasint"`
	// Recalled says that another close waits for its coins, so that their refund must outbid it.
	Recalled bool `cbor:"4,keyasint,omitzero"`
}

// Outbid is the least fee with which a transaction of that weight replaces it.
func (r *Rival) Outbid(weight ln.Weight) ln.Sat {
	return feebump.Bid{Fee: r.Fee, Weight: r.Weight}.Outbid(weight)
}

// Loan is the wallet's answer to a close.
type Loan struct {
	// Coins is empty in a refusal.
	Coins []Coin
	// Contested has those that a Need which Outbids must win from another transaction.
	Contested []Returned
	// Recalls names the closes that must now be told to return the coins of their CPFP children.
	Recalls []ln.ShortID
}

var errLastCoins = op.Errorf(op.InsufficientFunds, "other closes need the wallet's last coins")

// lendsToOthers reports whether other closes have or want coins.
func (l *Lender) lendsToOthers(claimant ln.ShortID) bool {
	others := len(l.wallet.coinsWhere(func(c *coin) bool { return c.Claimant != 0 && c.Claimant != claimant })) + len(l.wants.byChannel)
	if _, own := l.wants.byChannel[claimant]; own {
		others--
	}
	return others > 0
}

// Lend is Reserve for the fee of a close. Closes that can wait leave coins for those that cannot.
func (l *Lender) Lend(owner string, n Need) (Loan, *op.Error) {
	var loan Loan
	if n.Overbids && l.lendsToOthers(n.Claimant) && Sum(l.coming(true)) < min(l.wallet.AnchorReserve/2+n.cost(), sparePieces*pieceFor(n.cost())) {
		return loan, errLastCoins
	}
	chosen, err := l.wallet.pickFrom(l.lendable(n), n)
	if err != nil && (n.Pressing || n.Outbids != nil) {
		chosen, err = l.wallet.pickFrom(append(l.lendable(n), l.outbiddable(n)...), n)
	}
	if err != nil && n.Least > 0 {
		chosen, err = l.pickMost(l.lendable(n), n)
	}
	if err != nil && n.Least > 0 && n.Outbids != nil {
		chosen, err = l.pickMost(l.outbiddable(n), n)
	}
	if err == nil && l.yields(n, chosen) {
		err = errLastCoins
	}
	if err != nil {
		l.noteWant(n)
		loan.Recalls = l.recall(n)
		return loan, err
	}
	l.forgetNeed(n.Claimant)
	for _, c := range chosen {
		c.Claimant = n.Claimant
		l.wallet.hold(owner, c)
		if r := l.wallet.Refunder.of(c.Coin); r != nil && r.Rival != nil && n.Outbids != nil {
			loan.Contested = append(loan.Contested, Returned{c.Coin, r.dearer(n.Outbids.Weight)})
		}
	}
	loan.Coins = plain(chosen)
	return loan, nil
}

// Confirm lends a coin that a close has taken unasked, unless something else has it.
func (l *Lender) Confirm(owner string, claimant ln.ShortID, at wire.OutPoint) bool {
	c := l.wallet.coins[at]
	if c == nil || !c.unspent() || c.Owner != owner && (c.Owner != "" || l.wallet.promised()[at] != nil) {
		return false
	}
	c.Claimant = claimant
	l.wallet.hold(owner, c)
	return true
}

// Pass records that a lent coin has gone to another close. It returns the height of the coin's spend, if any.
func (l *Lender) Pass(lent Coin, owner string, claimant ln.ShortID) (spentAt int32) {
	c := l.wallet.coins[lent.OutPoint]
	if c == nil {
		return 0
	}
	c.Claimant = claimant
	l.wallet.hold(owner, c)
	return c.SpentAt
}

// pickMost is for a need that cannot be met in full. Coins are short then, so it lends none to outbid the market.
func (l *Lender) pickMost(coins []*coin, n Need) ([]*coin, *op.Error) {
	if market := l.wallet.source.FeeRate(); market < n.FeeRate {
		n.Amount, n.FeeRate = n.Amount*ln.Sat(market)/ln.Sat(n.FeeRate), market
	}
	cost := n.FeeRate.Fee(bolt3.KeyInputWeight)
	coins = slices.DeleteFunc(coins, func(c *coin) bool { return c.Amount <= cost })
	_, most := choose(coins, n.Amount, cost, n.MaxCoins)
	n.Amount = max(n.Least, most)
	return l.wallet.pickFrom(coins, n)
}

// lendable returns the free coins that a need may have. Half of the reserve is for the first coin of a close with a
// deadline. Once many coins are out, or too few are left for a close's parts, the largest is kept too, since more can be cut from it.
func (l *Lender) lendable(n Need) []*coin {
	lent := l.wallet.coinsWhere(func(c *coin) bool { return c.Claimant != 0 })
	reserveLent := len(slices.DeleteFunc(slices.Clone(lent), func(c *coin) bool { return !l.wallet.fitsReserve(c.Amount) }))
	coins := l.wallet.unclaimed(n.Pressing && !n.Further || reserveLent < len(l.wallet.reserve(l.wallet.promised())))
	if l.wallet.AnchorReserve == 0 || len(coins) == 0 {
		return coins
	}
	largest := slices.MaxFunc(l.wallet.free(true), byAmount)
	many := len(lent) >= anchorCoins/2 && largest.Amount >= sparePieces*pieceFor(n.cost())
	claims := max(1+n.Behind, l.wants.byChannel[n.Claimant].claims) // The last of several needs has none behind it.
	if tooFew := n.Part && len(coins) < claims && n.Cuttable(largest.Amount); many || tooFew {
		return slices.DeleteFunc(coins, func(c *coin) bool { return c == largest })
	}
	return coins
}

func byAmount(a, b *coin) int { return cmp.Compare(a.Amount, b.Amount) }

// outbiddable returns the coins that wait for a refund, if a need's transaction would replace both that and its
// rival. A close gets over the loss of its coin to either.
func (l *Lender) outbiddable(n Need) (coins []*coin) {
	for _, r := range l.wallet.Refunder.all {
		if r.Rival != nil && n.replaces(r) {
			coins = append(coins, l.unlent(r)...)
		}
	}
	return coins
}

// replaces leaves a wide margin for a transaction that is not told what it must outbid.
func (n Need) replaces(r *refund) bool {
	if most := n.Outbids; most != nil {
		return r.dearer(most.Weight).Outbid(most.Weight) <= min(most.Fee, Sum(r.Coins)-bolt3.DustLimit(r.Change))
	}
	return !n.Recalls && !r.recalled() && n.Amount >= 2*max(r.Fee, r.Rival.Fee) && n.FeeRate.Fee(r.weight(len(r.Coins))) > r.Fee
}

// dearer returns the refund or its rival, whichever a transaction of that weight must pay more to replace.
func (r *refund) dearer(weight ln.Weight) *Rival {
	own := &Rival{Spends: r.Coins[0].OutPoint, Fee: r.Fee, Weight: r.weight(len(r.Coins))}
	if own.Outbid(weight) > r.Rival.Outbid(weight) {
		return own
	}
	return r.Rival
}

// unlent returns those of a refund's coins that a close could have.
func (l *Lender) unlent(r *refund) (coins []*coin) {
	for _, held := range r.Coins {
		if c := l.wallet.coins[held.OutPoint]; !l.wallet.Spent(held) && c.Owner == "" && c.ripe(l.wallet.state.Height) {
			coins = append(coins, c)
		}
	}
	return coins
}

// backingBlocks is how long one close has to get a splice mined, before another may try too.
const backingBlocks = 3

// Back reports whether the close that asks should pay what an unconfirmed splice lacks. A new leader lets one more do so.
func (l *Lender) Back(splice chainhash.Hash) bool {
	maps.DeleteFunc(l.backed, func(_ chainhash.Hash, since int32) bool { return l.wallet.state.Height >= since+backingBlocks })
	if _, taken := l.backed[splice]; taken {
		return false
	}
	if l.backed == nil {
		l.backed = map[chainhash.Hash]int32{}
	}
	l.backed[splice] = l.wallet.state.Height
	return true
}

// TakeBack ends some of owner's loans, and refunds the coins that have a rival. Height is as for ReleaseAt.
func (l *Lender) TakeBack(owner string, returned []Returned, height int32) {
	var rivals []Rival
	signed := map[Rival][]Coin{}
	for _, r := range returned {
		if c := l.wallet.coins[r.Coin.OutPoint]; c != nil && c.Owner == owner {
			l.wallet.release(c, height)
		}
		switch earlier := l.wallet.Refunder.of(r.Coin); {
		case r.Rival == nil:
		case earlier != nil:
			earlier.Rival = r.Rival
			l.wallet.Refunder.save(earlier)
		default:
			if signed[*r.Rival] == nil {
				rivals = append(rivals, *r.Rival)
			}
			signed[*r.Rival] = append(signed[*r.Rival], r.Coin)
		}
	}
	for _, rival := range rivals {
		l.wallet.Refunder.start(&refund{Coins: signed[rival], Rival: &rival}, 0)
	}
}
