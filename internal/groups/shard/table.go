package shard

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/sys/flatmap"
)

// entry is a channel with the shard's notes on it.
type entry struct {
	*channel.Channel
	remote                *remote
	isSplicing            bool
	saleEnded             bool
	isReady, isTouched    bool
	isWaiting, gone       bool
	isActive, isPaused    bool
	isEnrolled, isEvicted bool
	// wasNegotiating is as of the last saving. It spares a shard that is behind the loading of channels that it will not read.
	wasNegotiating bool
	// warmedIn is the shard's stay in the cache in which the channel was last loaded into it.
	warmedIn uint32
	timer    booking
	summary
	recovery channels.Channel
	bumps    []*group.Call
	// logged is the status in its last event.
	logged op.ChannelStatus
	watch  watch
	ward   *ward
	// copiedTo is the height up to which other shards have been sent the preimages that its peer has not signed for.
	copiedTo int32
}

// table is the only way to a shard's channels. It finds them by alias, by peer (in remote.channels, which only it
// changes), by funding outpoint and by channel.Due.
//
// A channel is active from the moment that it is used until a block finds it idle. Whatever a channel can have under
// way keeps it active, so recurring work looks only at Active, and costs nothing for the channels that are idle.
// It holds only the channels that are in memory. Get and Use have the pager load an evicted one.
type table struct {
	// ordered is in order of alias.
	ordered []*entry
	byAlias flatmap.Map[ln.ShortID, *entry]
	// active is in order of alias up to sorted.
	active []*entry
	sorted int
	idle   idleIndex
	// timers has the channels that are due at a time, which may since have moved later.
	timers agenda
	// ready holds the channels to advance in this Step, and touched all that it must save.
	ready, touched []*entry
	// load brings a channel into the table if it is evicted.
	load func(ln.ShortID)
}

func newTable() table { return table{idle: newIdleIndex()} }

func compareAlias(e *entry, alias ln.ShortID) int { return cmp.Compare(e.alias, alias) }

// inOrder returns a copy of a list, sorted by alias.
func inOrder(list []*entry) []*entry {
	list = slices.Clone(list)
	slices.SortFunc(list, func(a, b *entry) int { return compareAlias(a, b.alias) })
	return list
}

// merged joins two lists that are in order of alias into a new one. It reads few of the first one's entries, since each is a cache miss.
func merged(many, few []*entry) []*entry {
	all := make([]*entry, 0, len(many)+len(few))
	for _, e := range few {
		at, _ := slices.BinarySearchFunc(many, e.alias, compareAlias)
		all, many = append(append(all, many[:at]...), e), many[at:]
	}
	return append(all, many...)
}

func without(list []*entry, e *entry) []*entry {
	return slices.DeleteFunc(list, func(other *entry) bool { return other == e })
}

// withoutSorted is without for a list in order of alias.
func withoutSorted(list []*entry, e *entry) []*entry {
	if at, found := slices.BinarySearchFunc(list, e.alias, compareAlias); found {
		return slices.Delete(list, at, at+1)
	}
	return list
}

// Add enters a channel of a peer, and touches it.
func (t *table) Add(c *channel.Channel, r *remote) *entry {
	e := &entry{Channel: c, remote: r, summary: summary{alias: c.Alias}, recovery: channels.NewChannel(c, &r.recovery)}
	t.Enter(e)
	return e
}

// Enter is Add for a new entry, or for one that Evict has returned.
func (t *table) Enter(e *entry) {
	e.gone, e.isEvicted, e.isActive = false, false, false
	at, _ := slices.BinarySearchFunc(t.ordered, e.alias, compareAlias)
	t.ordered = slices.Insert(t.ordered, at, e)
	t.byAlias.Set(e.alias, e)
	e.remote.channels = append(e.remote.channels, e)
	t.Touch(e)
}

// Reassign gives a channel to the peer that has turned out to be its own.
func (t *table) Reassign(e *entry, r *remote) {
	e.remote.channels = without(e.remote.channels, e)
	e.remote, r.channels = r, append(r.channels, e)
	t.Touch(e)
}

