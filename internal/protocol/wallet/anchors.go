package wallet

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// The reserve for closes is an amount. As much of it as can be is kept in coins of its own, which only a close may have.
// Foresee makes every other spend leave the rest, unless that spend is of money that is owed to a customer.

// anchorCoins is how many new coins make up the reserve. Each close that needs a fee holds one until its change is final.
const anchorCoins = 8

// anchorOwner is how View names the reserve.
const anchorOwner = "anchor reserve"

// AnchorCoin is the size of a new coin of the reserve.
func (w *Wallet) AnchorCoin() ln.Sat { return w.AnchorReserve / anchorCoins }

// FirstChange is the path of the address that a close pays when the control group has given it none.
var FirstChange = Path{Change: true}

// FitsReserve reports whether an amount can be a coin of a reserve whose new coins have that size. It allows for one that has paid some fees and come back.
func FitsReserve(amount, size ln.Sat) bool { return amount <= size && 2*amount > size }

func (w *Wallet) fitsReserve(amount ln.Sat) bool { return FitsReserve(amount, w.AnchorCoin()) }

// fillReserve chooses among coins that may be the reserve's, as long as it has room: the ripe ones first, then the mined, and the largest of each.
func (w *Wallet) fillReserve(coins []*coin) (kept map[wire.OutPoint]bool) {
	readiness := func(c *coin) int {
		switch {
		case c.Height == 0:
			return 0
		case !c.ripe(w.state.Height):
			return 1
		case c.Path == FirstChange: // A shard may be reusing it, so no funding must spend it.
			return 3
		}
		return 2
	}
	slices.SortStableFunc(coins, func(a, b *coin) int { return cmp.Or(cmp.Compare(readiness(b), readiness(a)), byAmount(b, a)) })
	kept = map[wire.OutPoint]bool{}
	room := w.AnchorReserve
	for _, c := range coins {
		if w.fitsReserve(c.Amount) && c.Amount <= room {
			kept[c.OutPoint], room = true, room-c.Amount
		}
	}
	return kept
}

// mayReserve returns the mined coins of the reserve's size on which nothing else has a claim.
func (w *Wallet) mayReserve(promised map[wire.OutPoint]*published) []*coin {
	return w.coinsWhere(func(c *coin) bool {
		return w.fitsReserve(c.Amount) && c.unspent() && c.Owner == "" && promised[c.OutPoint] == nil
	})
}

// reserve returns the coins that only a close may have. It is worked out and not stored, so a change of AnchorReserve takes effect at once.
func (w *Wallet) reserve(promised map[wire.OutPoint]*published) map[wire.OutPoint]bool {
	return w.fillReserve(w.mayReserve(promised))
}

// ReserveCoins returns those of the reserve that a close could have now.
func (w *Wallet) ReserveCoins() []Coin {
	reserve := w.reserve(w.promised())
	return plain(w.coinsWhere(func(c *coin) bool { return reserve[c.OutPoint] && c.ripe(w.state.Height) }))
}

// forReserve returns the change that the reserve has, or lacks and will have once it is mined.
func (w *Wallet) forReserve(change []*coin) map[wire.OutPoint]bool {
	unmined := slices.DeleteFunc(slices.Clone(change), func(c *coin) bool { return c.Height != 0 })
	return w.fillReserve(append(w.mayReserve(w.promised()), unmined...))
}

// uncut is the part of the reserve that has no coins of its own, nor will have when the wallet's transactions confirm.
func (w *Wallet) uncut() ln.Sat {
	left := w.AnchorReserve
	for _, c := range w.View().Coins {
		if c.ReservedBy == anchorOwner || c.ReservedBy == "" && c.Confirmations == 0 && w.fitsReserve(c.Amount) {
			left -= c.Amount
		}
	}
	return max(0, left)
}

// AnchorsToAdd returns how many outputs of AnchorCoin a transaction should add to fill the reserve.
// They take at most a quarter of what is at hand and kept for nobody, so that a small wallet still has a coin for the fee of a settlement.
func (w *Wallet) AnchorsToAdd(atHand ln.Sat) int {
	if w.AnchorCoin() == 0 {
		return 0
	}
	uncut := w.uncut()
	if uncut < w.AnchorCoin() {
		return 0
	}
	_, earmarked := w.prospects("")
	atHand -= earmarked + w.promisedBesides("")
	return int(max(0, min(uncut, atHand/4)/w.AnchorCoin()))
}

// reserveStep divides the coin for what the channels need beyond the setting, so that a restored wallet can tell that from change.
const reserveStep ln.Sat = 10_000

// cutsForReserve returns the coins that would make the reserve whole.
func (w *Wallet) cutsForReserve() (amounts []ln.Sat) {
	for left := w.uncut(); left >= changeDust; left -= w.AnchorCoin() {
		amounts = append(amounts, min(left, w.AnchorCoin()))
	}
	if more := w.forCloses() - w.AnchorReserve; more >= changeDust {
		amounts = append(amounts, (more+reserveStep-1)/reserveStep*reserveStep)
	}
	return amounts
}

// owedToReserve is what a need must leave of the prospects, so that the reserve stays whole.
func (w *Wallet) owedToReserve(n Need) ln.Sat {
	if w.AnchorReserve == 0 || n.ForClose || n.Owed {
		return 0
	}
	return w.forCloses() - w.View().AnchorReserve
}

func (w *Wallet) errReserve(need, spare ln.Sat) *op.Error {
	return op.Errorf(op.InsufficientFunds, "need %d sat, and the wallet can spare %d sat; %d sat are kept for force-closes, which is wallet.anchor_reserve_sat or what the channels need",
		need, max(0, spare), w.forCloses())
}
