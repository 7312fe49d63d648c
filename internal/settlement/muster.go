package settlement

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const (
	// musterGrace lets a request that a phone made just before the order reach its shard.
	musterGrace = 300 * time.Millisecond
	// musterTimeout is how long a shard that has no leader can hold up the others.
	musterTimeout = 2500 * time.Millisecond
)

// muster finds the members for one order to settle. It is not stored: if the leader changes, the
// caller repeats its request, and the next leader repeats the timer's.
type muster struct {
	id       uint64
	key      string
	rate     ln.FeeRate
	budget   ln.Sat
	calls    []*group.Call
	deadline time.Time
	asked    bool
	answers  int
	waiters  []letters.Waiter
}

// Ordered reports whether the Settle with a key is under way or done.
func (c *Coordinator) Ordered(key string) bool {
	return c.Env.Get(orderKey(key)) != nil || slices.ContainsFunc(c.musters, func(m *muster) bool { return m.key == key })
}

func (c *Coordinator) settle(r *op.Settle, call *group.Call) {
	if data := c.Env.Get(orderKey(r.Key)); data != nil {
		call.Reply(c.views(*codec.Stored[[]uint64](data)))
		return
	}
	i := slices.IndexFunc(c.musters, func(m *muster) bool { return m.key == r.Key })
	if i < 0 {
		i = len(c.musters)
		c.startMuster(r)
	}
	c.musters[i].calls = append(c.musters[i].calls, call)
}

func (c *Coordinator) startMuster(r *op.Settle) {
	c.musters = append(c.musters, &muster{
		id: c.Env.Rand().Uint64(), key: r.Key, rate: max(cmp.Or(r.FeeRate, c.Chain.FeeRate()), ln.MinFeeRate),
		budget: cmp.Or(r.FeeBudget, c.Fees.Budget), deadline: c.Env.Now().Add(musterGrace),
	})
}

// Mustered takes a shard's answer to a muster.
func (c *Coordinator) Mustered(answer *letters.Mustered) {
	for _, m := range c.musters {
		if m.id == answer.ID {
			m.answers++
			m.waiters = append(m.waiters, answer.Channels...)
		}
	}
}

func (c *Coordinator) tickMusters() (wake time.Time) {
	now := c.Env.Now()
	c.musters = slices.DeleteFunc(c.musters, func(m *muster) bool {
		late := !now.Before(m.deadline)
		if !m.asked && late {
			m.asked, m.deadline = true, now.Add(musterTimeout)
			for shard := range c.Shards {
				c.Tell(group.Shard(shard), &letters.Muster{ID: m.id, Sleepers: c.Wait > 0})
			}
		} else if late || m.answers == c.Shards {
			c.finishMuster(m)
			return true
		}
		wake = group.Sooner(wake, m.deadline)
		return false
	})
	return wake
}

func (c *Coordinator) finishMuster(m *muster) {
	// A settlement that is still looking for its coin has not told its channels that they are taken.
	waiters := slices.DeleteFunc(m.waiters, func(w letters.Waiter) bool {
		return slices.ContainsFunc(c.open, func(s *settlement) bool {
			m := s.byChannel[w.Channel]
			return s.Phase <= calling && m != nil && m.LeftOut == ""
		})
	})
	slices.SortFunc(waiters, func(a, b letters.Waiter) int { return cmp.Compare(a.Channel, b.Channel) })
	// Sleepers go last, so that as few settlements as possible wait for them.
	waiters = append(slices.DeleteFunc(slices.Clone(waiters), func(w letters.Waiter) bool { return w.Asleep }),
		slices.DeleteFunc(waiters, func(w letters.Waiter) bool { return !w.Asleep })...)
	ids := []uint64{}
	for batch := range slices.Chunk(waiters, c.MaxMembers) {
		members := make([]*member, len(batch))
		for i, w := range batch {
			members[i] = &member{Waiter: w}
		}
		s := c.begin(members, m.rate, m.budget)
		s.advance()
		ids = append(ids, s.ID)
	}
	if len(m.calls) > 0 {
		c.Env.Put(orderKey(m.key), codec.Marshal(ids))
	} else {
		c.head.Mustering = false
		c.saveHead()
	}
	answer := c.views(ids)
	// The shards have yet to report that these channels wait no longer.
	answer.Waiting = max(0, answer.Waiting-len(waiters))
	for _, call := range m.calls {
		call.Reply(answer)
	}
}

func (c *Coordinator) views(ids []uint64) *op.Settlements {
	list := c.listing()
	for _, id := range ids {
		list.Settlements = append(list.Settlements, *c.view(id))
	}
	return list
}
