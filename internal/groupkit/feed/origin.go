package feed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

var originKey = []byte(keyspace.EventOrigin)

// origins has, by the number of an event, those of the slots that were adopted just before it.
type origins map[uint64][]op.EventOrigin

// upTo returns all that an event follows.
func (o origins) upTo(event uint64) (all []op.EventOrigin) {
	for n, some := range o {
		if n <= event {
			all = append(all, some...)
		}
	}
	return latestOfEach(all)
}

// latestOfEach keeps one origin for each group.
func latestOfEach(all []op.EventOrigin) []op.EventOrigin {
	slices.SortFunc(all, func(a, b op.EventOrigin) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(b.Next, a.Next))
	})
	return slices.CompactFunc(all, func(a, b op.EventOrigin) bool { return a.Group == b.Group })
}

// Handover is where a group's history stood when it handed over some slots. Their earlier events stay with that group.
type Handover struct {
	Origins []op.EventOrigin `cbor:"1,keyasint"`
	Latest  time.Time        `cbor:"2,keyasint"`
}

// HandOver must follow the last Step in which the group had the slots. It passes on the origins that no event of its own has followed.
func HandOver(env group.Env) Handover {
	f := Open(env)
	return Handover{Origins: append(f.origins[f.next], op.EventOrigin{Group: env.Self(), Next: f.next}), Latest: f.Horizon()}
}

// Continue is for a group that adopts slots. Its Feed must be opened again afterwards.
func Continue(env group.Env, h Handover) {
	f := Open(env)
	stored := origins{}
	maps.Copy(stored, f.origins)
	stored[f.next] = latestOfEach(slices.Concat(f.origins[f.next], h.Origins))
	env.Put(originKey, codec.Marshal(stored))
	env.Put(latestKey, codec.Marshal(new(later(f.latest, h.Latest))))
}

func (f *Feed) loadOrigins() {
	if data := f.env.Get(originKey); data != nil {
		f.origins = *codec.Stored[origins](data)
	}
}

// Books is what an export needs of a shard that a merge has emptied. era is the latest override that its mail knows of.
func (f *Feed) Books(era uint64) *op.ShardBooks {
	books := &op.ShardBooks{At: f.Horizon(), Forwards: f.Forwards(), Clearings: f.staying().Sums}
	books.Clearings.Add(op.Clearing{Since: era})
	return books
}

// ReadsSums reports whether a request of an export is for such a shard too.
func ReadsSums(request any) bool {
	rows, lists := request.(*op.ListRows)
	_, books := request.(*op.GetBooks)
	return books || lists && !Moves(rows.Table)
}

// Moves reports whether a shard's table has rows that go with their slots. The others hold sums, which stay.
func Moves(table op.Table) bool { return table != op.ForwardTable && table != op.PrunedTable }
