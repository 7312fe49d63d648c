package control

import (
	"slices"

	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// toldReserve is what this leader has last told the shards of the reserve's coins, and under which map.
type toldReserve struct {
	coins []wallet.Coin
	by    *slot.Map
}

// tellReserve follows each block.
func (c *control) tellReserve(height int32) {
	if !c.Coordinator || c.AnchorReserve == 0 || height < c.blocks.Tip() {
		return
	}
	coins, told := c.wallet.ReserveCoins(), &c.toldReserve
	if told.by == c.slots.Map && slices.Equal(coins, told.coins) {
		return
	}
	*told = toldReserve{coins, c.slots.Map}
	m := &letters.ReserveCoins{Coins: coins}
	m.Size = c.wallet.AnchorCoin()
	for _, shard := range c.slots.Owners() {
		c.tellGroup(shard, m)
	}
}

// coinTaken makes a loan of it, or has the close drop a coin that is no longer free.
func (c *control) coinTaken(m *letters.CoinTaken) {
	if !c.wallet.Lender.Confirm(channelOwner(m.Channel, true), m.Channel, m.Coin) {
		c.tell((*letters.CoinSpent)(m))
	}
}
