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

// BumpMoney is what a swap-in, or a channel that takes everything, leaves in the wallet. It pays for the CPFP of
// a commitment at about 40 sat/vB.
const BumpMoney ln.Sat = 20_000

// indexSet is a set of address indexes, with a bit for each.
type indexSet []byte

func (s indexSet) has(index uint32) bool {
	return int(index/8) < len(s) && s[index/8]>>(index%8)&1 == 1
}

func (s indexSet) with(index uint32) indexSet {
	s = append(s, make(indexSet, max(0, int(index/8)+1-len(s)))...)
	s[index/8] |= 1 << (index % 8)
	return s
}

func (w *Wallet) isSwapIn(c *coin) bool { return !c.Path.Change && w.state.SwapIns.has(c.Path.Index) }

// Sweep is the most that some coins can give to a channel.
type Sweep struct {
	Coins []Coin `cbor:"1,keyasint"`
	// Total is for the channel and the fee together. The rest of the coins is to stay in the wallet.
	Total ln.Sat `cbor:"2,keyasint"`
	// Bulky has those of the coins that only a settlement can spend.
	Bulky []wire.OutPoint `cbor:"3,keyasint,omitzero"`
}

// sweep takes the largest free coins that a need allows and that are worth their fee, and leaves at least keep in the wallet.
func (w *Wallet) sweep(n Need, keep ln.Sat) Sweep {
	coins := slices.DeleteFunc(w.free(false), func(c *coin) bool {
		return c.Amount <= n.FeeRate.Fee(bolt3.KeyInputWeight) || n.WithPrevTx && c.BigParent || n.SwapIn && !w.isSwapIn(c)
	})
	slices.SortStableFunc(coins, func(a, b *coin) int { return byAmount(b, a) })
	coins = coins[:min(len(coins), cmp.Or(n.MaxCoins, maxCoins))]
	taken := Sum(plain(coins))
	s := Sweep{Coins: plain(coins), Total: min(taken, Sum(plain(w.free(true)))-keep)}
	for _, c := range coins {
		if c.BigParent {
			s.Bulky = append(s.Bulky, c.OutPoint)
		}
	}
	return s
}

// Everything returns what the free coins can give, besides the anchor reserve and a sum that is to be their change.
func (w *Wallet) Everything(n Need, change ln.Sat) (Sweep, *op.Error) {
	s := w.sweep(n, w.forCloses())
	s.Total -= change
	return s, w.checkSweep()
}

// DeclineSwapIn keeps the final deposits in the wallet until there is another.
func (w *Wallet) DeclineSwapIn() {
	w.state.DeclinedThrough = w.state.Height - chain.FinalDepth + 1
	w.saveState()
}

// SwapIn returns the final deposits to swap-in addresses that may go into a channel now, and the newest such
// deposit, by which a repeat is known. There are none while any splice-in is queued.
func (w *Wallet) SwapIn() (s Sweep, newest wire.OutPoint) {
	if len(w.state.SwapIns) == 0 || len(w.state.Earmarks)+len(w.state.Promises) > 0 {
		return s, newest
	}
	deposits := w.freeSwapIns()
	if w.declined(deposits) {
		return s, newest
	}
	newest = slices.MaxFunc(deposits, func(a, b *coin) int { return cmp.Compare(a.Height, b.Height) }).OutPoint
	if w.state.DeclinedThrough != 0 {
		w.state.DeclinedThrough = 0
		w.saveState()
	}
	return w.sweepSwapIns(), newest
}

func (w *Wallet) freeSwapIns() []*coin {
	return slices.DeleteFunc(w.free(false), func(c *coin) bool { return !w.isSwapIn(c) })
}

// declined reports whether no deposit has come since the user cancelled a swap-in.
func (w *Wallet) declined(deposits []*coin) bool {
	return !slices.ContainsFunc(deposits, func(c *coin) bool { return c.Height > w.state.DeclinedThrough })
}

func (w *Wallet) keptBySwapIns() ln.Sat { return max(w.AnchorReserve, BumpMoney) }

func (w *Wallet) sweepSwapIns() Sweep {
	return w.sweep(Need{FeeRate: w.source.FeeRate(), MaxCoins: MemberCoins, SwapIn: true}, w.keptBySwapIns())
}

// waitingSwapIns returns the final deposits to swap-in addresses that are still in the wallet, and why.
func (w *Wallet) waitingSwapIns() (ln.Sat, string) {
	if len(w.state.SwapIns) == 0 {
		return 0, ""
	}
	deposits := w.freeSwapIns()
	sum := Sum(plain(deposits))
	switch sweep := w.sweepSwapIns(); {
	case sum == 0:
		return 0, ""
	case len(w.state.Earmarks)+len(w.state.Promises) > 0:
		return sum, "a splice-in is queued; any that it does not take join after it"
	case w.declined(deposits):
		return sum, "their splice was cancelled, so they wait for another deposit"
	case len(sweep.Coins) == 0:
		return sum, "they are worth less than the fee for spending them"
	case sweep.Total <= 0:
		return sum, fmt.Sprintf("the wallet keeps %d sat on chain for the fees of a close", w.keptBySwapIns())
	}
	return sum, cmp.Or(w.SwapInReason, "they have yet to be offered to a channel")
}
