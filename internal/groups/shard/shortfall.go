package shard

import (
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// Any payer can cause a shortfall for free, and the events would push others out of the log.
const (
	shortfallsPerSecond = 0.1
	shortfallBurst      = 10
	// shortfallGap is for each peer.
	shortfallGap = 10 * time.Minute
)

// shortfalls paces a shard's Shortfall events.
type shortfalls struct {
	*host
	pace       *rate.Limiter
	unreported int
}

func newShortfalls(h *host) shortfalls {
	return shortfalls{host: h, pace: rate.NewLimiter(shortfallsPerSecond, shortfallBurst)}
}

// note tells the operator that a forward lacked capacity.
func (s *shortfalls) note(peer ln.NodeID, channel ln.ShortID, amount ln.Msat, reason string) {
	r, now := s.peers[peer], s.shared.Now
	if r != nil && now.Sub(r.fellShort).Abs() < shortfallGap || !s.pace.AllowN(now, 1) {
		s.unreported++
		return
	}
	if r != nil {
		r.fellShort = now
	}
	s.report(&op.Shortfall{Peer: peer, Channel: channel, Amount: amount, Reason: reason, Unreported: s.unreported})
	s.unreported = 0
}
