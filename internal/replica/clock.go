package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Invoices and quotes are dated on one machine and expire on another. So a machine whose clock is outvoted
// goes by the others', and is unfit to lead.

// clockTolerance is well over the time that a report takes to arrive.
const clockTolerance = 30 * time.Second

// clock is what a machine knows of the time beside its own. It is empty while the others do not agree among themselves.
type clock struct {
	agreed atomic.Pointer[reading]
	// sound is the last of this machine's readings that was near theirs.
	sound atomic.Pointer[time.Time]
	wrong atomic.Bool
	// met has, by machine, this one's age at its first packet, and then a negative number once their clocks are compared.
	met [MaxMachines]atomic.Int64
}

// reading is the date by other clocks, at a moment of this machine's monotonic one.
type reading struct {
	date, at  time.Time
	confirmed bool
}

// ahead is by how much a time from this machine's clock is later than the reading has it.
func (r reading) ahead(t time.Time) time.Duration { return t.Round(0).Sub(r.date) - t.Sub(r.at) }

// skew is zero unless a time from this machine's clock is far from the others'.
func (c *clock) skew(t time.Time) time.Duration {
	if r := c.agreed.Load(); r != nil && r.ahead(t).Abs() > clockTolerance {
		return r.ahead(t)
	}
	return 0
}

// steady returns now, or if that is outvoted, what the clock would say had it not jumped. Its monotonic reading is now's.
func (c *clock) steady(now time.Time) time.Time {
	if sound := c.sound.Load(); sound != nil && c.skew(now) != 0 {
		if carried := sound.Add(now.Sub(*sound)); c.skew(carried) == 0 {
			return carried
		}
	}
	return now
}

// confirmed reports whether others have agreed with this clock, and it has not jumped since.
func (c *clock) confirmed(now time.Time) bool {
	sound := c.sound.Load()
	return sound != nil && reading{date: sound.Round(0), at: *sound}.ahead(now).Abs() <= clockTolerance/2
}

// compare takes the other machines' readings. They count if most of all the clocks, this one included, are near their median.
// Of two clocks that differ, one that is confirmed outvotes one that is not.
func (c *clock) compare(now time.Time, others []reading) {
	var agreed *reading
	if len(others) > 0 {
		slices.SortFunc(others, func(a, b reading) int { return cmp.Compare(a.ahead(now), b.ahead(now)) })
		median, near := others[len(others)/2], 0
		for _, r := range others {
			if (r.ahead(now) - median.ahead(now)).Abs() <= clockTolerance/2 {
				near++
			}
		}
		alone := len(others) == 1 && (median.ahead(now).Abs() <= clockTolerance/2 || median.confirmed && !c.confirmed(now))
		if alone || 2*near > len(others)+1 {
			agreed = &median
		}
	}
	c.agreed.Store(agreed)
	wrong := c.skew(now) != 0
	if c.wrong.Store(wrong); !wrong && agreed != nil {
		c.sound.Store(&now)
	}
}

// Date returns the time of day, by the other machines' clocks if they outvote this one's. It is not for measuring a wait.
func (h *Host) Date() time.Time {
	now := time.Now()
	return now.Round(0).Add(-h.clock.skew(now))
}

// meetingTakes is how long a machine's first packets may be dropped for want of its date.
const meetingTakes = time.Second

// awaitsClock reports whether to drop a packet, since a machine that has started with a wrong clock must know that before it can lead.
func (h *Host) awaitsClock(machine int) bool {
	met := &h.clock.met[machine]
	if met.Load() < 0 {
		return false
	}
	age := time.Since(h.gossip.born)
	if met.CompareAndSwap(0, int64(age)) {
		h.gossip.due.Ring()
	}
	return age-time.Duration(met.Load()) < meetingTakes && met.Load() > 0
}

func (h *Host) meetClock(machine int) {
	if met := &h.clock.met[machine]; met.Load() >= 0 {
		h.compareClocks()
		met.Store(-1)
		h.gossip.due.Ring() // It needs an echo too.
	}
}

func (h *Host) compareClocks() {
	var others []reading
	for _, theirs := range h.recentReports() {
		// One that waited in a socket while this process was frozen shows that in its round trip.
		if theirs.roundTrip > 0 && theirs.roundTrip < clockTolerance/2 {
			others = append(others, reading{theirs.Date, theirs.at, theirs.DateConfirmed})
		}
	}
	was, now := h.clock.wrong.Load(), time.Now()
	if h.clock.compare(now, others); !was && h.clock.wrong.Load() {
		h.cfg.Log.Warn("this machine's clock is far from the others'", "ahead_by", h.clock.skew(now).Round(time.Second))
	}
}
