package record

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/workload"
)

// Clock tells a run's time. Every process has one with the same Zero.
type Clock struct{ Zero time.Time }

// Now is the time since Zero.
func (c Clock) Now() time.Duration { return time.Since(c.Zero) }

// Until waits for time t, and returns false if the context ends first.
func (c Clock) Until(ctx context.Context, t time.Duration) bool {
	if wait := t - c.Now(); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Time makes a call and records it.
func (c Clock) Time(call func() error) (Call, error) {
	record := Call{Span: workload.Span{Start: c.Now()}}
	err := call()
	record.End = c.Now()
	if refusal, ok := errors.AsType[*op.Error](err); ok {
		record.Code = refusal.Code
	} else if err != nil {
		record.Code = Undecided
	}
	return record, err
}

// Watched is what the ends of the channels reported as it happened.
type Watched struct {
	States []State
	Pauses []Pause
}

// Add merges another process's records.
func (w *Watched) Add(o Watched) {
	w.States = append(w.States, o.States...)
	w.Pauses = append(w.Pauses, o.Pauses...)
}

// AtPeer is the Machine of a peer's end.
const AtPeer = -1

// State is one end of a channel after a change.
type State struct {
	Channel ln.ChannelID
	// Machine is the hub machine that reported it, or AtPeer.
	Machine                   int
	At                        time.Duration
	Status                    op.ChannelStatus
	Online, Synced, Paused    bool
	LocalNumber, RemoteNumber uint64
	Funding                   wire.OutPoint
	Pending                   ln.Sat
	Candidates                []op.Candidate
}

// Pause is a time in which one end took no new payments.
type Pause struct {
	Channel ln.ChannelID
	Hub     bool
	workload.Span
}

// Watcher gathers the events of one process's nodes. It starts before time 0 has been chosen, so it
// keeps times since the Unix epoch until they are taken.
type Watcher struct {
	Machine int

	mu   sync.Mutex
	seen Watched
	// online is set from SkipSetUp until Begin, and has the last state of each channel that is.
	online map[ln.ChannelID]State
}

// SkipSetUp has the watcher keep nothing until Begin but the last state of each channel that is online.
func (w *Watcher) SkipSetUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.online = map[ln.ChannelID]State{}
}

// Begin has it keep every state from now on.
func (w *Watcher) Begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen.States, w.online = slices.AppendSeq(w.seen.States, maps.Values(w.online)), nil
}

func (w *Watcher) note(s State) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.online == nil:
		w.seen.States = append(w.seen.States, s)
	case s.Online:
		w.online[s.Channel] = s
	default:
		delete(w.online, s.Channel)
	}
}

func sinceEpoch(t time.Time) time.Duration { return time.Duration(t.UnixNano()) }

// Observe is an op.Observer.
func (w *Watcher) Observe(event any) {
	switch e := event.(type) {
	case *op.Channel:
		w.note(State{
			Channel: e.ID, Machine: w.Machine, At: sinceEpoch(time.Now()), Status: e.Status,
			Online: e.Online, Synced: e.Synced, Paused: e.Paused, LocalNumber: e.LocalNumber, RemoteNumber: e.RemoteNumber,
			Funding: e.Funding, Pending: e.Pending, Candidates: e.Candidates,
		})
	case *op.Pause:
		w.mu.Lock()
		defer w.mu.Unlock()
		w.seen.Pauses = append(w.seen.Pauses, Pause{e.Channel, w.Machine != AtPeer, workload.Span{Start: sinceEpoch(e.Start), End: sinceEpoch(e.End)}})
	}
}

// Take returns what was gathered since the last call.
func (w *Watcher) Take(c Clock) Watched {
	w.mu.Lock()
	seen := w.seen
	w.seen = Watched{}
	w.mu.Unlock()
	zero := sinceEpoch(c.Zero)
	for i := range seen.States {
		seen.States[i].At -= zero
	}
	for i := range seen.Pauses {
		seen.Pauses[i].Start -= zero
		seen.Pauses[i].End -= zero
	}
	return seen
}

// Idle reports whether an end of a channel is connected and has nothing under way.
func Idle(c op.Channel) bool {
	return c.Status == op.ChannelOpen && c.Online && c.Synced && c.Settled && !c.FeeUpdateDue &&
		!c.Paused && !c.Unconfirmed && c.HTLCs == 0 && len(c.Candidates) == 0
}
