package shard

import (
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/prefetch"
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
	due    time.Time
	height int32
	// needed says that the channel had HTLCs when it was last saved, which spares a look at one that is done.
	needed bool
}

type vigils struct {
	watched []*entry
	due     time.Time
}

// saveWatched saves a channel, and watches it afresh if it has HTLCs and has changed. It returns what Save does.
func (s *shard) saveWatched(e *entry) (viewChanged bool) {
	e.vigil.needed = s.Coordinator && e.HasHTLCs()
	if !e.vigil.needed {
		return e.Save()
	}
	stirred := e.vigil.due.IsZero() || e.PaymentsChanged()
	viewChanged = e.Save()
	if stirred || viewChanged {
		s.keepVigil(e)
	}
	return viewChanged
}

func (s *shard) keepVigil(e *entry) {
	v, now := &e.vigil, s.shared.Now
	if v.due.IsZero() {
		v.height, s.vigils.watched = math.MaxInt32, append(s.vigils.watched, e)
	}
	v.since, v.due = now, group.Sooner(v.due, now.Add(quietFor))
	s.vigils.due = group.Sooner(s.vigils.due, v.due)
}

// lookIn visits the channels that are due.
func (s *shard) lookIn() {
	all, now := &s.vigils, s.shared.Now
	if all.due.IsZero() || now.Before(all.due) {
		return
	}
	all.due = time.Time{}
	prefetch.All(all.watched)
	all.watched = slices.DeleteFunc(all.watched, func(e *entry) bool {
		v := &e.vigil
		if !now.Before(v.due) || s.shared.Height >= v.height {
			v.due = s.look(e)
		}
		all.due = group.Sooner(all.due, v.due)
		return v.due.IsZero()
	})
	if soonest := now.Add(vigilEvery); !all.due.IsZero() && all.due.Before(soonest) {
		all.due = soonest
	}
}

// look probes a quiet peer, and wakes one that is silent or offline. It returns when to look again, or
// the zero time if the channel has no HTLC left.
func (s *shard) look(e *entry) (next time.Time) {
	if !e.vigil.needed {
		return next
	}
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

// vigilsSeeBlock has the next lookIn compare heights.
func (s *shard) vigilsSeeBlock() {
	if len(s.vigils.watched) > 0 {
		s.vigils.due = s.shared.Now
	}
}
