package shard

import (
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// A hub watches each channel that has HTLCs, because one that expires on a sleeping phone closes it.
const (
	// lookEvery batches the looks, so that payments cause no Steps of their own.
	lookEvery = 250 * time.Millisecond
	// quietFor is the silence that earns a probe. Once the preimage is known nobody waits, and either end may linger.
	quietFor        = time.Second
	quietForSettled = 3 * time.Second
	// Wakes for a peer that does not come are ever further apart. News for it brings the next one
	// forward, but not to less than soonestRewake after the last.
	soonestRewake = 10 * time.Second
	firstRewake   = 30 * time.Second
	lastRewake    = time.Hour
	closeRewake   = 24 * time.Hour
)

// watch is the waker's note on one channel. It is not stored: a new leader starts afresh.
type watch struct {
	// since is when the channel last changed, and woken when it last raised a wake.
	since, woken time.Time
	// The next look is at due, which is zero if it is not watched, or at the block height.
	due    booking
	height int32
	// needed says that the channel had HTLCs when it was last saved, which spares a look at one that is done.
	needed bool
	// restsUntil, if set, says that it then had only settled HTLCs, which both ends leave until that time.
	restsUntil time.Time
}

// waker is the service that pings the peers whose HTLCs are unfinished, and has them woken if they do not answer.
type waker struct {
	*host
	liveness *liveness
	watched  agenda
	due      time.Time
}

func (s *waker) start(r *service.Registry) {
	r.OnBlock(s.block)
	r.OnStep(service.Review, s.lookIn)
}

// saveWatched saves a channel, and watches it afresh if it has HTLCs and has changed. It returns what Save does.
func (s *waker) saveWatched(e *entry) (viewChanged bool) {
	e.watch.needed = s.Coordinator && e.NeedsPeer()
	if !e.watch.needed {
		return e.Save()
	}
	stirred := e.watch.due.at.IsZero() || e.PaymentsChanged()
	viewChanged = e.Save()
	if stirred || viewChanged {
		s.watchAfresh(e)
	}
	s.noteRest(e)
	return viewChanged
}

// noteRest finds out, while a channel is in the cache, whether the next look at it would only find it resting. Most would.
func (s *waker) noteRest(e *entry) {
	e.watch.restsUntil = time.Time{}
	if e.MidRound() {
		return
	}
	if h := e.Unfinished(); h.Settled && s.shared.Now.Before(h.RestsUntil) {
		e.watch.restsUntil = h.RestsUntil
		s.lookAgainBefore(&e.watch, h)
	}
}

func (s *waker) watchAfresh(e *entry) {
	v, now := &e.watch, s.shared.Now
	if v.due.at.IsZero() {
		v.height = math.MaxInt32
	}
	v.since = now
	s.lookBy(e, now.Add(quietFor))
}

func (s *waker) lookBy(e *entry, at time.Time) {
	s.watched.book(e, &e.watch.due, at)
	s.due = group.Sooner(s.due, at)
}

// lookIn visits the channels that are due.
func (s *waker) lookIn() (next time.Time) {
	now := s.shared.Now
	if s.due.IsZero() || now.Before(s.due) {
		return s.due
	}
	due := s.watched.take(now)
	prefetch.All(due)
	due = slices.DeleteFunc(due, func(e *entry) bool {
		v := &e.watch
		rests := v.needed && now.Before(v.restsUntil) && s.shared.Height < v.height
		if rests {
			s.watched.book(e, &v.due, v.restsUntil.Add(quietFor))
		}
		return rests || !v.needed
	})
	warm(due)
	for _, e := range due {
		s.watched.book(e, &e.watch.due, s.look(e))
	}
	s.due = s.watched.next()
	if soonest := now.Add(lookEvery); !s.due.IsZero() && s.due.Before(soonest) {
		s.due = soonest
	}
	return s.due
}

// look probes a quiet peer, and wakes one that is silent or offline. It returns when to look again.
func (s *waker) look(e *entry) (next time.Time) {
	v, r, now := &e.watch, e.remote, s.shared.Now
	h, age := e.Unfinished(), now.Sub(v.since)
	switch {
	case h.Settled && now.Before(h.RestsUntil):
		s.lookAgainBefore(v, h)
		return h.RestsUntil.Add(quietFor)
	case e.Online() && !s.liveness.silent(r):
		patience := quietFor
		if h.Settled {
			patience = quietForSettled
		}
		if r.probed.IsZero() { // Silence costs a system call.
			if silence := r.link.Silence(); silence < patience {
				s.lookAgainBefore(v, h)
				return now.Add(max(patience-silence, min(2*(age-patience), lastRewake)))
			}
		}
		s.liveness.probe(r)
		return now.Add(lookEvery)
	case !e.Online() && now.Before(s.started.Add(reconnectTime)):
		return s.started.Add(reconnectTime)
	case s.shared.Height < v.height && r.heard.Before(v.woken) && now.Before(v.woken.Add(soonestRewake)):
		return v.woken.Add(soonestRewake)
	}
	s.wake(e, op.Wake{Reason: op.WakeHTLC, Hash: h.Hash, Amount: h.Amount, Expiry: h.Expiry})
	v.woken = now
	s.lookAgainBefore(v, h)
	return now.Add(min(max(age, firstRewake), lastRewake))
}

// lookAgainBefore asks for a look when half the blocks to the deadline are gone, however fast they come.
// After the deadline each block may be the peer's last chance.
func (s *waker) lookAgainBefore(v *watch, h channel.Unfinished) {
	v.height = math.MaxInt32
	if h.Threatens {
		v.height = s.shared.Height + max(h.Left/2, 1)
	}
}

// block has the next lookIn visit the channels whose height has come.
func (s *waker) block(b *chain.Block) (changed bool) {
	for _, e := range s.table.Active() {
		if !e.watch.due.at.IsZero() && b.Height >= e.watch.height {
			s.lookBy(e, s.shared.Now)
		}
		if s.closeOverdue(e) {
			s.wakeFor(e, op.Wake{Reason: op.WakeClose})
		}
	}
	return false
}

// closeOverdue reports whether a cooperative close has waited long for a peer that is offline.
func (s *waker) closeOverdue(e *entry) bool {
	now := s.shared.Now
	return e.Status() == op.ChannelClosing && !e.Closing.Signed() && !e.Online() && now.Sub(s.started) > reconnectTime && now.Sub(e.watch.woken) >= closeRewake
}

// wakeFor has a hub's customer woken for something other than an HTLC, unless it is known to be running.
func (s *waker) wakeFor(e *entry, w op.Wake) {
	running := e.Online() && s.liveness.heardLately(e.remote)
	retried := w.Reason == op.WakePayment && s.shared.Now.Sub(e.watch.woken).Abs() < soonestRewake
	if s.Coordinator && !running && !retried && !s.Named.Routes(e.Peer) {
		e.watch.woken = s.shared.Now
		s.wake(e, w)
	}
}
