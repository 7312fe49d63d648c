package feed

import (
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/op"
)

var originKey = []byte(keyspace.EventOrigin)

// Handover is where a group's history stood when it handed over some slots. Their earlier events stay with that group.
type Handover struct {
	Origin op.EventOrigin `cbor:"1,keyasint"`
	Latest time.Time      `cbor:"2,keyasint"`
}

// HandOver must follow the last Step in which the group had the slots.
func HandOver(env group.Env) Handover {
	f := Open(env)
	return Handover{Origin: op.EventOrigin{Group: env.Self(), Next: f.next}, Latest: f.Horizon()}
}

// Continue is for a group that adopts its first slots. It must precede Open.
func Continue(env group.Env, h Handover) {
	env.Put(originKey, codec.Marshal(&h.Origin))
	env.Put(latestKey, codec.Marshal(&h.Latest))
}

func (f *Feed) origin() *op.EventOrigin {
	if data := f.env.Get(originKey); data != nil {
		return codec.Stored[op.EventOrigin](data)
	}
	return nil
}

// Moves reports whether a shard's table has rows that go with their slots. The others hold sums, which stay.
func Moves(table op.Table) bool { return table != op.ForwardTable && table != op.PrunedTable }
