package core

import "slices"

// squashTicks is about how many ticks a round of squashing takes, so that no tick is long.
const squashTicks = 16

// squasher frees the records that wait for a checkpoint. It squashes all of a Core's groups in one round, because a
// follower's records share their memory with those that came in the same packet.
type squasher struct {
	// applied counts the bytes since the last round began.
	applied int
	// waiting has the groups that this round has yet to squash, and perTick is how many of them a tick takes.
	waiting []*replica
	perTick int
	// keeping counts the bytes that this round has left in memory, and kept those of the last.
	keeping, kept int
}

// squashSome goes on with a round, or begins one that is due.
func (c *Core) squashSome() {
	s := &c.squasher
	if len(s.waiting) == 0 {
		if c.SquashBytes == 0 || s.applied < c.SquashBytes {
			return
		}
		*s = squasher{waiting: slices.Clone(c.changed), perTick: len(c.changed)/squashTicks + 1, kept: s.kept}
	}
	left := s.perTick
	s.waiting = slices.DeleteFunc(s.waiting, func(r *replica) bool {
		if left == 0 || r.isAway() {
			return false
		}
		left, s.keeping = left-1, s.keeping+r.data.Squash()
		return true
	})
	if len(s.waiting) == 0 {
		c.noteKept(s.keeping)
	}
}

func (c *Core) noteKept(bytes int) {
	c.Meter.KeptBytes.Add(int64(bytes - c.squasher.kept))
	c.squasher.kept = bytes
}
