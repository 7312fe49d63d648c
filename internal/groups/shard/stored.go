package shard

import (
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/op"
)

func init() {
	keyspace.Declare(keyspace.ReserveCoins, new(letters.ReserveCoins))
	keyspace.Declare(keyspace.PeerAddresses, new(whereabouts))
	keyspace.Declare(keyspace.DialledPeers, new(op.Connect))
	keyspace.Declare(keyspace.Parked, new(parked))
	keyspace.Declare(keyspace.ForgottenChannels, new(forgottenChannels))
	keyspace.Declare(keyspace.PeerBlobs, new(keptBlob))
	keyspace.Declare(keyspace.Debts, new(debt))
	keyspace.Declare(keyspace.PeerLeads, new(lead))
	keyspace.Declare(keyspace.RecoveryEpoch, keyspace.Bytes("a uvarint"))
	keyspace.Declare(keyspace.RecoverySearch, new(progress))
	keyspace.DeclareMerger(keyspace.RecoverySearch, keyspace.MergerOf((*progress).merge))
	keyspace.Declare(keyspace.DoubtedParts, new(doubtedPart))
	keyspace.Declare(keyspace.ShelvedPayouts, new(shelved))
	keyspace.Declare(keyspace.ShownPreimages, keyspace.Bytes("a preimage"))
}
