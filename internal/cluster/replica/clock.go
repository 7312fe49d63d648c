package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Invoices and quotes are dated on one machine and expire on another. So a machine whose clock is outvoted
// goes by the others', and is unfit to lead. If the clocks differ and none is outvoted, the date is unknown.

// clockTolerance is well over the time that a report takes to arrive.
const clockTolerance = 30 * time.Second

const clocksDiffer = "the machines' clocks differ and none is outvoted, so no invoice is made or expires until they are set"

// clock is what a machine knows of the time beside its own. It is empty while the others do not agree among themselves.
type clock struct {
	agreed atomic.Pointer[reading]
	// sound is the last of this machine's readings that was near theirs.
	sound atomic.Pointer[time.Time]
	wrong atomic.Bool
	// disputed says that another clock differs from this one, and that nothing shows which is right.
	disputed atomic.Bool
	// earned is the credit that the last comparisons have left it.
	earned atomic.Uint32
	// met has, by machine, this one's age at its first packet, and then a negative number once their clocks are compared.
	met [MaxMachines]atomic.Int64
}

// reading is the date by other clocks, at a moment of this machine's monotonic one.
type reading struct {
	date, at time.Time
	credit   credit
}

// credit is how far a clock is to be believed against one other.
type credit uint32

const (
	// unproven is a clock that no other has agreed with since it started, jumped or was outvoted.
	unproven credit = iota
	confirmed
	// contested is one that was confirmed, and has since differed from another that was, or had none to compare
	// with: a pause of a virtual machine shows no jump. It neither outvotes nor gives way.
	contested
)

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

func (c *clock) credit(now time.Time) credit {
	if sound := c.sound.Load(); sound == nil || (reading{date: sound.Round(0), at: *sound}).ahead(now).Abs() > clockTolerance/2 {
		return unproven
	}
	return credit(c.earned.Load())
}

// compare takes the other machines' readings. The median of them counts if most of all the clocks are near it, and else one that
// is near this clock on the same terms. Of just two clocks that differ, a confirmed one outvotes an unproven one.
func (c *clock) compare(now time.Time, others []reading) {
	slices.SortFunc(others, func(a, b reading) int { return cmp.Compare(a.ahead(now), b.ahead(now)) })
	near := func(ahead time.Duration) []reading {
		return slices.DeleteFunc(slices.Clone(others), func(r reading) bool { return (r.ahead(now) - ahead).Abs() > clockTolerance/2 })
	}
	var agreed *reading
	var disputed bool
	switch mine, allies, all := c.credit(now), near(0), len(others)+1; {
	case len(others) == 0:
		c.earned.CompareAndSwap(uint32(confirmed), uint32(contested))
	case 2*len(near(others[len(others)/2].ahead(now))) > all:
		agreed = &others[len(others)/2]
	case 2*(len(allies)+1) > all:
		agreed = &allies[0]
	case len(others) > 1:
		disputed = true
	case mine == unproven && others[0].credit == confirmed:
		agreed = &others[0]
	case mine != unproven && others[0].credit != unproven:
		c.earned.Store(uint32(contested))
		disputed = true
	default:
		disputed = mine != confirmed
	}
	if agreed == nil && c.wrong.Load() && c.skew(now) != 0 {
		return // It is no less wrong for the others' absence.
	}
	c.agreed.Store(agreed)
	c.disputed.Store(disputed)
	wrong := c.skew(now) != 0
	if c.wrong.Store(wrong); wrong {
		c.earned.Store(uint32(unproven))
	} else if agreed != nil {
		c.sound.Store(&now)
		c.earned.Store(uint32(confirmed))
	}
}

// Date returns the time of day, by the other machines' clocks if they outvote this one's. It is not for measuring a wait.
func (h *Host) Date() time.Time {
	now := time.Now()
	return now.Round(0).Add(-h.clock.skew(now))
}

// DateUnknown reports whether the machines' clocks differ, with no way to tell which is right. Nothing that lasts may then go by the date.
func (h *Host) DateUnknown() bool { return h.clock.disputed.Load() }

// GroupsUndated is DateUnknown for the groups. They go by this machine's clock, so it also holds while that has been wrong since the start.
func (h *Host) GroupsUndated() bool {
	return h.DateUnknown() || h.clock.skew(h.clock.steady(time.Now())) != 0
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
	} else if h.clock.credit(time.Now()) != confirmed {
		h.compareClocks() // That machine may have restarted, and its vote may make this one lead.
	}
}

func (h *Host) compareClocks() {
	var others []reading
	for _, theirs := range h.recentReports() {
		// One that waited in a socket while this process was frozen shows that in its round trip.
		if theirs.roundTrip > 0 && theirs.roundTrip < clockTolerance/2 {
			others = append(others, reading{theirs.Date, theirs.at, theirs.DateCredit})
		}
	}
	wasWrong, wasUnknown, now := h.clock.wrong.Load(), h.DateUnknown(), time.Now()
	h.clock.compare(now, others)
	if !wasUnknown && h.DateUnknown() {
		h.cfg.Log.Warn(clocksDiffer)
	}
	if !wasWrong && h.clock.wrong.Load() {
		h.cfg.Log.Warn("this machine's clock is far from the others'", "ahead_by", h.clock.skew(now).Round(time.Second))
	}
}
