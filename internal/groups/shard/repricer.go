package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/fees"
)

const (
	// repriceBatches is the most batches into which a shard divides the channels that have to follow the market.
	repriceBatches = 512
	// repriceEvery is the time between batches of channels that still pay the market's rate.
	repriceEvery = 50 * time.Millisecond
)

// repricer is the service that has idle channels follow the feerate estimate. A busy channel does that with its next
// payment. An idle one needs a round of signatures, and all of them at once would hold up the payments. So those that
// pay under the market get one batch in each Step, with no time between. The rest follow slowly, which lets many ride
// on a payment, and take several moves of the market in one update. See journal/fee-storm.md.
type repricer struct {
	*host
	trend fees.Trend
	// listedAt is the estimate for which the queues were made. Each has the most exposed channel first.
	listedAt         channel.Estimate
	underMarket, due []*entry
	batch            int
	// lastDue is when a batch was last taken from due.
	lastDue time.Time
}

func (s *repricer) start(registry *service.Registry) {
	registry.OnStep(service.Prepare, s.tick)
	// A channel that could not act in its turn stays active, and so gets another after each block.
	registry.OnBlock(func(*chain.Block) bool {
		s.list(s.table.Active())
		return false
	})
}

// noteEstimate comes before any channel sees a new estimate.
func (s *repricer) noteEstimate() {
	s.trend.Observe(s.shared.Market(), s.shared.Tip)
	s.shared.Climbing = s.trend.Climbing()
}

func (s *repricer) list(channels []*entry) {
	s.underMarket, s.due = nil, nil
	for e := range warmed(channels) {
		switch e.FeeUrgency() {
		case fees.UnderMarket:
			s.underMarket = append(s.underMarket, e)
		case fees.Due:
			s.due = append(s.due, e)
		case fees.Optional:
		}
	}
	for _, queue := range [...][]*entry{s.underMarket, s.due} {
		slices.SortStableFunc(queue, func(a, b *entry) int { return channel.CompareExposure(a.Channel, b.Channel) })
	}
	s.batch = 1 + (len(s.underMarket)+len(s.due))/repriceBatches
}

// connectedChannels leaves out those of offline peers, which cannot follow the estimate, without a look at them.
func (s *repricer) connectedChannels() []*entry {
	return slices.DeleteFunc(slices.Clone(s.table.From(0)), func(e *entry) bool { return e.remote.link == nil })
}

func (s *repricer) tick() (wake time.Time) {
	if estimate := s.shared.Estimate(); estimate != s.listedAt {
		s.listedAt = estimate
		s.list(s.connectedChannels())
	}
	now := s.shared.Now
	switch {
	case len(s.underMarket) > 0:
		s.underMarket = s.takeBatch(s.underMarket)
	case len(s.due) > 0 && now.Sub(s.lastDue).Abs() >= repriceEvery:
		s.due, s.lastDue = s.takeBatch(s.due), now
	}
	switch {
	case len(s.underMarket) > 0:
		return now
	case len(s.due) > 0:
		return now.Add(max(0, repriceEvery-now.Sub(s.lastDue).Abs()))
	}
	return wake
}

// takeBatch advances the first channels of a queue that still need it, and returns the rest.
func (s *repricer) takeBatch(queue []*entry) []*entry {
	taken := 0
	for i, e := range queue {
		if taken == s.batch {
			return queue[i:]
		}
		if !e.gone && e.FeeUrgency() != fees.Optional {
			s.table.Touch(e)
			taken++
		}
	}
	return nil
}
