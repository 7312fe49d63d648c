// Package paging keeps track of the channels that a shard has evicted from memory.
//
// A peer is evicted with all its channels. At any time each live channel is named by exactly one stored row: its own
// in keyspace.LoadedChannels, or its peer's Record in keyspace.EvictedPeers. A new leader decodes the channels of the
// first table, and builds an Index from the second. Neither table is written for a payment.
package paging

import (
	"encoding/binary"
	"iter"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel"
)

func init() {
	keyspace.Declare(keyspace.LoadedChannels, keyspace.Bytes("a flag"))
	keyspace.Declare(keyspace.EvictedPeers, new(Record))
}

// Record is the row of an evicted peer.
type Record struct {
	Channels []channel.Summary
	// The rest is what the peer has used of its limits, so that it cannot renew them by going offline.
	BlobsKept, BlobsSent, ShortExpiries Usage
	LastShortfall                       time.Time
}

// Usage counts something since a block height.
type Usage struct {
	Height int32
	Count  int
}

// Walk implements codec.Flat.
func (r *Record) Walk(w *codec.Walker) {
	codec.List(w, &r.Channels, (*channel.Summary).Walk)
	for _, u := range [...]*Usage{&r.BlobsKept, &r.BlobsSent, &r.ShortExpiries} {
		codec.Number(w, &u.Height)
		codec.Number(w, &u.Count)
	}
	w.Time(&r.LastShortfall)
}

func peerKey(id ln.NodeID) []byte { return append([]byte(keyspace.EvictedPeers), id[:]...) }

func loadedKey(alias ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.LoadedChannels), uint64(alias))
}

// Enroll must go with the first saving of a channel.
func Enroll(store group.Store, alias ln.ShortID) { store.Create(loadedKey(alias), []byte{1}) }

// Unenroll must go with the deletion of a channel.
func Unenroll(store group.Store, alias ln.ShortID) { store.Delete(loadedKey(alias)) }

// Loaded lists, in order, the channels that are not evicted.
func Loaded(store group.Store) (aliases []ln.ShortID) {
	store.Scan([]byte(keyspace.LoadedChannels), nil, func(key, _ []byte) bool {
		aliases = append(aliases, ln.ShortID(binary.BigEndian.Uint64(key[len(keyspace.LoadedChannels):])))
		return true
	})
	return aliases
}

// Evicted visits the evicted peers whose ids are not below from, in order. The visitor must not write, or keep the Record.
func Evicted(store group.Store, from []byte) iter.Seq2[ln.NodeID, *Record] {
	return func(yield func(ln.NodeID, *Record) bool) {
		prefix, r := []byte(keyspace.EvictedPeers), new(Record)
		store.Scan(prefix, append([]byte(keyspace.EvictedPeers), from...), func(key, value []byte) bool {
			codec.StoredIn(value, r)
			return yield(ln.NodeID(key[len(prefix):]), r)
		})
	}
}
