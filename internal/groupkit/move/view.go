package move

import (
	"fmt"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
)

// view is the group.Env of one shard, from its start to its stop. Its epoch never changes, and it gains no slots.
type view struct {
	group.Env
	source *source
	slots  slot.Set
	epoch  epoch
	// watchful says that the store may have rows of other slots, or that writes are mirrored. At other times, no key is looked at.
	watchful bool
}

func (v *view) Overrides() uint32 { return v.epoch.Overrides }
func (v *view) Rollbacks() uint32 { return v.epoch.Rollbacks }

func (v *view) foreign(key []byte) bool {
	class, at := keyspace.Place(key, v.source.dir)
	return class == keyspace.Owned && !v.slots.Has(at)
}

func (v *view) Get(key []byte) []byte {
	value := v.Env.Get(key)
	if v.watchful && value != nil && v.foreign(key) {
		return nil
	}
	return value
}

func (v *view) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if v.watchful {
		v.Env.Scan(prefix, from, func(key, value []byte) bool { return v.foreign(key) || visit(key, value) })
	} else {
		v.Env.Scan(prefix, from, visit)
	}
}

func (v *view) Put(key, value []byte) {
	if v.watchful {
		v.write(key, value)
	}
	v.Env.Put(key, value)
}

func (v *view) Create(key, value []byte) {
	if v.watchful {
		v.write(key, value)
	}
	v.Env.Create(key, value)
}

func (v *view) write(key, value []byte) {
	if v.foreign(key) {
		panic(fmt.Sprintf("group %d wrote the key %q, which is of a slot that it does not own", v.Self(), key))
	}
	v.source.mirror(key, value)
}

func (v *view) Delete(key []byte) {
	if v.watchful {
		if v.foreign(key) && v.Env.Get(key) == nil {
			return
		}
		v.write(key, nil)
	}
	v.Env.Delete(key)
}

func (v *view) Post(event any) { v.Env.Post(&posted{v, event}) }

// posted is an event for one shard and no later one.
type posted struct {
	view  *view
	event any
}

func (p *posted) Dropped() { drop(p.event) }

func drop(event any) {
	if d, ok := event.(group.Droppable); ok {
		d.Dropped()
	}
}
