package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/letters"
)

// answerMusters names the channels that wait for a settlement. A shard that has just taken over first gives
// their peers time to come back. It returns when that is up.
func (s *shard) answerMusters() (wake time.Time) {
	if len(s.musters) == 0 {
		return wake
	}
	until := s.started.Add(reconnectGrace)
	if s.shared.Now.Before(until) && slices.ContainsFunc(s.table.Active(), func(e *entry) bool { return e.Waiting() && !e.Online() }) {
		return until
	}
	for _, m := range s.musters {
		answer := &letters.Mustered{ID: m.ID, Shard: int(s.env.Self() - group.Shard(0))}
		for _, e := range s.table.Active() {
			if e.Waiting() && (e.Online() || m.Sleepers && e.WorthWaitingFor()) {
				answer.Channels = append(answer.Channels, letters.Waiter{Channel: e.Alias, Peer: e.Peer, Asleep: !e.Online()})
			}
		}
		s.tell(answer)
	}
	s.musters = nil
	return wake
}
