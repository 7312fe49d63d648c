// Package trial holds the switches of an experiment. It is not product.
//
// SPLICED_TRIAL lists settings, such as "ride=100;ride=100,hint=1". They take turns in a run, 4 s each.
package trial

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// The switches.
var Ride, Hint, Gather, Threads, Rest, Pause atomic.Int64

var switches = map[string]*atomic.Int64{"ride": &Ride, "hint": &Hint, "gather": &Gather, "threads": &Threads, "rest": &Rest, "pause": &Pause}

// Set chooses the setting for a time in the run.
func Set(at time.Duration, prefix string) {
	settings := strings.Split(os.Getenv("SPLICED_TRIAL"), ";")
	values := map[string]int64{}
	for s := range strings.SplitSeq(settings[int(max(at, 0)/(4*time.Second))%len(settings)], ",") {
		name, value, _ := strings.Cut(s, "=")
		values[name], _ = strconv.ParseInt(value, 10, 64)
	}
	for name, s := range switches {
		s.Store(values[prefix+name])
	}
}

// Or returns a switch's milliseconds, if it is set.
func Or(s *atomic.Int64, usual time.Duration) time.Duration {
	if ms := s.Load(); ms > 0 {
		return time.Duration(ms) * time.Millisecond
	}
	return usual
}
