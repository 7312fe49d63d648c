package splicing

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// FinishedSplices lists the finished requests of one channel, or of all if alias is zero, oldest first.
func FinishedSplices(store group.Store, alias ln.ShortID) []*op.Splice {
	prefix := []byte(keyspace.FinishedSplices)
	if alias != 0 {
		prefix = requestKey(alias, "")
	}
	list := group.All[op.Splice](store, prefix)
	slices.SortStableFunc(list, func(a, b *op.Splice) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), a.Created.Compare(b.Created))
	})
	return list
}

// FinishedSplice returns the ended request that has a key, or nil. It outlives its channel.
func FinishedSplice(store group.Store, alias ln.ShortID, key string) *op.Splice {
	if data := store.Get(requestKey(alias, key)); data != nil {
		return codec.Stored[op.Splice](data)
	}
	return nil
}

func requestKey(alias ln.ShortID, key string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(keyspace.FinishedSplices), uint64(alias)), key...)
}

func init() { keyspace.Declare(keyspace.FinishedSplices, new(op.Splice)) }