// Remove forgets a channel that is Gone.
func (t *table) Remove(e *entry) {
	if e.isActive {
		t.active = withoutSorted(t.Active(), e)
		t.sorted = len(t.active)
	}
	t.ordered, e.remote.channels = withoutSorted(t.ordered, e), without(e.remote.channels, e)
	t.byAlias.Take(e.Alias)
	t.idle.remove(e)
	e.gone = true
}

// Evict forgets the channels of a peer, and returns them. They must have been saved.
func (t *table) Evict(r *remote) []*entry {
	evicted := slices.Clone(r.channels)
	for _, e := range evicted {
		t.Remove(e)
		e.isEvicted = true
	}
	return evicted
}

// DropReleased forgets the channels that have been marked as gone because their slots have moved.
func (t *table) DropReleased() {
	gone := func(e *entry) bool { return e.gone }
	for _, e := range t.ordered {
		if e.gone {
			t.byAlias.Take(e.Alias)
			t.idle.remove(e)
		}
	}
	t.ordered, t.active = slices.DeleteFunc(t.ordered, gone), slices.DeleteFunc(t.Active(), gone)
	t.ready, t.touched, t.sorted = slices.DeleteFunc(t.ready, gone), slices.DeleteFunc(t.touched, gone), len(t.active)
}

// Len counts the channels in memory.
func (t *table) Len() int { return len(t.ordered) }

// Loaded returns a channel if it is in memory, or nil.
func (t *table) Loaded(alias ln.ShortID) *entry { return t.byAlias.Get(alias) }

// Get returns a channel that the caller will only read, or nil.
func (t *table) Get(alias ln.ShortID) *entry {
	if e := t.byAlias.Get(alias); e != nil {
		return e
	}
	t.load(alias)
	return t.byAlias.Get(alias)
}

// Use returns a channel that is about to be given an input, or nil.
func (t *table) Use(alias ln.ShortID) *entry {
	e := t.Get(alias)
	if e != nil {
		t.Touch(e)
	}
	return e
}

// UseAll is Use for every channel of a peer.
func (t *table) UseAll(r *remote) []*entry {
	for _, e := range r.channels {
		t.Touch(e)
	}
	return r.channels
}

// Touch has a channel advanced and saved in this Step, and given the next block. It must go with every change to one.
func (t *table) Touch(e *entry) {
	if !e.isReady {
		e.isReady, t.ready = true, append(t.ready, e)
	}
	if !e.isTouched {
		if e.isEvicted { // Saving this copy could overwrite a later state.
			panic(fmt.Errorf("channel %v is used after it has left memory", e.Alias))
		}
		e.isTouched, t.touched = true, append(t.touched, e)
		t.activate(e)
	}
}

func (t *table) activate(e *entry) {
	if !e.isActive && !e.gone {
		e.isActive, t.active = true, append(t.active, e)
	}
}

// Active lists, in order of alias, every channel that is opening or closing, or has an HTLC, a splice or a doubted
// payment. It also has those that were used since the last block. The caller must not keep the list.
func (t *table) Active() []*entry {
	if t.sorted < len(t.active) {
		// A caller further up may be ranging over the old list.
		t.active = merged(t.active[:t.sorted], inOrder(t.active[t.sorted:]))
		t.sorted = len(t.active)
	}
	return t.active
}

// From lists the channels in memory in order, from an alias on. Idle ones are among them, so it is only for the
// operator's questions. The caller must not keep the list.
func (t *table) From(alias ln.ShortID) []*entry {
	from, _ := slices.BinarySearchFunc(t.ordered, alias, compareAlias)
	return t.ordered[from:]
}

// All visits the channels in memory.
func (t *table) All() iter.Seq[*entry] { return slices.Values(t.ordered) }

// Sample visits at most n channels, from the place that a random number picks.
func (t *table) Sample(random uint64, n int) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for i := range min(n, t.Len()) {
			if !yield(t.ordered[(int(random%uint64(t.Len()))+i)%t.Len()]) {
				return
			}
		}
	}
}

// wakeDue touches the channels whose time has come.
func (t *table) wakeDue(now time.Time) {
	for _, e := range t.timers.take(now) {
		switch at := e.due.Time; {
		case e.gone || at.IsZero():
		case at.After(now) && !group.Outslept(at, now):
			t.timers.book(e, &e.timer, at)
		default:
			t.Touch(e)
		}
	}
}
