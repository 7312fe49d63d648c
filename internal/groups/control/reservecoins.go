package control

import (
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// toldReserve is what this leader has last told the shards of the reserve's coins, and under which map.
type toldReserve struct {
	coins []wallet.Coin
	empty bool
	by    *slot.Map
}

// tellReserve follows each block, and each Step while the wallet is empty, since any may free a coin.
func (c *control) tellReserve(height int32) {
	if !c.Coordinator || c.AnchorReserve == 0 || height < c.blocks.Tip() {
		return
	}
	coins, told := c.wallet.ReserveCoins(), &c.toldReserve
	empty := format.Has(format.EmptyWallets) && !c.wallet.CanTimeOut(c.coordinator.Settles)
	if told.by == c.slots.Map && told.empty == empty && slices.Equal(coins, told.coins) {
		return
	}
	if empty && !told.empty {
		c.Log.Warn("the wallet could not pay to time out a forward, so the hub refuses all but small ones; deposit more")
	}
	*told = toldReserve{coins, empty, c.slots.Map}
	m := &letters.ReserveCoins{Coins: coins, Empty: empty}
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
