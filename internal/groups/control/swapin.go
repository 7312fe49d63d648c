package control

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// This file moves deposits to swap-in addresses into a channel, or records why it cannot. See journal/deposits.md.

func (c *control) takesSwapIns() bool { return !c.Coordinator && c.Shards == 1 }

// offerSwapIn runs once for each tip that the wallet reaches.
func (c *control) offerSwapIn() {
	if !c.takesSwapIns() || c.swapInAt == c.blocks.Height() || c.blocks.Behind() || c.blocks.Unpriced() || c.blocks.Stale() != "" || c.trust.Halted {
		return
	}
	c.swapInAt, c.wallet.SwapInReason = c.blocks.Height(), ""
	if sweep, newest := c.wallet.SwapIn(); sweep.Total > 0 {
		c.tellGroup(group.Shard(0), &letters.SwapIn{Sweep: sweep, Newest: newest})
	}
}

func (c *control) takeSwapInAnswer(m *letters.SwapInAnswer) {
	c.wallet.SwapInReason = m.Reason
	if m.OpenWith != (ln.NodeID{}) && !slices.ContainsFunc(c.opens, func(o *open) bool { return o.Request.Channels[0].Peer == m.OpenWith }) {
		c.wallet.SwapInReason = c.openWithDeposits(m.OpenWith)
	}
}

// openWithDeposits returns why it has not. Like an Open of the whole wallet it leaves change, without which the funding could not be bumped.
func (c *control) openWithDeposits(hub ln.NodeID) (reason string) {
	sweep, newest := c.wallet.SwapIn()
	if sweep.Total <= 0 || c.trust.Halted {
		return ""
	}
	total := min(sweep.Total, wallet.Sum(sweep.Coins)-wallet.BumpMoney)
	fee, limit := fundingFee(c.Chain.FeeRate(), len(sweep.Coins)), splicing.SwapInFeeLimit(total)
	if short := channel.MinCapacity - (total - fee); short > 0 {
		return fmt.Sprintf("they are %d sat short of the smallest channel, after its fee and what the wallet keeps for fee bumps", short)
	}
	if fee > limit {
		return splicing.SwapInTooDear(fee, limit)
	}
	request := op.Open{Key: fmt.Sprintf("swap-in-%v", newest), Channels: []op.NewChannel{{Peer: hub, Capacity: total - fee}}, FeeLimit: limit}
	c.begin(&open{openRecord: openRecord{Request: request}, swapIn: true})
	return "they are opening a channel"
}
