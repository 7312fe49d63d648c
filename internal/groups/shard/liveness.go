package shard

import (
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// A suspended phone keeps its socket open, so a link says only that the peer once ran. journal/awake.md
// has the reasons for these times.
const (
	// heardWithin is how long a peer's last word vouches for it. One that expects a payment pings every second.
	heardWithin = 1500 * time.Millisecond
	// answerWithin is how long a probe may take before the peer counts as asleep.
	answerWithin = time.Second
	// gapShadow is how long after a gap in our running a link may still be dating old input by when it was read.
	gapShadow = 5 * time.Second
)

// presence is what a link has shown of whether its peer is running.
type presence struct {
	// heard is when the shard last had input from it, and probed when it was sent a ping that is still unanswered.
	heard, probed time.Time
	// ran is the latest time at which the peer is known to have been running. Input may be much older than heard.
	ran time.Time
	// probedIn is the Step that sent the ping, and answeredAfter the latest of our gaps that an answer has followed.
	probedIn      uint64
	answeredAfter time.Time
}

// liveness tells the peers that are running from those that only have a socket open, and pings those in doubt.
type liveness struct {
	*host
	steps uint64
	// holding says that the last Step left events waiting for the chain.
	holding bool
}

// awake reports whether a channel is online and its peer is known to be running.
func (s *liveness) awake(e *entry) bool { return e.Online() && s.heardLately(e.remote) }

// heardLately asks the link when input last arrived, since it may have waited for the chain or through a stall, and its
// sender been suspended since. That takes a system call, so it is asked only of payees, and its answer is kept.
func (s *liveness) heardLately(r *remote) bool {
	if r.link == nil || !r.probed.IsZero() || s.shadowed(r) {
		return false
	}
	now := s.shared.Now
	if now.Sub(r.ran).Abs() >= heardWithin {
		r.ran = now.Add(-r.link.Silence())
	}
	return now.Sub(r.ran).Abs() < heardWithin
}

// shadowed reports whether a peer's last word may have waited in its socket while we were not running.
func (s *liveness) shadowed(r *remote) bool {
	awake := s.blocks.Awake()
	return !awake.Equal(r.answeredAfter) && s.shared.Now.Sub(awake).Abs() < gapShadow
}

// probe asks a connected peer for a sign of life. Its channels are touched when one comes.
func (s *liveness) probe(r *remote) {
	if r.link != nil && r.probed.IsZero() {
		r.probed, r.probedIn = s.shared.Now, s.steps
		s.env.Emit(group.Free{}, r.link.Probe)
	}
}

// silent reports whether a peer has left a probe unanswered for too long.
func (s *liveness) silent(r *remote) bool {
	return !r.probed.IsZero() && s.shared.Now.Sub(r.probed).Abs() >= answerWithin
}

// hear follows each input, and ends a probe that it answers.
func (s *liveness) hear(r *remote) {
	now := s.shared.Now
	if r.probed.IsZero() {
		r.heard = now
		return
	}
	if r.probedIn == s.steps {
		return // the ping has yet to leave
	}
	arrived := now.Add(-r.link.Silence())
	if now.Sub(arrived) >= heardWithin && arrived.Before(r.probed) {
		s.env.Emit(group.Free{}, r.link.Probe) // it is older than the ping, whose answer the link would now keep to itself
		return
	}
	r.answeredAfter = s.blocks.Awake()
	s.table.UseAll(r)
	if !s.holding {
		arrived = now // or a hub that is behind would find every answer stale
	}
	r.heard, r.ran, r.probed = arrived, arrived, time.Time{}
}
