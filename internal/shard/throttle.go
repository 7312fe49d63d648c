package shard

import (
	"math"
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/prefetch"
)

// A payment that the hub refuses has still cost it half of what one that it forwards does, and comes
// back as a retry. So a hub that falls behind asks its peers to refuse a share of their own payments,
// which costs it nothing.
const (
	// adviceLasts is how long a peer keeps to a share. The hub repeats it after half of that.
	adviceLasts = 10 * time.Second
	// A peer that is sent nothing else is told once its share is wrong by this factor.
	staleBy = 1.5
	// Every peer is looked at once in each loadPeriod, in this many slices.
	adviceSlices = 10
)

var errThrottled = op.Errorf(op.Busy, "the channel's peer is overloaded, and has asked for fewer payments")

// advice is a share of new payments that one end of a connection has allowed the other.
type advice struct {
	share float64
	given time.Time
}

func (a advice) at(now time.Time) float64 {
	if now.Sub(a.given).Abs() >= adviceLasts {
		return 1
	}
	return a.share
}

// tour is a pass over all channels, to advise their peers.
type tour struct {
	next int
	due  time.Time
	// until is when the last advice lapses.
	until time.Time
}

// advise queues the shard's share for a peer that goes by one that is wrong by more than a factor.
func (s *shard) advise(r *remote, factor float64) {
	now, share := s.shared.Now, s.load.share
	told := r.advised.at(now)
	if share == 1 && told == 1 {
		return
	}
	stale := share == 1 || max(share/told, told/share) > factor || told < 1 && now.Sub(r.advised.given) > adviceLasts/2
	if stale && r.conn.Init.Has(lnwire.Settlements) {
		r.conn.Out = append(r.conn.Out, &lnwire.Throttle{Share: uint16(share * lnwire.WholeShare)})
		r.advised, s.tour.until = advice{share, now}, now.Add(adviceLasts)
	}
}

// shedLoad revises the share, and tells the next slice of peers. It returns when to do so again.
func (s *shard) shedLoad() (wake time.Time) {
	now, tour := s.shared.Now, &s.tour
	s.load.revise(now)
	if s.load.share == 1 && !now.Before(tour.until) {
		return wake
	}
	if now.Before(tour.due) && tour.due.Sub(now) <= loadPeriod {
		return tour.due
	}
	if tour.next >= len(s.channels) {
		tour.next = 0
	}
	slice := s.channels[tour.next:min(tour.next+len(s.channels)/adviceSlices+1, len(s.channels))]
	s.adviseAll(slice)
	tour.next, tour.due = tour.next+len(slice), now.Add(loadPeriod/adviceSlices)
	return tour.due
}

// adviseAll runs when there is no time to spare, and most of these peers are in no cache.
func (s *shard) adviseAll(list []*entry) {
	for _, e := range list {
		prefetch.Value(e)
	}
	for _, e := range list {
		prefetch.Value(&e.remote.conn)
		prefetch.Value(&e.remote.advised)
	}
	for _, e := range list {
		prefetch.Value(e.remote.conn)
	}
	for _, e := range list {
		if r := e.remote; r.conn != nil {
			s.advise(r, staleBy)
			s.flush(r)
		}
	}
}

// within draws whether a payment is among a share of them.
func (s *shard) within(share float64) bool {
	return share >= 1 || float64(s.env.Rand().Uint64()) < share*math.MaxUint64
}

// admits reports whether a payment that a peer has sent us may go on. One that takes advice has
// already refused its part.
func (s *shard) admits(r *remote) bool {
	return s.load.standing < swampedAt && (s.load.share >= 1 || r.conn != nil && r.conn.Init.Has(lnwire.Settlements) || s.within(s.load.share))
}

// Bars implements htlcswitch.Channels.
func (l *links) Bars(channel ln.ShortID, peer ln.NodeID) *op.Error {
	switch choices := l.choices(channel, peer); {
	case len(choices) == 0:
		return errNoChannel
	case !(*shard)(l).within(choices[0].remote.allowed.at(l.shared.Now)):
		return errThrottled
	}
	return nil
}
