package move

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// A survey can find slots that the group had adopted in records that it has lost. It then takes their rows from its own copy,
// if that is complete, or from those that sources have kept. Like the survey this goes outside the mail, and the next leader begins again.

type (
	// fetch asks for the rows of some slots in a kept copy, from a key on.
	fetch struct {
		Round uint64   `cbor:"1,keyasint"`
		Copy  uint64   `cbor:"2,keyasint"`
		Slots slot.Set `cbor:"3,keyasint"`
		From  []byte   `cbor:"4,keyasint,omitempty"`
	}
	fetched struct {
		Fetch fetch `cbor:"1,keyasint"`
		Rows  []row `cbor:"2,keyasint,omitempty"`
		// Next is empty in the last chunk, which has the Marks.
		Next  []byte       `cbor:"3,keyasint,omitempty"`
		Marks []*mail.Mark `cbor:"4,keyasint,omitempty"`
		// Gone says that the copy is no longer kept.
		Gone bool `cbor:"5,keyasint,omitzero"`
	}
)

// loan is a copy that a group has offered.
type loan struct {
	kept
	keeper group.Index
}

// retrieval is one try at getting the rows of forgotten slots from other groups.
type retrieval struct {
	forgotten slot.Set
	// loans are those still to fetch, and next is where the first goes on.
	loans   []loan
	next    []byte
	askedAt time.Time
}

// bestLoans picks the newest copy of each slot, and returns the slots that have none.
func bestLoans(offers []loan, wanted slot.Set) (best []loan, lacking slot.Set) {
	for _, l := range slices.SortedStableFunc(slices.Values(offers), func(a, b loan) int { return cmp.Compare(b.Claim.Version, a.Claim.Version) }) {
		if l.Claim.Slots = l.Claim.Slots.Intersect(wanted); len(l.Claim.Slots) > 0 {
			best, wanted = append(best, l), wanted.Without(l.Claim.Slots)
		}
	}
	return best, wanted
}

// salvage readies the rows of forgotten slots. Until it is done, it returns when it is next due, or the zero time.
func (h *host) salvage(forgotten slot.Set) (wake time.Time, done bool) {
	if h.useOwnCopy(forgotten) {
		h.logForgotten(forgotten, true)
		return wake, true
	}
	loans, lacking := bestLoans(h.poll.loans, forgotten)
	r := h.poll.retrieval
	if r == nil || !slices.Equal(r.forgotten, forgotten) {
		if len(lacking) > 0 && len(except(h.silent(), group.Control)) > 0 { // One of those may have the only copy.
			h.warnIfStuck()
			return wake, false
		}
		r = &retrieval{forgotten: forgotten, loans: loans}
		h.poll.retrieval = r
		h.purge()
	}
	switch {
	case h.Sweep != nil:
		return h.sweepSome(), false
	case len(r.loans) > 0:
		return h.fetchSome(r), false
	}
	h.logForgotten(forgotten.Without(lacking), true)
	h.logForgotten(lacking, false)
	return wake, true
}

func (m *member) logForgotten(slots slot.Set, hasCopy bool) {
	if len(slots) > 0 {
		m.Log.Error("this group had adopted slots in records that it has lost", "group", m.self, "slots", slots, "has_older_copy", hasCopy)
	}
}

// useOwnCopy reports whether the group has gone back only to a moment at which it had all the rows.
func (h *host) useOwnCopy(forgotten slot.Set) bool {
	if in := h.In; in == nil || !in.Complete || !in.Proposal.Move.Slots.Covers(forgotten) {
		return false
	}
	err := h.target.mergeShared()
	if !errors.Is(err, keyspace.ErrNotNow) {
		return err == nil
	}
	var rows []row
	h.target.scanAside(func(key, value []byte) bool {
		rows = append(rows, row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	})
	h.takeOlder(rows)
	return true
}

// purge deletes what the group has of other slots, since part of a channel's rows could not be loaded.
func (h *host) purge() {
	if h.In != nil {
		h.In.Complete = false
	}
	h.startSweep()
	h.Sweep.Moves = nil // No letter can be sent yet. The control group asks again.
}

func (h *host) fetchSome(r *retrieval) (wake time.Time) {
	if l, now := r.loans[0], h.env.Now(); now.Sub(r.askedAt).Abs() >= askEvery {
		r.askedAt = now
		h.env.Send(l.keeper, &fetch{Round: h.poll.round, Copy: l.Copy, Slots: l.Claim.Slots, From: r.next})
	}
	return r.askedAt.Add(askEvery)
}

func (h *host) takeChunk(c *fetched) {
	r, f := h.poll.retrieval, c.Fetch
	if !h.Survey.Open || h.Sweep != nil || r == nil || len(r.loans) == 0 || f.Round != h.poll.round {
		return
	}
	l := r.loans[0]
	switch {
	case f.Copy != l.Copy || !slices.Equal(f.Slots, l.Claim.Slots) || !bytes.Equal(f.From, r.next):
		return
	case c.Gone:
		h.poll = poll{named: h.poll.named}
		return
	}
	h.takeOlder(c.Rows)
	h.box.Inherit(c.Marks)
	if r.next, r.askedAt = c.Next, (time.Time{}); len(c.Next) == 0 {
		h.doubtEpoch(l.Epoch)
		r.loans = r.loans[1:]
	}
}

// takeOlder stores rows that are from another moment than the group's own.
func (h *host) takeOlder(rows []row) {
	for _, r := range rows {
		if isShared(r.Key, h.dir) {
			keyspace.Rejoin(h.env, r.Key, r.Value)
		} else {
			h.env.Put(r.Key, r.Value)
		}
	}
}

// doubtEpoch has the shard's counts go on from those of a copy, so that none of its channels passes for current.
func (h *host) doubtEpoch(theirs epoch) {
	if ours := h.epoch(); ours.Overrides <= theirs.Overrides {
		h.Offset.Overrides += theirs.Overrides + 1 - ours.Overrides
	}
	if h.Vacant {
		h.Offset.Rollbacks = theirs.Rollbacks
	}
	h.dirty = true
}
