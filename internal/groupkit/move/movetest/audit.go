// Package movetest checks moves of slots, in the tests of any state machine.
package movetest

import (
	"crypto/sha256"
	"fmt"
	"maps"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
)

// Audit returns a move.Config.Audit that calls fail unless the target adopts exactly the rows that the source handed over.
func Audit(fail func(format string, args ...any)) func(group.Env, *slot.Directory, move.Move) {
	handed := map[uint64]digests{}
	return func(env group.Env, dir *slot.Directory, m move.Move) {
		sums := digest(env, dir, m)
		if env.Self() == m.From { // The last one counts, since a crash may undo an earlier.
			handed[m.ID] = sums
			return
		}
		// A second copy may leave out slots that have moved on.
		want := maps.Clone(handed[m.ID])
		maps.DeleteFunc(want, func(p place, _ [sha256.Size]byte) bool { return !p.shared && !m.Slots.Has(p.slot) })
		if !maps.Equal(sums, want) {
			fail("group %d adopted slots %v with other rows than group %d handed over", m.To, m.Slots, m.From)
		}
	}
}

// digests has a hash of each slot's rows, and one of the shared rows.
type digests map[place][sha256.Size]byte

type place struct {
	shared bool
	slot   slot.Slot
}

func digest(s group.Store, dir *slot.Directory, m move.Move) digests {
	sums := digests{}
	add := func(p place, key, value []byte) {
		sums[p] = sha256.Sum256(fmt.Appendf(nil, "%x %d %d %s%s", sums[p], len(key), len(value), key, value))
	}
	s.Scan(nil, nil, func(key, value []byte) bool {
		switch class, at := keyspace.Place(key, dir); {
		case class == keyspace.Shared && !m.Merge:
			add(place{shared: true}, key, value)
		case class == keyspace.Owned && m.Slots.Has(at):
			add(place{slot: at}, key, value)
		}
		return true
	})
	return sums
}
