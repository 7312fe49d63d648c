package shard

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel"
)

// This file is the part of the table that finds the idle channels which a block concerns.

// summary is all that the table needs to know of an idle channel.
type summary struct {
	alias ln.ShortID
	// due is as of the last block at which the channel was idle, except that its Time is always current.
	due     channel.Due
	watched []wire.OutPoint
}

// multimap holds a set of channels for each key.
type multimap[K comparable] map[K]map[*entry]struct{}

func (m multimap[K]) add(key K, e *entry) {
	if m[key] == nil {
		m[key] = map[*entry]struct{}{}
	}
	m[key][e] = struct{}{}
}

func (m multimap[K]) remove(key K, e *entry) {
	delete(m[key], e)
	if len(m[key]) == 0 {
		delete(m, key)
	}
}

func (m multimap[K]) each(match func(K) bool, visit func(*entry)) {
	for key, set := range m {
		if match(key) {
			for e := range set {
				visit(e)
			}
		}
	}
}

// idleIndex finds channels by their summaries. A channel that becomes active stays in it, so that a payment
// changes no map. At worst that finds a channel which would be visited anyway.
type idleIndex struct {
	byOutPoint map[wire.OutPoint]*entry
	byHeight   multimap[int32]
	byEstimate multimap[channel.Estimate]
	// confirmedBy is the highest ConfirmedAt that it has been given.
	confirmedBy int32
	scratch     []wire.OutPoint
}

func newIdleIndex() idleIndex {
	return idleIndex{byOutPoint: map[wire.OutPoint]*entry{}, byHeight: multimap[int32]{}, byEstimate: multimap[channel.Estimate]{}}
}

// put brings an idle channel's summary up to date. It refuses one that shares a funding outpoint with another.
func (x *idleIndex) put(e *entry, due channel.Due) bool {
	x.scratch = e.AppendFundings(x.scratch[:0])
	if !slices.Equal(x.scratch, e.watched) {
		if slices.ContainsFunc(x.scratch, func(o wire.OutPoint) bool { return x.byOutPoint[o] != nil && x.byOutPoint[o] != e }) {
			return false
		}
		x.watch(e, slices.Clone(x.scratch))
	}
	x.book(e, due)
	return true
}

func (x *idleIndex) remove(e *entry) {
	x.watch(e, nil)
	x.book(e, channel.Due{Height: channel.Never})
}

func (x *idleIndex) watch(e *entry, fundings []wire.OutPoint) {
	for _, o := range e.watched {
		delete(x.byOutPoint, o)
	}
	e.watched = fundings
	for _, o := range fundings {
		x.byOutPoint[o] = e
	}
}

func (x *idleIndex) book(e *entry, due channel.Due) {
	if due.Height != e.due.Height {
		x.byHeight.remove(e.due.Height, e)
		if due.Height != channel.Never {
			x.byHeight.add(due.Height, e)
		}
	}
	if due.Estimate != e.due.Estimate {
		x.byEstimate.remove(e.due.Estimate, e)
		if due.Estimate != (channel.Estimate{}) {
			x.byEstimate.add(due.Estimate, e)
		}
	}
	e.due, x.confirmedBy = due, max(x.confirmedBy, due.ConfirmedAt)
}

// Concerned activates the idle channels that must be given a block, and returns all that are active.
func (t *table) Concerned(b *chain.Block, estimate channel.Estimate) []*entry {
	x := &t.idle
	x.byHeight.each(func(height int32) bool { return height <= b.Height }, t.activate)
	x.byEstimate.each(func(e channel.Estimate) bool { return e != estimate }, t.activate)
	x.eachSpent(b, t.activate)
	if b.Height <= x.confirmedBy { // only a reorg deeper than chain.FinalDepth gets here
		for _, e := range t.ordered {
			if b.Height <= e.due.ConfirmedAt {
				t.activate(e)
			}
		}
		x.confirmedBy = b.Height - 1
	}
	return t.Active()
}

// eachSpent walks the block or the index, whichever is smaller.
func (x *idleIndex) eachSpent(b *chain.Block, visit func(*entry)) {
	if len(x.byOutPoint) <= b.Inputs() {
		for o, e := range x.byOutPoint {
			if b.Spender(o) != nil {
				visit(e)
			}
		}
		return
	}
	for _, tx := range b.Txs {
		for _, in := range tx.TxIn {
			if e := x.byOutPoint[in.PreviousOutPoint]; e != nil {
				visit(e)
			}
		}
	}
}

// RetireIdle follows a block that the active channels have been given. Those that are idle stop being active.
func (t *table) RetireIdle() {
	t.active = slices.DeleteFunc(t.Active(), func(e *entry) bool {
		if !e.isTouched {
			due := e.Due()
			e.isActive = !due.Idle() || !t.idle.put(e, due)
		}
		return !e.isActive
	})
	t.sorted = len(t.active)
}
