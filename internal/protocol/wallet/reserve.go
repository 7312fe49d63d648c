package wallet

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// maxCoins is the most inputs whose count takes one byte, and the most that BOLT 2 lets a side add.
const maxCoins = 252

// Need says what coins must be worth.
type Need struct {
	Amount ln.Sat `cbor:"1,keyasint"`
	// FeeRate is what the coins must pay for their own weight, on top of Amount.
	FeeRate ln.FeeRate `cbor:"2,keyasint"`
	// MaxCoins is 252 if zero.
	MaxCoins int `cbor:"3,keyasint"`
	// WithPrevTx leaves out coins whose transaction is too large for a tx_add_input message.
	WithPrevTx bool `cbor:"4,keyasint"`
	// ForClose allows the coins of the anchor reserve.
	ForClose bool `cbor:"5,keyasint"`
	// Pressing says that a close's deadline is near, and Further that the close has a coin for another claim, or
	// can pay the market for this one already.
	Pressing bool `cbor:"6,keyasint,omitzero"`
	Further  bool `cbor:"7,keyasint,omitzero"`
	// Behind is how many more claims of that close wait for coins.
	Behind int `cbor:"8,keyasint,omitzero"`
	// Claimant names the channel that SpentUnderClaims is to report, if any.
	Claimant ln.ShortID `cbor:"9,keyasint,omitzero"`
	// Budget is the most that it is worth paying to recall other closes' coins. It is zero for a transaction
	// that can pay the market already. PassedOver is as in Stall.
	Budget     ln.Sat `cbor:"10,keyasint,omitzero"`
	PassedOver int32  `cbor:"11,keyasint,omitzero"`
	// Overbids says that the coins would only raise a CPFP child far over the market's rate.
	Overbids bool `cbor:"12,keyasint,omitzero"`
	// Least, if set, is a smaller amount that would pay the market's rate, if only for some claims. If the wallet cannot lend Amount, it
	// lends as much as it can, provided that is no less.
	Least ln.Sat `cbor:"13,keyasint,omitzero"`
	// SwapIn allows only deposits to swap-in addresses.
	SwapIn bool `cbor:"14,keyasint,omitzero"`
	// Outbids, if set, is the dearest transaction that the close would make to replace one that spends its coins.
	Outbids *Rival `cbor:"15,keyasint,omitzero"`
	// Recalls says that a close with no reserve can neither wait nor outbid, so that a refund must do that for it.
	Recalls bool `cbor:"16,keyasint,omitzero"`
	// Part says that it is for timeouts of a close that has split them. Each part needs a coin, and can wait for a cut.
	Part bool `cbor:"17,keyasint,omitzero"`
	// Owed says that the money is a customer's, which comes before the part of the anchor reserve that has no coins of its own.
	Owed bool `cbor:"-"`
}

// Reserve sets final coins aside for owner, which must not be empty, until Release. It adds to what
// the owner holds, and returns the new coins: at least one, and as few as can meet the need.
func (w *Wallet) Reserve(owner string, n Need) ([]Coin, *op.Error) {
	if owner == "" {
		panic("wallet: a reservation needs an owner")
	}
	chosen, err := w.pick(n)
	if err != nil {
		w.waiting[owner] = n
		return nil, err
	}
	delete(w.waiting, owner)
	for _, c := range chosen {
		w.hold(owner, c)
	}
	return plain(chosen), nil
}

func (w *Wallet) pick(n Need) ([]*coin, *op.Error) { return w.pickFrom(w.free(n.ForClose), n) }

// free returns the final coins that nothing has a claim on. Only a close may have the reserve, or a splice-out that is not locked.
func (w *Wallet) free(forClose bool) []*coin {
	return slices.DeleteFunc(w.unclaimed(forClose), func(c *coin) bool { return !forClose && w.awaitsLock(c) })
}

func (w *Wallet) unclaimed(withReserve bool) []*coin {
	promised := w.promised()
	reserve := w.reserve(promised)
	return w.coinsWhere(func(c *coin) bool {
		return c.unspent() && c.ripe(w.state.Height) && c.Owner == "" && promised[c.OutPoint] == nil && (withReserve || !reserve[c.OutPoint])
	})
}

