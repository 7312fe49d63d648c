package channel

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/onchain"
)

func init() {
	keyspace.DeclareKind(keyspace.Channels, slowKind, new(slowState))
	keyspace.DeclareKind(keyspace.Channels, spliceKind, new(splicing.Record))
	keyspace.DeclareKind(keyspace.Channels, activityKind, new(Activity))
	keyspace.DeclareKind(keyspace.Channels, feeKind, new(feeRow))
	keyspace.DeclareKind(keyspace.Channels, frozenKind, new(onchain.Snapshot))
	keyspace.Declare(keyspace.ClosedChannels, new(op.Channel))
	keyspace.Declare(keyspace.PenaltyHistory, new(pastRow))
	keyspace.Declare(keyspace.Receipts, new(receiptList))
	keyspace.Declare(keyspace.Forks, new(recovery.Fork))
	keyspace.Declare(keyspace.HistoryPruning, new(chore))
	keyspace.Declare(keyspace.WatchedTxs, keyspace.Bytes("a transaction"))
	keyspace.Declare(keyspace.WatchedFates, new(chain.Fate))
	keyspace.Declare(keyspace.AdmittedPeers, keyspace.Bytes("the digest of the token that the peer showed"))
}
