package shard

import (
	"container/heap"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// agenda finds the channels whose time has come, without a look at the others. A third of a hub's may be on one.
type agenda struct {
	queue appointments
	// stale counts the appointments that a sooner one has replaced.
	stale int
	// now is the time of the last take, and taken its result.
	now   time.Time
	taken []*entry
}

// booking is a channel's place on one agenda. at is zero if it has none.
type booking struct {
	at     time.Time
	serial uint64
}

type appointment struct {
	booking
	entry   *entry
	current *booking
}

func (a appointment) isStale() bool { return a.serial != a.current.serial }

// book gives a channel an appointment, unless it has one as soon or at is zero.
func (a *agenda) book(e *entry, b *booking, at time.Time) {
	if at = group.WakeAfter(a.now, at); at.IsZero() || !b.at.IsZero() && !at.Before(b.at) {
		return
	}
	if !b.at.IsZero() {
		a.stale++
	}
	*b = booking{at: at, serial: b.serial + 1}
	// Push and Pop would allocate.
	a.queue = append(a.queue, appointment{booking: *b, entry: e, current: b})
	heap.Fix(&a.queue, len(a.queue)-1)
	if 2*a.stale > len(a.queue) {
		a.queue, a.stale = slices.DeleteFunc(a.queue, appointment.isStale), 0
		heap.Init(&a.queue)
	}
}

// next is the time of the first appointment, or the zero time.
func (a *agenda) next() (at time.Time) {
	if len(a.queue) > 0 {
		at = a.queue[0].at
	}
	return at
}

// take ends the appointments that are due or from before a sleep, and lists their channels until the next call.
func (a *agenda) take(now time.Time) []*entry {
	a.taken = emptied(a.taken)
	for a.now = now; len(a.queue) > 0 && (!now.Before(a.queue[0].at) || group.Outslept(a.queue[0].at, now)); {
		first, last := a.queue[0], len(a.queue)-1
		a.queue.Swap(0, last)
		a.queue = slices.Delete(a.queue, last, last+1)
		heap.Fix(&a.queue, 0)
		if first.isStale() {
			a.stale--
		} else {
			first.current.at, a.taken = time.Time{}, append(a.taken, first.entry)
		}
	}
	return a.taken
}

// appointments is a heap.
type appointments []appointment

func (q *appointments) Len() int           { return len(*q) }
func (q *appointments) Less(i, j int) bool { return (*q)[i].at.Before((*q)[j].at) }
func (q *appointments) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *appointments) Push(a any)         { *q = append(*q, a.(appointment)) }

func (q *appointments) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
