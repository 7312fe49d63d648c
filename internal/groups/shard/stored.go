package shard

import (
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/letters"
)

func init() {
	keyspace.Declare(keyspace.ReserveCoins, new(letters.ReserveCoins))
	keyspace.Declare(keyspace.PeerAddresses, new(whereabouts))
	keyspace.Declare(keyspace.DialledPeers, new(op.Connect))
	keyspace.Declare(keyspace.Parked, new(parked))
	keyspace.Declare(keyspace.Debts, new(debt))
	keyspace.Declare(keyspace.RecoveryEpoch, keyspace.Bytes("a uvarint"))
}
