package settlement

import (
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
)

// An order and its report wait for the disks of two groups. So while a step waits, the coordinator times an
// echo to each shard that it waits for, and holds no member to a time in which the hub itself was slow.
const (
	// echoGap is the time between echoes, and slowEcho the most that one takes on a sound hub.
	echoGap, slowEcho = 500 * time.Millisecond, 500 * time.Millisecond
	// afterStall is what a member gets once the hub runs again: enough for a pause that is cut short, and another.
	afterStall = 2 * patience
	// A stalled shard keeps members that have taken the step for splice.MaxWait. With none, the step lasts
	// longestStall, by when the members have left of themselves.
	longestStall = 2 * time.Minute
)

// echo is how the mail between the coordinator and one shard is doing.
type echo struct {
	// due is when the next was to be sent, and out the channel that it names, once it has been. It is timed from due, since the
	// coordinator may be what stalls.
	due time.Time
	out ln.ShortID
	// slowAt is when a slow one last came back.
	slowAt time.Time
}

func (e *echo) slow(now time.Time) bool { return !e.due.IsZero() && now.Sub(e.due) > slowEcho }

func (s *settlement) echoOf(m *member) *echo {
	shard := s.c.shardOf(m.Channel)
	if s.echoes[shard] == nil {
		s.echoes[shard] = new(echo)
	}
	return s.echoes[shard]
}

// sendEchoes keeps one under way to each shard with a member that is late, and returns when the next is due.
func (s *settlement) sendEchoes(late []*member) (wake time.Time) {
	now, awaited := s.c.Env.Now(), map[*echo]*member{}
	for _, m := range late {
		awaited[s.echoOf(m)] = m
	}
	for _, shard := range slices.Sorted(maps.Keys(s.echoes)) {
		e := s.echoes[shard]
		switch m := awaited[e]; {
		case e.out != 0:
		case m == nil:
			e.due = time.Time{}
		case e.due.IsZero():
			e.due = now.Add(echoGap)
			wake = group.Sooner(wake, e.due)
		case now.Before(e.due):
			wake = group.Sooner(wake, e.due)
		default:
			e.out = m.Channel
			s.c.order(letters.Order{Step: letters.Echo, Roll: s.Roll}, []*member{m})
		}
	}
	return wake
}

// echoed takes a shard's answer. The member that it names may have moved to another half of the roll, or to another shard.
func (s *settlement) echoed(r *letters.Report) {
	now := s.c.Env.Now()
	for _, e := range s.echoes {
		if e.out != r.Channel {
			continue
		}
		if e.slow(now) {
			e.slowAt = now
		}
		e.due, e.out = time.Time{}, 0
	}
}

// excusedUntil is how long the hub's own slowness explains a member's. It does not explain one that is offline.
func (s *settlement) excusedUntil(m *member) time.Time {
	switch e, now := s.echoOf(m), s.c.Env.Now(); {
	case m.Absence != nil && m.Absence.offline:
	case e.slow(now):
		return now.Add(afterStall)
	case !e.slowAt.IsZero():
		return e.slowAt.Add(afterStall)
	}
	return time.Time{}
}

func (s *settlement) excused(m *member) bool { return s.c.Env.Now().Before(s.excusedUntil(m)) }

// stallLimit is when the step goes on even without the members that are excused.
func (s *settlement) stallLimit(othersWait bool) time.Time {
	if othersWait {
		return s.began.Add(splice.MaxWait)
	}
	return s.began.Add(longestStall)
}
