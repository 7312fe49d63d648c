// Package trial holds the switches and counters of an experiment on the traffic between machines.
//
// SPLICED_TRIAL lists settings, such as "base;quick=1,rest=4". From time 0 of a benchmark they take
// turns, 5 s each. A key that begins with "peers." acts only where SPLICED_TRIAL_SIDE is "peers", and
// any other only elsewhere. Counters go to the directory SPLICED_TRIAL_DIR once a second.
package trial

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const slot = 5 * time.Second

// Setting is one position of the switches. Times are given in milliseconds.
type Setting struct {
	// Rest is a worker's longest rest, and Pause a busy poller's.
	Rest, Pause time.Duration
	// Gather is how long all but Raft's messages wait on a link, and Lazy how long the second follower's do.
	Gather, Lazy time.Duration
	// Quick has the mesh's sockets served at once. Squeeze compresses what is written to them.
	Quick, Squeeze bool
	// SlowAck delays the acknowledgements of TCP.
	SlowAck bool
}

// The counters. Times are in microseconds.
var (
	Turns, TurnTime, Events, Commits, CommitTime atomic.Int64
	Writes, Bytes, WireBytes, RaftBytes          atomic.Int64
)

var (
	current atomic.Pointer[Setting]
	dir     = os.Getenv("SPLICED_TRIAL_DIR")
	// OwnPoller says that some setting needs the mesh's sockets apart from the others.
	OwnPoller = strings.Contains(os.Getenv("SPLICED_TRIAL"), "quick")
)

// Now returns the setting in force.
func Now() *Setting { return current.Load() }

func parse(text string) *Setting {
	s := &Setting{Rest: 10 * time.Millisecond, Pause: 4 * time.Millisecond}
	times := map[string]*time.Duration{"rest": &s.Rest, "pause": &s.Pause, "gather": &s.Gather, "lazy": &s.Lazy}
	flags := map[string]*bool{"quick": &s.Quick, "squeeze": &s.Squeeze, "slowack": &s.SlowAck}
	for item := range strings.SplitSeq(text, ",") {
		item, forPeers := strings.CutPrefix(item, "peers.")
		key, value, ok := strings.Cut(item, "=")
		if !ok || forPeers != (os.Getenv("SPLICED_TRIAL_SIDE") == "peers") {
			continue
		}
		switch n, err := strconv.Atoi(value); {
		case err == nil && times[key] != nil:
			*times[key] = time.Duration(n) * time.Millisecond
		case err == nil && flags[key] != nil:
			*flags[key] = n != 0
		default:
			panic("SPLICED_TRIAL: cannot read " + item)
		}
	}
	return s
}

func init() {
	var settings []*Setting
	for text := range strings.SplitSeq(os.Getenv("SPLICED_TRIAL"), ";") {
		settings = append(settings, parse(text))
	}
	if current.Store(settings[0]); dir != "" {
		go rotate(settings)
	}
}

// Begin tells this host's processes when time 0 is.
func Begin(zero time.Time) error {
	if dir == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(dir, "zero"), fmt.Append(nil, zero.UnixNano()), 0o600)
}

func rotate(settings []*Setting) {
	var zero int64
	for ; zero == 0; time.Sleep(200 * time.Millisecond) {
		text, _ := os.ReadFile(filepath.Join(dir, "zero"))
		zero, _ = strconv.ParseInt(string(text), 10, 64)
	}
	out, err := os.OpenFile(filepath.Join(dir, "counts"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		panic(err)
	}
	for at := time.Duration(0); ; at += time.Second {
		time.Sleep(time.Until(time.Unix(0, zero).Add(at)))
		current.Store(settings[int(at/slot)%len(settings)])
		if turns := Turns.Swap(0); turns > 0 {
			fmt.Fprintln(out, int(at/time.Second)-1, turns, TurnTime.Swap(0), Events.Swap(0), Commits.Swap(0), CommitTime.Swap(0),
				Writes.Swap(0), Bytes.Swap(0), WireBytes.Swap(0), RaftBytes.Swap(0))
		}
	}
}
