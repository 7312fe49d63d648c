package channels

import "harborlane.example/spliced/internal/contract/keyspace"

func init() {
	keyspace.Declare(keyspace.ForgottenChannels, new(forgottenChannels))
	keyspace.Declare(keyspace.PeerBlobs, new(keptBlob))
	keyspace.Declare(keyspace.PeerLeads, new(lead))
	keyspace.Declare(keyspace.RecoverySearch, new(progress))
	keyspace.Declare(keyspace.DoubtedParts, new(DoubtedPart))
	keyspace.Declare(keyspace.ShelvedPayouts, new(storedReceipt))
	keyspace.Declare(keyspace.ShownPreimages, keyspace.Bytes("a preimage"))
	keyspace.DeclareMerger(keyspace.RecoverySearch, keyspace.MergerOf((*progress).merge))
}
