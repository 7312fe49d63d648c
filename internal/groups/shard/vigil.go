package shard

import (
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/op"
)

// A hub watches each channel that has HTLCs, because one that expires on a sleeping phone closes it.
const (
	// vigilEvery batches the looks, so that payments cause no Steps of their own.
	vigilEvery = 250 * time.Millisecond
	// quietFor is the silence that earns a probe. Once the preimage is known nobody waits, and either end may linger.
	quietFor        = time.Second
	quietForSettled = 3 * time.Second
	// Wakes for a peer that does not come are ever further apart. News for it brings the next one
	// forward, but not to less than soonestRewake after the last.
	soonestRewake = 10 * time.Second
	firstRewake   = 30 * time.Second
	lastRewake    = time.Hour
)

// vigil is the watch over one channel. It is not stored: a new leader starts afresh.
type vigil struct {
	// since is when the channel last changed, and woken when it last raised a wake.
	since, woken time.Time
	// The next look is at due, which is zero if it is not watched, or at the block height.
	due    booking
	height int32
	// needed says that the channel had HTLCs when it was last saved, which spares a look at one that is done.
	needed bool
}

type vigils struct {
	watched agenda
	due     time.Time
}

// saveWatched saves a channel, and watches it afresh if it has HTLCs and has changed. It returns what Save does.
func (s *shard) saveWatched(e *entry) (viewChanged bool) {
	e.vigil.needed = s.Coordinator && e.NeedsPeer()
	if !e.vigil.needed {
		return e.Save()
	}
	stirred := e.vigil.due.at.IsZero() || e.PaymentsChanged()
	viewChanged = e.Save()
	if stirred || viewChanged {
		s.keepVigil(e)
	}
	return viewChanged
}

func (s *shard) keepVigil(e *entry) {
	v, now := &e.vigil, s.shared.Now
	if v.due.at.IsZero() {
		v.height = math.MaxInt32
	}
	v.since = now
	s.lookBy(e, now.Add(quietFor))
}

func (s *shard) lookBy(e *entry, at time.Time) {
	s.vigils.watched.book(e, &e.vigil.due, at)
	s.vigils.due = group.Sooner(s.vigils.due, at)
}

// lookIn visits the channels that are due.
func (s *shard) lookIn() {
	all, now := &s.vigils, s.shared.Now
	if all.due.IsZero() || now.Before(all.due) {
		return
	}
	due := slices.DeleteFunc(all.watched.take(now), func(e *entry) bool { return !e.vigil.needed })
	warm(due)
	for _, e := range due {
		all.watched.book(e, &e.vigil.due, s.look(e))
	}
	all.due = all.watched.next()
	if soonest := now.Add(vigilEvery); !all.due.IsZero() && all.due.Before(soonest) {
		all.due = soonest
	}
}

// look probes a quiet peer, and wakes one that is silent or offline. It returns when to look again.
func (s *shard) look(e *entry) (next time.Time) {
	v, r, now := &e.vigil, e.remote, s.shared.Now
	h, age := e.Unfinished(), now.Sub(v.since)
	switch {
	case h.Settled && now.Before(h.RestsUntil):
		s.lookAgainBefore(v, h)
		return h.RestsUntil.Add(quietFor)
	case e.Online() && !s.silent(r):
		patience := quietFor
		if h.Settled {
			patience = quietForSettled
		}
		if silence := r.link.Silence(); r.probed.IsZero() && silence < patience {
			s.lookAgainBefore(v, h)
			return now.Add(max(patience-silence, min(2*(age-patience), lastRewake)))
		}
		s.probe(r)
		return now.Add(vigilEvery)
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
func (s *shard) lookAgainBefore(v *vigil, h channel.Unfinished) {
	v.height = math.MaxInt32
	if h.Threatens {
		v.height = s.shared.Height + max(h.Left/2, 1)
	}
}

// vigilSeesBlock has the next lookIn visit a channel whose height has come.
func (s *shard) vigilSeesBlock(e *entry) {
	if v := &e.vigil; !v.due.at.IsZero() && s.shared.Height >= v.height {
		s.lookBy(e, s.shared.Now)
	}
}
