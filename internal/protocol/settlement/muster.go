package settlement

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/letters"
)

const (
	// musterGrace lets a request that a phone made just before the order reach its shard.
	musterGrace = 300 * time.Millisecond
	// musterGap is how long a shard that has no leader can hold up the others. Its channels then get
	// settlements of their own, if it answers within musterLife. The caller waits musterAnswerBy for those.
	musterGap      = 2500 * time.Millisecond
	musterAnswerBy = 10 * time.Second
	musterLife     = 5 * time.Minute
	// priceRetry is how often a muster that waits for the market's rate looks again.
	priceRetry = time.Second
)

// muster finds the members for one order to settle. It is not stored: if the leader changes, the
// caller repeats its request, and the next leader repeats the timer's.
type muster struct {
	id  uint64
	key string
	// rate is zero until the market's is known, and nobody is asked before that.
	rate   ln.FeeRate
	budget ln.Sat
	// ordered is false for the timer's.
	ordered bool
	calls   []*group.Call
	// The slots that are missing have been asked so many times, and are again at next.
	began, next time.Time
	asks        int
	missing     slot.Set
	// waiters have no settlement yet. ids has those that were begun, and justTaken counts the members of the last lot.
	waiters   []letters.Waiter
	ids       []uint64
	justTaken int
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
	i := slices.IndexFunc(c.musters, func(m *muster) bool { return m.ordered && m.key == r.Key })
	if i < 0 {
		i = len(c.musters)
		c.startMuster(r)
	}
	c.musters[i].ordered, c.musters[i].calls = true, append(c.musters[i].calls, call)
}

func (c *Coordinator) startMuster(r *op.Settle) {
	now := c.Env.Now()
	c.musters = append(c.musters, &muster{
		id: c.Env.Rand().Uint64(), key: r.Key, rate: c.rateFor(r.FeeRate),
		budget: cmp.Or(r.FeeBudget, c.Fees.Budget), began: now, next: now.Add(musterGrace), missing: slot.All(), ids: []uint64{},
	})
}

// rateFor returns zero if no rate is named and the market's is unknown.
func (c *Coordinator) rateFor(named ln.FeeRate) ln.FeeRate {
	if named == 0 && c.Unpriced() {
		return 0
	}
	return max(cmp.Or(named, c.Chain.FeeRate()), ln.MinFeeRate)
}

// Mustered takes a shard's answer to a muster.
func (c *Coordinator) Mustered(answer *letters.Mustered) {
	for _, m := range c.musters {
		if m.id != answer.ID {
			continue
		}
		for _, w := range answer.Channels {
			if m.missing.Has(c.Slots.OfKey(w.Peer[:])) { // A slot that was asked twice counts once.
				m.waiters = append(m.waiters, w)
			}
		}
		m.missing = m.missing.Without(answer.Slots)
	}
}

func (c *Coordinator) tickMusters() (wake time.Time) {
	now := c.Env.Now()
	c.musters = slices.DeleteFunc(c.musters, func(m *muster) bool {
		if m.rate == 0 {
			if m.rate, m.began = c.rateFor(0), now; m.rate == 0 {
				wake = group.Sooner(wake, now.Add(priceRetry))
				return false
			}
		}
		due, age := !now.Before(m.next), now.Sub(m.began)
		over := m.asks > 0 && (len(m.missing) == 0 || age >= musterLife)
		if over || due && m.asks > 0 {
			c.settleWaiters(m)
		}
		if over || due && age >= musterAnswerBy {
			c.answerMuster(m)
		}
		if over {
			if !m.ordered {
				c.head.Mustering = false
				c.saveHead()
			}
			return true
		}
		if due {
			// Again and again, since a shard's next leader does not know that it was asked.
			m.asks, m.next = m.asks+1, now.Add(musterGap*time.Duration(1+m.asks/8))
			for shard, part := range c.Slots.Divide(&letters.Muster{ID: m.id, Sleepers: c.Wait > 0, Slots: m.missing}) {
				c.Tell(shard, part.(*letters.Muster))
			}
		}
		wake = group.Sooner(wake, m.next)
		return false
	})
	return wake
}

// settleWaiters begins settlements for the channels that have been named so far.
func (c *Coordinator) settleWaiters(m *muster) {
	waiters := slices.DeleteFunc(m.waiters, func(w letters.Waiter) bool { return c.taken(w.Channel) })
	slices.SortFunc(waiters, func(a, b letters.Waiter) int { return cmp.Compare(a.Channel, b.Channel) })
	// Sleepers go last, so that as few settlements as possible wait for them.
	waiters = append(slices.DeleteFunc(slices.Clone(waiters), func(w letters.Waiter) bool { return w.Asleep }),
		slices.DeleteFunc(waiters, func(w letters.Waiter) bool { return !w.Asleep })...)
	m.waiters, m.justTaken = nil, len(waiters)
	for _, batch := range c.batches(waiters) {
		members := make([]*member, len(batch))
		for i, w := range batch {
			members[i] = &member{Waiter: w}
		}
		s := c.begin(members, m.rate, m.budget)
		s.advance()
		m.ids = append(m.ids, s.ID)
	}
	if m.ordered && len(waiters) > 0 {
		c.Env.Put(orderKey(m.key), codec.Marshal(m.ids))
	}
}

func (c *Coordinator) answerMuster(m *muster) {
	if len(m.calls) == 0 {
		return
	}
	c.Env.Put(orderKey(m.key), codec.Marshal(m.ids))
	answer := c.views(m.ids)
	// The shards have yet to report that these channels wait no longer.
	answer.Waiting = max(0, answer.Waiting-m.justTaken)
	for _, call := range m.calls {
		call.Reply(answer)
	}
	m.calls = nil
}

func (c *Coordinator) views(ids []uint64) *op.Settlements {
	list := c.listing()
	for _, id := range ids {
		list.Settlements = append(list.Settlements, *c.view(id))
	}
	return list
}
