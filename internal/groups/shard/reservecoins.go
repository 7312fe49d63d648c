package shard

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// reserveCoins is the service that pays for closes while the control group, which lends the wallet's coins, is silent.
// Every shard knows all of the reserve's coins. Two that take the same one only race, and the loser takes another.
// The mined change of such a coin is lent again.
type reserveCoins struct{ *host }

var reserveCoinsKey = []byte(keyspace.ReserveCoins)

func (s reserveCoins) start(r *service.Registry) {
	if stored := s.env.Get(reserveCoinsKey); stored != nil {
		s.shared.WalletEmpty = s.KeepsReserve && codec.Stored[letters.ReserveCoins](stored).Empty
	}
	r.OnBlock(s.block)
}

func (s reserveCoins) keep(m *letters.ReserveCoins) {
	s.shared.WalletEmpty = m.Empty
	s.env.Put(reserveCoinsKey, codec.Marshal(m))
}

func (s reserveCoins) block(b *chain.Block) (changed bool) {
	stored := s.env.Get(reserveCoinsKey)
	if stored == nil {
		return false
	}
	known := codec.Stored[letters.ReserveCoins](stored)
	spent := func(c wallet.Coin) bool { return b.Spender(c.OutPoint) != nil }
	known.Coins, known.Change = slices.DeleteFunc(known.Coins, spent), slices.DeleteFunc(known.Change, spent)
	for _, e := range s.table.Active() {
		for _, coin := range channel.Change(e.Channel, b) {
			if wallet.FitsReserve(coin.Amount, known.Size) && !slices.Contains(known.Change, coin) {
				known.Change = append(known.Change, coin)
			}
		}
	}
	if s.KeepsReserve && !s.trust.Halted && b.Height >= s.blocks.Tip() {
		known.Coins = s.lend(known.Coins, b.Height)
		known.Change = s.lend(known.Change, b.Height) // last, since a reorg can undo it
	}
	changed = !bytes.Equal(stored, codec.Marshal(known))
	if changed {
		s.keep(known)
	}
	return changed
}

// lend returns the coins that are left.
func (s reserveCoins) lend(coins []wallet.Coin, height int32) []wallet.Coin {
	for _, e := range s.table.Active() {
		if len(coins) > 0 && channel.LacksAnswer(e.Channel) {
			i := int(s.env.Rand().Uint64() % uint64(len(coins)))
			s.table.Touch(e)
			channel.TakeCoin(e.Channel, coins[i])
			s.tell(&letters.CoinTaken{Channel: e.Alias, Coin: coins[i].OutPoint, Height: height})
			coins = slices.Delete(coins, i, i+1)
		}
	}
	return coins
}
