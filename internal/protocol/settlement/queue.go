package settlement

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

const (
	// maxRounds is how many settlements may be in a round at once. Channels pause for a bounded time and
	// stragglers are dropped, so with no bound a large order overloads the hub into losing honest members.
	maxRounds = 16
	// After a round starts, the next waits this long for each of its members. Rounds that start together
	// take each step together, and payments wait behind every such burst.
	gapPerMember = 500 * time.Microsecond
)

// admit starts rounds for queued settlements while there is room. Those with the fewest transactions out
// go first, so that bumps starve nobody. Among them it takes one whose shard has the fewest rounds.
func (c *Coordinator) admit() (wake time.Time) {
	for {
		var waiting []*settlement
		rounds := 0
		for _, s := range c.open {
			if s.Phase == queued {
				waiting = append(waiting, s)
			} else if s.inRound() {
				rounds++
			}
		}
		if len(waiting) == 0 || rounds >= maxRounds {
			return time.Time{}
		}
		now := c.Env.Now()
		if now.Before(c.nextRound) {
			return c.nextRound
		}
		load := map[group.Index]int{}
		for _, s := range c.open {
			if s.inRound() {
				load[s.home()]++
			}
		}
		s := slices.MinFunc(waiting, func(a, b *settlement) int {
			return cmp.Or(len(a.Released)-len(b.Released), load[a.home()]-load[b.home()])
		})
		c.nextRound = now.Add(time.Duration(len(s.members)) * gapPerMember)
		s.allowWaits()
		if s.called() {
			s.enter(checking)
		} else {
			s.enter(calling)
		}
		s.advance()
	}
}

func (s *settlement) inRound() bool { return s.Phase > queued && s.Phase < watching }

// called reports whether the roll has been called, here or in the settlement that this was split from.
func (s *settlement) called() bool { return len(s.Released) > 0 || s.members[0].Part != nil }

// home is the shard of the first member. Members are taken in the order of their shards, so when there
// are many settlements it has most of them.
func (s *settlement) home() group.Index { return s.c.shardOf(s.members[0].Channel) }