// pickFrom chooses among coins that count as free. Deposits that are to join a channel serve another purpose only if the rest cannot.
func (w *Wallet) pickFrom(coins []*coin, n Need) ([]*coin, *op.Error) {
	if !n.SwapIn && slices.ContainsFunc(coins, w.isSwapIn) {
		if chosen, err := w.pickFrom(slices.DeleteFunc(slices.Clone(coins), w.isSwapIn), n); err == nil {
			return chosen, nil
		}
	}
	if n.MaxCoins <= 0 {
		n.MaxCoins = maxCoins
	}
	cost := n.FeeRate.Fee(bolt3.KeyInputWeight)
	tooBig := func(c *coin) bool { return n.WithPrevTx && c.BigParent }
	var leftOut ln.Sat
	for _, c := range coins {
		if tooBig(c) {
			leftOut += c.Amount
		}
	}
	coins = slices.DeleteFunc(coins, func(c *coin) bool { return c.Amount <= cost || tooBig(c) || n.SwapIn && !w.isSwapIn(c) })
	chosen, worth := choose(coins, n.Amount, cost, n.MaxCoins)
	if chosen != nil {
		return chosen, nil
	}
	err := op.Errorf(op.InsufficientFunds,
		"need %d sat, and the wallet's %d largest spendable coins give %d sat after their own fees",
		n.Amount, min(len(coins), n.MaxCoins), worth)
	if leftOut > 0 {
		err.Message = fmt.Sprintf("coins of %d sat come from transactions that are too large for a standard splice, so use a settlement or first "+
			"withdraw them to this wallet; it needs %d sat, and the other coins give %d", leftOut, n.Amount, worth)
	}
	if !n.ForClose && len(coins) <= n.MaxCoins && len(w.reserve(w.promised())) > 0 {
		err.Message += "; more is kept for force-closes, by the setting wallet.anchor_reserve_sat"
	}
	return nil, err
}

// choose takes the largest coins until one more can finish the sum, and then the smallest that does.
// So it uses the fewest inputs, and locks up little beyond the amount. Each coin counts for its
// amount less cost. On failure it returns nil and the most that could be had.
func choose(free []*coin, amount, cost ln.Sat, limit int) (chosen []*coin, worth ln.Sat) {
	slices.SortStableFunc(free, byAmount)
	for len(free) > 0 && len(chosen) < limit {
		i, _ := slices.BinarySearchFunc(free, amount-worth+cost, func(c *coin, rest ln.Sat) int { return cmp.Compare(c.Amount, rest) })
		if i < len(free) {
			return append(chosen, free[i]), worth + free[i].Amount - cost
		}
		largest := free[len(free)-1]
		chosen, worth, free = append(chosen, largest), worth+largest.Amount-cost, free[:len(free)-1]
	}
	return nil, worth
}

// MinedAt is the height of the block that made one of the wallet's coins.
func (w *Wallet) MinedAt(c Coin) int32 { return w.coins[c.OutPoint].Height }

// Spent reports whether the blocks so far have taken a coin from the wallet.
func (w *Wallet) Spent(c Coin) bool {
	record := w.coins[c.OutPoint]
	return record == nil || !record.unspent()
}

// Held returns the unspent coins that owner has reserved.
func (w *Wallet) Held(owner string) []Coin {
	return plain(w.coinsWhere(func(c *coin) bool { return c.Owner == owner && c.Owner != "" && c.unspent() }))
}

// SpentUnderClaims visits the coins that are held for a channel's claims, and that the last block has spent.
func (w *Wallet) SpentUnderClaims(visit func(channel ln.ShortID, coin wire.OutPoint)) {
	for _, c := range w.coinsWhere(func(c *coin) bool { return c.Claimant != 0 && c.SpentAt == w.state.Height }) {
		visit(c.Claimant, c.OutPoint)
	}
}

// Release ends all of owner's reservations. A coin that a block or a published transaction spends
// stays out of reach.
func (w *Wallet) Release(owner string) { w.ReleaseAt(owner, 0) }

// ReleaseAt is Release for an owner that follows the chain by itself, and has got to height. It may have
// seen a final spend that the wallet has not, so the coins rest until the wallet has read that far.
func (w *Wallet) ReleaseAt(owner string, height int32) {
	w.releaseChange(owner)
	for _, c := range w.coinsWhere(func(c *coin) bool { return c.Owner == owner && c.Owner != "" }) {
		w.release(c, height)
	}
}

func (w *Wallet) release(c *coin, height int32) {
	c.Owner, c.Claimant, c.RestsUntil = "", 0, max(c.RestsUntil, height-chain.FinalDepth+1)
	w.saveCoin(c)
}

func plain(coins []*coin) []Coin {
	out := make([]Coin, len(coins))
	for i, c := range coins {
		out[i] = c.Coin
	}
	return out
}
