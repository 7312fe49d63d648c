package wallet

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Earmark keeps an amount for owner, who will Reserve it later, or with zero ends that. It ties up no
// coin: other spends may take any, as long as their change leaves enough.
func (w *Wallet) Earmark(owner string, amount ln.Sat) {
	if amount == 0 {
		delete(w.state.Earmarks, owner)
	} else if w.state.Earmarks == nil {
		w.state.Earmarks = map[string]ln.Sat{owner: amount}
	} else {
		w.state.Earmarks[owner] = amount
	}
	w.saveState()
}

// prospects returns the coins that are free or may become so, and how much of them is earmarked for
// others than owner.
func (w *Wallet) prospects(owner string) (coins []*coin, earmarked ln.Sat) {
	listed := map[wire.OutPoint]bool{}
	for _, row := range w.View().Coins {
		listed[row.OutPoint] = true
		if row.ReservedBy == anchorOwner {
			continue
		}
		c := w.coins[row.OutPoint]
		if c == nil {
			c = &coin{Coin: Coin{OutPoint: row.OutPoint, Amount: row.Amount}}
		}
		coins = append(coins, c)
	}
	// An owner whose coins have left has had its money.
	served := map[string]bool{owner: true}
	for _, c := range w.coins {
		served[c.Owner] = served[c.Owner] || !listed[c.OutPoint]
	}
	for other, amount := range w.state.Earmarks {
		if !served[other] {
			earmarked += amount
		}
	}
	return coins, earmarked
}

// Foresee returns the coins that Reserve would give owner now or, failing that, once those that are
// shallow, unconfirmed or reserved have become free. It sets none aside.
func (w *Wallet) Foresee(owner string, n Need) ([]Coin, *op.Error) {
	chosen, err := w.pick(n)
	if err == nil && len(w.state.Earmarks) == 0 {
		return plain(chosen), nil
	}
	coins, earmarked := w.prospects(owner)
	total := Sum(plain(coins))
	if err != nil {
		if chosen, err = w.pickFrom(coins, n); err != nil {
			return nil, err
		}
	}
	if spare := total - earmarked; spare < n.Amount+n.FeeRate.Fee(bolt3.KeyInputWeight*ln.Weight(len(chosen))) && earmarked > 0 {
		return nil, op.Errorf(op.InsufficientFunds, "need %d sat, and the wallet has %d sat besides the %d sat kept for queued splices",
			n.Amount, max(0, spare), earmarked)
	}
	return plain(chosen), nil
}
