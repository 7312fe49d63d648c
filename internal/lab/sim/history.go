package sim

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/money/recovery"
	lnchannel "harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// position names an entry of a group's log.
type position struct{ term, index uint64 }

type entry struct {
	before position
	record []byte
	// sidelined is the machine that has no say after it, or core.Nobody.
	sidelined int
}

// history is what one group has made durable, worked out from the writes to its disks alone. It does
// not ask Raft or the gate, so it can judge them.
type history struct {
	*node
	entries map[position]entry
	// reached says how far each disk has flushed the entries of a term, while in that term.
	reached map[uint64]*[3]uint64
	// state has applied the entries up to at, which a majority of disks have flushed.
	state store.Group
	at    position
	terms []uint64 // of those entries
	// owned is the slots that this state serves, in a run with splits.
	owned slot.Set
}

func newHistory(n *node) *history {
	return &history{node: n, entries: map[position]entry{{}: {sidelined: core.Nobody}}, reached: map[uint64]*[3]uint64{}}
}

// history returns the one that the machine's writes count toward. Those of a superseded device count toward none.
func (m *machine) history(index group.Index) *history {
	if m.superseded {
		return newHistory(m.node)
	}
	return m.histories[index]
}

func (h *history) proposed(change *core.Change) {
	at := position{change.After.Term, change.After.Index}
	for _, e := range change.Entries {
		next := position{e.Term, at.index + 1}
		sidelined, err := e.Sidelines(h.entries[at].sidelined)
		h.must(err)
		h.entries[next], at = entry{at, e.Data, sidelined}, next
	}
}

func (h *history) flushed(machine int, change *core.Change) {
	last := position{change.After.Term, change.After.Index + uint64(len(change.Entries))}
	if n := len(change.Entries); n > 0 {
		last.term = change.Entries[n-1].Term
	}
	if last.term != change.Term {
		return
	}
	if h.reached[last.term] == nil {
		h.reached[last.term] = new([3]uint64)
	}
	h.reached[last.term][machine] = max(h.reached[last.term][machine], last.index)
}

// readDisks brings the histories of the groups that lead here up to date.
func (l *life) readDisks() {
	for index, h := range l.histories {
		if l.alive() && !l.amnesiac && !l.superseded && l.leads(group.Index(index)) {
			h.advance(l.terms[group.Index(index)])
		}
	}
}

// majority returns the last entry of a term that a majority of disks have flushed, given how far each has.
func (h *history) majority(term uint64, reached [3]uint64) position {
	slices.Sort(reached[:])
	return position{term, reached[len(reached)-1-len(h.machines)/2]}
}

func (h *history) advance(term uint64) {
	if h.reached[term] == nil {
		return
	}
	at := h.majority(term, *h.reached[term])
	var fresh []position
	for ; at.index > h.at.index; at = h.entries[at].before {
		fresh = append(fresh, at)
	}
	if at.index > 0 && h.terms[at.index-1] != at.term || len(fresh) > 0 && at != h.at {
		h.fail("%v's leader in term %d has gone on without a record that was durable", h.node, term)
		return
	}
	for _, next := range slices.Backward(fresh) {
		if !h.durable(next, h.reached[term]) {
			return
		}
		h.at, h.terms = next, append(h.terms, next.term)
		h.apply(h.entries[next].record)
	}
}

// durable reports whether an entry that two disks hold is durable. From the entry that sidelines a machine
// to the one that recalls it, that machine's disk is not one of the two: the others may restart without it.
func (h *history) durable(at position, reached *[3]uint64) bool {
	e := h.entries[at]
	sidelined := max(e.sidelined, h.entries[e.before].sidelined)
	return sidelined == core.Nobody || min(reached[(sidelined+1)%3], reached[(sidelined+2)%3]) >= at.index
}

// apply checks the channels that a record changes, since a crash could leave just this state.
func (h *history) apply(record []byte) {
	h.must(h.state.Apply(record))
	if h == h.histories[group.Control] {
		return
	}
	var changed []ln.ShortID
	owned, adopted := h.followOwnership(record)
	h.must(store.EachWrite(record, func(key, value []byte) {
		h.checkNoLostChannel(key, value)
		if alias, ok := lnchannel.AliasOfKey(key); ok && !slices.Contains(changed, alias) {
			changed = append(changed, alias)
		}
	}))
	for _, alias := range append(where(changed, owned), adopted...) {
		h.checkStored(alias, h.inspect(store.NewDraft(&h.state), alias))
	}
}

// inspect returns what a start on some rows would hold for a channel.
func (n *node) inspect(rows group.Store, alias ln.ShortID) *op.Commitments {
	return lnchannel.Inspect(&lnchannel.Env{
		Node: base.Node{Store: rows, Curve: n.curve, Ring: n.ring, Txs: base.LoadTxWatcher(rows), Coordinator: n == n.hub, Height: n.chain.Tip().Height, Trust: &recovery.Trust{}},
	}, alias)
}
