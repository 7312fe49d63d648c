package wallet

import (
	"slices"

	"harborlane.example/spliced/internal/chain"
)

// AwaitsGift reports whether a payment to TowerPayout, such as a sponsor's, is mined and not yet deep enough to lend.
func (w *Wallet) AwaitsGift() bool {
	return slices.ContainsFunc(w.young, func(c *coin) bool {
		return c.Path == TowerPayout && c.Height != 0 && chain.Depth(c.Height, w.state.Height) < chain.FinalDepth
	})
}
