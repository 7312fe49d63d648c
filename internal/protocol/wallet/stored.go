package wallet

import (
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

func init() {
	keyspace.Declare(keyspace.Wallet, new(state))
	keyspace.Declare(keyspace.Coins, new(coin))
	keyspace.Declare(keyspace.CoinParents, keyspace.Bytes("a transaction without witnesses"))
	keyspace.Declare(keyspace.PublishedTxs, new(published))
	keyspace.Declare(keyspace.MinedTxs, new(published))
	keyspace.Declare(keyspace.Withdrawals, new(op.Withdrawal))
	keyspace.Declare(keyspace.LostOutputs, new(lostOutput))
	keyspace.Declare(keyspace.Pushes, new(push))
	keyspace.Declare(keyspace.SpliceOuts, new(SpliceOut))
	keyspace.Declare(keyspace.Refunds, new(refund))
}
