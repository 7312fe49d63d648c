package splicing

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/wallet"
)

// swapInRest is the time from the making of a swap-in that has failed to the next.
const swapInRest = 24 * time.Hour

// SwapInFeeLimit is the most that a deposit pays to join a channel. It is below the DefaultFeeLimit, since nobody has seen a quote.
func SwapInFeeLimit(total ln.Sat) ln.Sat { return min(total*3/100, 10_000) }

// SwapIn requests a splice-in of as many of the largest deposits as the fee limit allows, if the channel is free. The rest wait for a later block.
func (sp *Splicer) SwapIn(m *letters.SwapIn) {
	key := sp.swapInKey(m)
	coins := slices.DeleteFunc(slices.Clone(m.Coins), func(c wallet.Coin) bool { return !sp.Settles && slices.Contains(m.Bulky, c.OutPoint) })
	for ; key != "" && len(coins) > 0; coins = coins[:len(coins)-1] {
		total := min(m.Total, wallet.Sum(coins))
		r := &op.RequestSplice{Key: key, Channel: sp.host.Alias(), Total: total, SwapIn: true, FeeLimit: SwapInFeeLimit(total)}
		if share, _ := Plan(sp.price(r), coins); share.Fee <= r.FeeLimit {
			r.Amount = share.Delta
			_, _ = sp.RequestSplice(r) // a refusal leaves the deposits in the wallet
			return
		}
	}
}

// swapInKey returns an unused key, or "" if the last request for these deposits has failed lately. The wallet remembers a cancel.
func (sp *Splicer) swapInKey(m *letters.SwapIn) string {
	for try := 1; ; try++ {
		key := fmt.Sprintf("swap-in-%v-%v-%d", m.Newest, sp.host.Alias(), try)
		switch done := FinishedSplice(sp.node.Store, sp.host.Alias(), key); {
		case done == nil:
			return key
		case done.Status != op.SpliceLocked && done.Status != op.SpliceCancelled && sp.node.Now.Sub(done.Created) < swapInRest:
			return ""
		}
	}
}
