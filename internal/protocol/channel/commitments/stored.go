package commitments

import (
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.DeclareKind(keyspace.Channels, progressKind, new(progressRecord))
	keyspace.DeclareKind(keyspace.Channels, ownAddKind, new(addRecord))
	keyspace.DeclareKind(keyspace.Channels, peerAddKind, new(addRecord))
	keyspace.DeclareKind(keyspace.Channels, ownEndKind, new(endRecord))
	keyspace.DeclareKind(keyspace.Channels, peerEndKind, new(endRecord))
	keyspace.DeclareKind(keyspace.Channels, txidsKind, new(txidsRecord))
	keyspace.DeclareKind(keyspace.Channels, sigsKind, new(sigsRecord))
	keyspace.DeclareKind(keyspace.Channels, slotKind, new(slotRecord))
}
