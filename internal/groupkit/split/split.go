// Package split decides which of a hub's shards should be split, and where. It has no clock or I/O.
//
// A split disconnects the moved peers once, and every further shard costs a little CPU for good. So each rule waits
// for a lasting need. Its advice can only cost time if it is wrong. See journal/when-to-split.md.
package split

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
)

const (
	// PerMachine is the fewest shards that make up a machine's share of the slots. With fewer, the shares are
	// uneven, and all the work of a machine that fails lands on one or two others.
	PerMachine = 3
	// maxChannels keeps the time in which a new leader indexes its evicted channels to about 50 ms.
	maxChannels = 25_000
	// A shard runs on one thread. It is busy if its Steps take busyShare of that, for busyFor on end.
	busyShare = 0.5
	busyFor   = time.Minute
	// maxPerMachine ends splits for load, since busy peers come and go, and their shards stay.
	maxPerMachine = 32
	// The shards that are being split hold at most one slot in disturbed, unless there is only one.
	disturbed = 8
)

// Hub is what the Adviser is shown.
type Hub struct {
	*move.Plan
	// Machines counts those that are neither drained nor yet to start. Founders is how many the hub began with.
	Machines, Founders int
	// HasRoom says that some machine has a thread to spare.
	HasRoom bool
}

// Advice is a split to begin.
type Advice struct {
	Slots slot.Set
	Why   string
}

// Adviser remembers the shards' loads. The zero value is ready for use.
type Adviser struct {
	shards map[group.Index]history
}

type history struct {
	op.Load
	// slots is how many the shard had. busy and hot are for how long it has been busy, and has had the same Hot slot.
	slots     int
	busy, hot time.Duration
}

// Note takes the loads of a map's Owners.
func (a *Adviser) Note(m *slot.Map, loads []*op.Load) {
	shards := map[group.Index]history{}
	for i, g := range m.Owners() {
		was, now := a.shards[g], history{Load: *loads[i], slots: m.Slots(g).Len()}
		if was.slots != now.slots {
			was = history{}
		}
		if now.Busy.Seconds() >= busyShare*now.Span.Seconds() {
			now.busy = was.busy + min(now.Span, busyFor/2) // One reading cannot show that a load has lasted.
		}
		if now.Hot != nil && was.Hot != nil && *now.Hot == *was.Hot {
			now.hot = was.hot + now.Span
		}
		shards[g] = now
	}
	a.shards = shards
}

// Advise returns the splits to begin now, those of the largest shards first.
func (a *Adviser) Advise(hub Hub) (all []Advice) {
	sizes, splitting := sizes(hub.Map), 0
	for _, s := range hub.Moves {
		if s.Phase < move.Cleaning {
			splitting += hub.Map.Slots(s.From).Union(s.Slots).Len()
		}
	}
	owners := hub.Map.Owners()
	slices.SortStableFunc(owners, func(a, b group.Index) int { return cmp.Compare(sizes[b], sizes[a]) })
	for _, g := range owners {
		if hub.Busy(g) || sizes[g] == 1 || splitting > 0 && splitting+sizes[g] > slot.Count/disturbed {
			continue
		}
		if advice, due := a.judge(hub, g, len(owners)); due {
			all, splitting = append(all, advice), splitting+sizes[g]
		}
	}
	return all
}

func (a *Adviser) judge(hub Hub, g group.Index, shards int) (_ Advice, due bool) {
	slots, h := hub.Map.Slots(g), a.shards[g]
	if h.slots != slots.Len() {
		h = history{}
	}
	busy := h.busy >= busyFor && hub.HasRoom && shards < int(hub.Map.Layout)+maxPerMachine*hub.Machines
	switch {
	case busy && h.hot >= busyFor/2 && slots.Has(*h.Hot):
		return Advice{slot.Only(*h.Hot), "one peer sends most of a busy shard's messages"}, true
	case busy:
		return Advice{Half(slots), "the shard has used half of a thread for a minute"}, true
	case h.Channels > maxChannels:
		return Advice{Half(slots), fmt.Sprintf("the shard has %d channels", h.Channels)}, true
	case hub.TooLarge(slots):
		return Advice{Half(slots), fmt.Sprintf("the hub has grown to %d machines", hub.Machines)}, true
	}
	return Advice{}, false
}

// TooLarge reports whether so many slots are too large a part of one machine's share.
// It leaves alone a hub that has not grown, whose operator may have chosen few shards.
func (h Hub) TooLarge(slots slot.Set) bool {
	keyed := slots.Intersect(slot.Set{h.Map.Layout.Keyed()}).Len()
	const rounding = 0.98 // Halves are not exactly equal.
	return h.Machines > h.Founders && rounding*float64(keyed*PerMachine*h.Machines) > slot.Count
}

// Outgrown reports whether some shard is to be split because of the number of machines.
func (h Hub) Outgrown() bool {
	return slices.ContainsFunc(h.Map.Owners(), func(g group.Index) bool { return h.TooLarge(h.Map.Slots(g)) })
}

func sizes(m *slot.Map) map[group.Index]int {
	all := map[group.Index]int{}
	for r, owner := range m.Ranges() {
		all[owner] += r.Len()
	}
	return all
}

// Half returns the upper half of some slots, rounded down.
func Half(slots slot.Set) slot.Set {
	staying := slots.Len() - slots.Len()/2
	for i, r := range slots {
		if staying < r.Len() {
			return slices.Concat(slot.Set{{First: r.First + slot.Slot(staying), Last: r.Last}}, slots[i+1:])
		}
		staying -= r.Len()
	}
	return nil
}
