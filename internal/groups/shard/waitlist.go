package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/letters"
)

// waitlist is the service that tells the coordinator which channels wait for a settlement.
type waitlist struct {
	*host
	// waiting counts them, and told is the count that the coordinator has.
	waiting, told int
	// musters have yet to be answered.
	musters []*letters.Muster
}

func (s *waitlist) start(r *service.Registry) {
	s.told = -1
	r.OnStep(service.Advanced, s.answerMusters)
	if s.Coordinator {
		r.OnStep(service.Finish, s.tellCount)
	}
}

// note is shown each channel that has been saved.
func (s *waitlist) note(e *entry, waiting bool) {
	switch {
	case waiting == e.isWaiting:
	case waiting:
		e.isWaiting, s.waiting = true, s.waiting+1
	default:
		e.isWaiting, s.waiting = false, s.waiting-1
	}
}

func (s *waitlist) tellCount() (due time.Time) {
	if s.told != s.waiting {
		s.told = s.waiting
		s.tell(&letters.Waiting{Count: s.waiting})
	}
	return due
}

// forewarn wakes the peers that a settlement will soon need. It wakes connected ones too, since any may be suspended.
func (s *waitlist) forewarn(m *letters.Forewarn) {
	for _, e := range s.table.Active() {
		if e.Splicer.Waiting() && e.Splicer.WorthWaking() {
			s.wake(e, op.Wake{Reason: op.WakeSettlement, Until: s.shared.Now.Add(m.Wait)})
		}
	}
}

func (s *waitlist) muster(m *letters.Muster) { s.musters = append(s.musters, m) }

// answerMusters names the channels that wait for a settlement. A shard that has just taken over first gives
// their peers time to come back. It returns when that is up.
func (s *waitlist) answerMusters() (wake time.Time) {
	if len(s.musters) == 0 {
		return wake
	}
	until := s.started.Add(reconnectGrace)
	if s.shared.Now.Before(until) && slices.ContainsFunc(s.table.Active(), func(e *entry) bool { return e.Splicer.Waiting() && !e.Online() }) {
		return until
	}
	for _, m := range s.musters {
		answer := &letters.Mustered{ID: m.ID, Slots: m.Slots.Intersect(s.slots.Mine())}
		for _, e := range s.table.Active() {
			at, _ := s.slots.OfID(e.Alias)
			if m.Slots.Has(at) && e.Splicer.Waiting() && (e.Online() || m.Sleepers && e.Splicer.WorthWaitingFor()) {
				answer.Channels = append(answer.Channels, letters.Waiter{Channel: e.Alias, Peer: e.Peer, Asleep: !e.Online()})
			}
		}
		s.tell(answer)
	}
	s.musters = nil
	return wake
}
