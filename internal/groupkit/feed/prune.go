package feed

import (
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

// PruneBatch bounds what one Step prunes.
const PruneBatch = 128

// Prune answers an op.Prune of the events.
func (f *Feed) Prune(before time.Time) *op.Pruning {
	done := &op.Pruning{Count: f.PruneEvents(before)}
	if done.Count == PruneBatch {
		done.Next = []byte{0}
	}
	return done
}

// PruneEvents deletes some of the events from before a time, oldest first, and counts them.
func (f *Feed) PruneEvents(before time.Time) (count int64) {
	n := f.oldest()
	for ; count < PruneBatch && n < f.next && codec.Stored[op.Event](f.env.Get(eventKey(n))).At.Before(before); n, count = n+1, count+1 {
		f.env.Delete(eventKey(n))
	}
	if count > 0 {
		f.first = n
		f.env.Put(firstKey, binary.BigEndian.AppendUint64(nil, n))
	}
	return count
}

// Fold deletes the row of a value, and adds the money that it moved at that time to the sums of its day.
func (f *Feed) Fold(value any, at time.Time, moved op.Pruned) {
	f.env.Delete(rowKey(value))
	f.dropFromTimeline(value)
	if moved == (op.Pruned{}) {
		return
	}
	moved.Day = at.UTC().Truncate(24 * time.Hour)
	if data := f.env.Get(rowKey(&moved)); data != nil {
		moved.Add(*codec.Stored[op.Pruned](data))
	}
	f.File(&moved)
}
