package balance

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Vitals is what a machine has measured of itself in one round. A zero time was not measured.
type Vitals struct {
	// Lateness is how long after its time a timer ran, on average.
	Lateness time.Duration `cbor:"1,keyasint"`
	// EventCost is the time that Steps took for an event, and Busy the part of its threads' time that was.
	EventCost time.Duration `cbor:"2,keyasint"`
	Busy      float64       `cbor:"3,keyasint"`
	// Flush is how long the log took over those that ended, and Flushing the age of one that has not. That
	// only excuses the others: a disk that hangs makes its machine unfit, and not slow.
	Flush    time.Duration `cbor:"4,keyasint"`
	Flushing time.Duration `cbor:"5,keyasint"`
	// RoundTrip is the median of those to the other machines.
	RoundTrip time.Duration `cbor:"6,keyasint"`
	// Loading says that it was loading groups that it has come to lead, or letting a crowd in through a full network. Either slows everything else.
	Loading bool `cbor:"7,keyasint,omitzero"`
	// Backlog is how long its messages waited to leave, on average.
	Backlog time.Duration `cbor:"8,keyasint,omitzero"`
	// Use is the part of its cores that the process used.
	Use float64 `cbor:"9,keyasint,omitzero"`
	// Wait is how long the events of its shards were queued, on average.
	Wait time.Duration `cbor:"10,keyasint,omitzero"`
}

// Congestion is the Backlog that at least two machines have, beyond their wait for a processor.
func Congestion(mine Vitals, others []Vitals) time.Duration {
	if len(others) == 0 {
		return 0
	}
	backlogs := each(append(slices.Clip(others), mine), func(v Vitals) time.Duration { return max(v.Backlog-2*v.Lateness, 0) })
	slices.Sort(backlogs)
	return backlogs[len(backlogs)-2]
}

// Part is what makes a machine slow.
type Part string

// The parts.
const (
	CPU     Part = "cpu"
	Disk    Part = "disk"
	Network Part = "network"
)

// Parts lists them all.
var Parts = []Part{CPU, Disk, Network}

// A part is slow if it is slow enough to hold payments up, and slowRatio times slower than on most of the
// other machines. Load alone raises none of these figures like that: see journal/slow-machines.md.
const (
	slowRatio     = 3
	slowLateness  = 4 * time.Millisecond
	slowRoundTrip = 40 * time.Millisecond
	// A leader does not wait for its own disk, so this only keeps it from filling its memory.
	slowFlush = 200 * time.Millisecond
	// Steps that take this part of the threads' time leave too little for the sockets and the log.
	fullBusy = 0.5
	// Timers are late on a machine that has much to do, too. There its events cost under starvedRatio
	// times the usual.
	starvedRatio = 2
)

// symptom returns the part that is slow beside what is usual, and says by how much. A machine that is
// suspect is held to half of each limit, or one that is just at a limit would come and go. One that is coping has late timers for a known reason.
func (v Vitals) symptom(usual Vitals, suspect, coping bool) (part Part, why string) {
	exceeds := func(mine, usual, least time.Duration) bool {
		if suspect {
			least /= 2
		}
		return usual > 0 && mine >= max(least, slowRatio*usual)
	}
	against := func(part Part, what string, mine, usual time.Duration) (Part, string) {
		return part, fmt.Sprintf("%s %v, against %v on the others", what, rounded(mine), rounded(usual))
	}
	merelyLoaded := coping || v.EventCost > 0 && v.EventCost < starvedRatio*usual.EventCost
	switch {
	case exceeds(v.Lateness, usual.Lateness, slowLateness) && !merelyLoaded:
		return against(CPU, "it waits for a processor for", v.Lateness, usual.Lateness)
	case exceeds(v.EventCost, usual.EventCost, 0) && v.Busy >= fullBusy:
		return against(CPU, "an event takes its processor", v.EventCost, usual.EventCost)
	case exceeds(v.RoundTrip-2*v.Lateness, usual.RoundTrip, slowRoundTrip):
		return against(Network, "a round trip to another machine takes", v.RoundTrip, usual.RoundTrip)
	case exceeds(v.Flush, usual.Flush, slowFlush):
		return against(Disk, "its disk flushes in", v.Flush, usual.Flush)
	}
	return "", ""
}

// rounded keeps two digits.
func rounded(d time.Duration) time.Duration {
	unit := time.Duration(1)
	for d/unit >= 100 {
		unit *= 10
	}
	return d.Round(unit)
}

// LowMedian returns the median of the values that are not zero, or the lower of two. Of none it is zero.
func LowMedian[T cmp.Ordered](values []T) T { return median(values, 1) }

// highMedian returns the higher of two.
func highMedian[T cmp.Ordered](values []T) T { return median(values, 0) }

func median[T cmp.Ordered](values []T, lower int) (none T) {
	known := slices.DeleteFunc(slices.Sorted(slices.Values(values)), func(v T) bool { return v == none })
	if len(known) == 0 {
		return none
	}
	return known[(len(known)-lower)/2]
}

func each[T any](all []Vitals, of func(Vitals) T) []T {
	values := make([]T, len(all))
	for i, v := range all {
		values[i] = of(v)
	}
	return values
}

// usualOf returns figures that over half of the machines do not exceed. So if most are slow, none is. The Wait is one
// that half do not exceed, since those can take work, and Loading says that any is.
func usualOf(others []Vitals) Vitals {
	return Vitals{
		Lateness:  highMedian(each(others, func(v Vitals) time.Duration { return v.Lateness })),
		EventCost: highMedian(each(others, func(v Vitals) time.Duration { return v.EventCost })),
		Busy:      highMedian(each(others, func(v Vitals) float64 { return v.Busy })),
		Use:       highMedian(each(others, func(v Vitals) float64 { return v.Use })),
		Loading:   slices.ContainsFunc(others, func(v Vitals) bool { return v.Loading }),
		Wait:      LowMedian(each(others, func(v Vitals) time.Duration { return v.Wait })),
		Flush:     highMedian(each(others, func(v Vitals) time.Duration { return max(v.Flush, v.Flushing) })),
		RoundTrip: highMedian(each(others, func(v Vitals) time.Duration { return v.RoundTrip })),
	}
}
