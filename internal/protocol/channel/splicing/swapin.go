package splicing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// swapInRest is the time from the making of a swap-in that has failed to the next.
const swapInRest = 24 * time.Hour

// SwapInFeeLimit is the most that a deposit pays to join a channel. It is below the DefaultFeeLimit, since nobody has seen a quote.
func SwapInFeeLimit(total ln.Sat) ln.Sat { return min(total*3/100, 10_000) }

// SwapInTooDear is the reason of deposits whose fee would be over their limit.
func SwapInTooDear(fee, limit ln.Sat) string {
	return fmt.Sprintf("the fee would be %d sat, and a deposit of this size pays at most %d", fee, limit)
}

// SwapIn requests a splice-in of as many of the largest deposits as the fee limit allows, if the channel is free. The rest wait for a later block.
// If it requests none, it returns why.
func (sp *Splicer) SwapIn(m *letters.SwapIn) (reason string) {
	key := sp.swapInKey(m)
	if key == "" {
		return "their last splice failed, and the next is tried a day after it"
	}
	coins := slices.DeleteFunc(slices.Clone(m.Coins), func(c wallet.Coin) bool { return !sp.Settles && slices.Contains(m.Bulky, c.OutPoint) })
	for ; len(coins) > 0; coins = coins[:len(coins)-1] {
		total := min(m.Total, wallet.Sum(coins))
		r := &op.RequestSplice{Key: key, Channel: sp.host.Alias(), Total: total, SwapIn: true, FeeLimit: SwapInFeeLimit(total)}
		share, _ := Plan(sp.price(r), coins)
		if share.Fee > r.FeeLimit {
			reason = cmp.Or(reason, SwapInTooDear(share.Fee, r.FeeLimit)+keptNote(m))
			continue
		}
		r.Amount = share.Delta
		if _, refusal := sp.RequestSplice(r); refusal != nil {
			return refusal.Message
		}
		return ""
	}
	return cmp.Or(reason, "their transactions are too large for a splice with this peer")
}

// keptNote explains a fee limit that is for less than the deposits.
func keptNote(m *letters.SwapIn) string {
	if kept := wallet.Sum(m.Coins) - m.Total; kept > 0 {
		return fmt.Sprintf(", since %d sat of it stay on chain for the fees of a close", kept)
	}
	return ""
}

// swapInKey returns an unused key, or "" if the last request for these deposits has failed lately. The wallet remembers a cancel.
func (sp *Splicer) swapInKey(m *letters.SwapIn) string {
	for try := 1; ; try++ {
		key := fmt.Sprintf("swap-in-%v-%v-%d", m.Newest, sp.host.Alias(), try)
		switch done := FinishedSplice(sp.node.Store, sp.host.Alias(), key); {
		case done == nil:
			return key
		case done.Status != op.SpliceLocked && done.Status != op.SpliceCancelled && sp.node.Date().Sub(done.Created) < swapInRest:
			return ""
		}
	}
}
