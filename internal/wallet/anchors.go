package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/ln"
)

// anchorCoins is how many coins the reserve for closes is kept in. Each close that needs a fee
// holds one until its change is final.
const anchorCoins = 8

// anchorOwner is how View names the reserve.
const anchorOwner = "anchor reserve"

// AnchorCoin is the size of a new coin of the reserve.
func (w *Wallet) AnchorCoin() ln.Sat { return w.AnchorReserve / anchorCoins }

// fitsReserve allows for a coin that has paid some fees and come back.
func (w *Wallet) fitsReserve(amount ln.Sat) bool {
	return amount <= w.AnchorCoin() && 2*amount > w.AnchorCoin()
}

// reserve returns the coins that only a close may have: the largest free ones of about the right size.
// It is worked out and not stored, so a change of AnchorReserve takes effect at once.
func (w *Wallet) reserve(promised map[wire.OutPoint]*published) map[wire.OutPoint]bool {
	kept := map[wire.OutPoint]bool{}
	fit := w.coinsWhere(func(c *coin) bool {
		return w.fitsReserve(c.Amount) && c.unspent() && c.Owner == "" && promised[c.OutPoint] == nil
	})
	slices.SortStableFunc(fit, func(a, b *coin) int { return byAmount(b, a) })
	for _, c := range fit[:min(len(fit), anchorCoins)] {
		kept[c.OutPoint] = true
	}
	return kept
}

// AnchorsToAdd returns how many outputs of AnchorCoin a transaction should add to fill the reserve.
// They take at most a quarter of what is at hand. A transaction of its own would cost a fee, and tie
// up what may be the wallet's only coin.
func (w *Wallet) AnchorsToAdd(atHand ln.Sat) int {
	if w.AnchorCoin() == 0 {
		return 0
	}
	missing := anchorCoins
	for _, c := range w.View().Coins {
		if w.fitsReserve(c.Amount) && (c.ReservedBy == "" || c.ReservedBy == anchorOwner) {
			missing--
		}
	}
	return max(0, min(missing, int(atHand/4/w.AnchorCoin())))
}
