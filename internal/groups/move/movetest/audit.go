// Package movetest checks moves of slots, in the tests of any state machine.
package movetest

import (
	"crypto/sha256"
	"fmt"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/move"
	"harborlane.example/spliced/internal/groups/slot"
)

// Audit returns a move.Config.Audit that calls fail unless the target adopts exactly the rows that the source handed over.
func Audit(fail func(format string, args ...any)) func(group.Env, *slot.Directory, move.Move) {
	handed, slots := map[uint64]string{}, map[uint64]slot.Set{}
	return func(env group.Env, dir *slot.Directory, m move.Move) {
		sum := digest(env, dir, m)
		if env.Self() == m.From { // The last one counts, since a crash may undo an earlier.
			handed[m.ID], slots[m.ID] = sum, m.Slots
		} else if sum != handed[m.ID] && m.Slots.Covers(slots[m.ID]) { // A second copy may leave out slots that have moved on.
			fail("group %d adopted slots %v with other rows than group %d handed over", m.To, m.Slots, m.From)
		}
	}
}

func digest(s group.Store, dir *slot.Directory, m move.Move) string {
	sum := sha256.New()
	s.Scan(nil, nil, func(key, value []byte) bool {
		if class, at := keyspace.Place(key, dir); class == keyspace.Shared && !m.Merge || class == keyspace.Owned && m.Slots.Has(at) {
			fmt.Fprintf(sum, "%d %d %s%s", len(key), len(value), key, value)
		}
		return true
	})
	return string(sum.Sum(nil))
}
