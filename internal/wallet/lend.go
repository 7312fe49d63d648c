package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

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

// Loan is the wallet's answer to a close.
type Loan struct {
	// Coins is empty in a refusal.
	Coins []Coin
	// Recalls names the closes that must now be told to return the coins of their CPFP children.
	Recalls []ln.ShortID
}

var errLastCoins = op.Errorf(op.InsufficientFunds, "other closes need the wallet's last coins")

// lendsToOthers reports whether other closes have or want coins.
func (w *Wallet) lendsToOthers(claimant ln.ShortID) bool {
	others := len(w.coinsWhere(func(c *coin) bool { return c.Claimant != 0 && c.Claimant != claimant })) + len(w.wants.byChannel)
	if _, own := w.wants.byChannel[claimant]; own {
		others--
	}
	return others > 0
}

// Lend is Reserve for the fee of a close. Closes that can wait leave coins for those that cannot.
func (w *Wallet) Lend(owner string, n Need) (Loan, *op.Error) {
	var loan Loan
	if n.Overbids && w.lendsToOthers(n.Claimant) && Sum(w.coming(true)) < min(w.AnchorReserve/2+n.cost(), sparePieces*pieceFor(n.cost())) {
		return loan, errLastCoins
	}
	chosen, err := w.pickFrom(w.lendable(n), n)
	if err != nil && n.Pressing {
		chosen, err = w.pickFrom(append(w.lendable(n), w.outbiddable(n)...), n)
	}
	if err != nil && n.Least > 0 {
		chosen, err = w.pickMost(w.lendable(n), n)
	}
	if err == nil && w.yields(n, chosen) {
		err = errLastCoins
	}
	if err != nil {
		w.noteWant(n)
		loan.Recalls = w.recall(n)
		return loan, err
	}
	w.forgetNeed(n.Claimant)
	for _, c := range chosen {
		c.Claimant = n.Claimant
		w.hold(owner, c)
	}
	loan.Coins = plain(chosen)
	return loan, nil
}

// pickMost is for a need that cannot be met in full. The smaller transaction will pay no more than the market's rate.
func (w *Wallet) pickMost(coins []*coin, n Need) ([]*coin, *op.Error) {
	n.FeeRate = min(n.FeeRate, w.source.FeeRate())
	cost := n.FeeRate.Fee(bolt3.KeyInputWeight)
	coins = slices.DeleteFunc(coins, func(c *coin) bool { return c.Amount <= cost })
	_, most := choose(coins, n.Amount, cost, n.MaxCoins)
	n.Amount = max(n.Least, most)
	return w.pickFrom(coins, n)
}

// lendable returns the free coins that a need may have. Half of the reserve is for the first coin of a close with a
// deadline. Once many coins are out the largest is kept too, since more can be cut from it.
func (w *Wallet) lendable(n Need) []*coin {
	lent := w.coinsWhere(func(c *coin) bool { return c.Claimant != 0 })
	reserveLent := len(slices.DeleteFunc(slices.Clone(lent), func(c *coin) bool { return !w.fitsReserve(c.Amount) }))
	coins := w.free(n.Pressing && !n.Further || reserveLent < len(w.reserve(w.promised())))
	if w.AnchorReserve == 0 || len(lent) < anchorCoins/2 || len(coins) == 0 {
		return coins
	}
	largest := slices.MaxFunc(w.free(true), byAmount)
	return slices.DeleteFunc(coins, func(c *coin) bool { return c == largest && c.Amount >= sparePieces*pieceFor(n.cost()) })
}

func byAmount(a, b *coin) int { return cmp.Compare(a.Amount, b.Amount) }

// outbiddable returns the coins that wait for a refund, if a need's transaction would replace both that and its
// rival. A close gets over the loss of its coin to either.
func (w *Wallet) outbiddable(n Need) (coins []*coin) {
	for _, r := range w.refunds {
		if r.Rival == nil || r.recalled() || n.Amount < 2*max(r.Fee, r.Rival.Fee) || n.FeeRate.Fee(r.weight(len(r.Coins))) <= r.Fee {
			continue
		}
		coins = append(coins, w.unlent(r)...)
	}
	return coins
}

// unlent returns those of a refund's coins that a close could have.
func (w *Wallet) unlent(r *refund) (coins []*coin) {
	for _, held := range r.Coins {
		if c := w.coins[held.OutPoint]; !w.Spent(held) && c.Owner == "" && c.ripe(w.state.Height) {
			coins = append(coins, c)
		}
	}
	return coins
}

// backingBlocks is how long one close has to get a splice mined, before another may try too.
const backingBlocks = 3

// Back reports whether the close that asks should pay what an unconfirmed splice lacks. A new leader lets one more do so.
func (w *Wallet) Back(splice chainhash.Hash) bool {
	maps.DeleteFunc(w.backed, func(_ chainhash.Hash, since int32) bool { return w.state.Height >= since+backingBlocks })
	if _, taken := w.backed[splice]; taken {
		return false
	}
	if w.backed == nil {
		w.backed = map[chainhash.Hash]int32{}
	}
	w.backed[splice] = w.state.Height
	return true
}

// TakeBack ends some of owner's loans, and refunds the coins that have a rival. Height is as for ReleaseAt.
func (w *Wallet) TakeBack(owner string, returned []Returned, height int32) {
	var rivals []Rival
	signed := map[Rival][]Coin{}
	for _, r := range returned {
		if c := w.coins[r.Coin.OutPoint]; c != nil && c.Owner == owner {
			w.release(c, height)
		}
		switch earlier := w.refundOf(r.Coin); {
		case r.Rival == nil:
		case earlier != nil:
			earlier.Rival = r.Rival
			w.saveRefund(earlier)
		default:
			if signed[*r.Rival] == nil {
				rivals = append(rivals, *r.Rival)
			}
			signed[*r.Rival] = append(signed[*r.Rival], r.Coin)
		}
	}
	for _, rival := range rivals {
		w.startRefund(&refund{Coins: signed[rival], Rival: &rival}, 0)
	}
}
