package settlement

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
)

const (
	// waitsPerOrder bounds the waits in vain of all the steps and rounds that lead to one transaction. After
	// that only members that have come before are waited for, up to mostWaits in all.
	waitsPerOrder, mostWaits = 3, 15
	// failoverGrace is the time for members to find a shard's new leader, whatever else has run out.
	failoverGrace = 6 * time.Second
	countEvery    = 3 * time.Second
	// maxRecalls is how often a member may cost the others a round by coming back with a new Part.
	maxRecalls = 3
	// A member is taken to be running for justHeard after a sign of life. A settlement is one of sleepers
	// if one member in sleeperShare has slept, or if manyDozers have done so between two steps, however large it is.
	justHeard                = 5 * time.Second
	sleeperShare, manyDozers = 5, 3
	// maxTakeUps bounds what such members can cost the hub in replacements.
	maxTakeUps = 2
)

// absence is what is known, in one step, of a member that is offline or silent. Its channel has woken
// it, and takes the step as soon as it is back.
type absence struct {
	// Reason is empty while it may only be slow.
	Reason  string `cbor:"1,keyasint"`
	offline bool
	// grace is set if the hub itself may have cut it off.
	grace time.Time
	// benefit is set while it may be running, and only too busy.
	benefit time.Time
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// allowWaits starts the time that sleepers may cost one transaction.
func (s *settlement) allowWaits() {
	now := s.c.Env.Now()
	s.waitsEnd, s.lastWaitEnd = now.Add(waitsPerOrder*s.c.Wait), now.Add(mostWaits*s.c.Wait)
}

// refundWait follows a step for which everybody came. Counted, it would cut short the waits of later steps, and
// each member that is dropped for that costs another round, which meets more sleepers.
func (s *settlement) refundWait() { s.waitsEnd = s.waitsEnd.Add(s.c.Env.Now().Sub(s.began)) }

// startWakeWait starts a step's wait for sleepers.
func (s *settlement) startWakeWait() {
	now, whole := s.c.Env.Now(), splice.Silence+s.c.Wait
	s.waitUntil, s.counted = group.Sooner(now.Add(max(whole-s.Waited, min(whole, failoverGrace))), s.lastWaitEnd), now
}

// countWait stores the time that a step has waited. Failovers could otherwise prolong it until the members that are awake had left.
func (s *settlement) countWait() {
	if now := s.c.Env.Now(); now.Sub(s.counted) >= countEvery {
		s.Waited, s.counted, s.dirty = s.Waited+now.Sub(s.counted), now, true
	}
}

// waitFor is when the step's wait for this member ends, if it is waited for.
func (s *settlement) waitFor(m *member) time.Time {
	if m.Came {
		return s.waitUntil
	}
	return group.Sooner(s.waitUntil, s.waitsEnd)
}

// reviewMembers decides, as a step begins, who would be waited for. One that took the last step and then
// falls silent is more likely gone than asleep, unless we have kept it waiting since. Among sleepers it is
// waited for all the same: another round would meet more of them, and so on without end.
func (s *settlement) reviewMembers() {
	now := s.c.Env.Now()
	amongSleepers := sleeperShare*len(s.where(func(m *member) bool { return m.Slept })) >= len(s.members) ||
		len(s.where(func(m *member) bool { return m.dozed })) >= manyDozers
	for _, m := range s.members {
		m.prompt = !amongSleepers && !m.heard.IsZero() && (!s.overtime || now.Before(m.heard.Add(justHeard)))
		if m.Absence != nil {
			m.Absence = nil
			s.saveMember(m)
		}
	}
	s.overtime = false
}

// noteDoze takes a member that runs again. It has dozed if it had taken a step before, and the hub is not to blame.
func (s *settlement) noteDoze(m *member) {
	m.dozed = m.dozed || m.Absence != nil && m.Absence.grace.IsZero() && !m.heard.IsZero() && !s.excused(m)
}

func (s *settlement) noteHeard(m *member) {
	s.noteDoze(m)
	m.heard, m.Came = s.c.Env.Now(), m.Came || m.Absence != nil
	s.overtime = s.overtime || m.Absence != nil && !m.heard.Before(s.deadline)
	m.Slept = m.Slept || m.Absence != nil && m.Absence.Reason != "" && m.Absence.grace.IsZero()
}

// noteReturn gives a member that runs again the time to take its step. If its broadcast splice was dropped
// before it could be woken, it is taken up again.
func (s *settlement) noteReturn(m *member) {
	m.dozed = m.dozed || m.Hurried
	if m.LeftOut == "" && m.Absence != nil {
		m.Absence.benefit, m.Absence.offline = s.c.Env.Now().Add(justHeard), false
	}
	if m.Hurried && m.Released && m.Offline {
		m.Back = true
		s.saveMember(m)
	}
}

// noteAbsence takes in a report that a member is not there.
func (s *settlement) noteAbsence(m *member, r *letters.Report) {
	now := s.c.Env.Now()
	if m.Done == stepOf(s.Phase) {
		if now.Before(s.wakeEnd(m)) {
			return // the next step brings it up to date
		}
		m.Done = 0
	}
	if m.Absence == nil {
		m.Absence = &absence{}
	}
	m.Absence.offline = r.Offline
	if r.Refusal != "" {
		m.Absence.Reason = r.Refusal
	}
	if r.Refusal != "" && !r.Offline && !m.Missed {
		m.Absence.benefit = now.Add(splice.Silence)
	}
	if r.Failover && m.Absence.grace.IsZero() {
		m.Absence.grace = now.Add(failoverGrace)
	}
	s.saveMember(m)
}

// wakeEnd is when the others stop waiting for a member that was woken.
func (s *settlement) wakeEnd(m *member) time.Time {
	switch {
	case m.Missed || m.prompt || s.confirmed() != nil:
		return time.Time{}
	case s.FeeRate > max(s.RoundRate, s.Quoted):
		// A further bump waits behind this round, so the operator is in a hurry.
		return s.waitFor(m).Add(-splice.Silence - s.c.Wait/4)
	}
	return s.waitFor(m)
}

// timeUp is when the step goes on without a member that has not taken it.
func (s *settlement) timeUp(m *member) time.Time {
	if m.Absence == nil {
		return s.deadline
	}
	end := latest(s.wakeEnd(m), m.Absence.grace)
	if benefit := m.Absence.benefit; !benefit.IsZero() {
		end = latest(end, group.Sooner(benefit, s.waitFor(m)))
	}
	if m.Absence.Reason == "" {
		return latest(end, s.deadline)
	}
	return end
}

// goWithout leaves out a member whose time is up. It is invited to later replacements, but unless the
// hub was to blame, nobody waits for it again until it has taken a step.
func (s *settlement) goWithout(m *member) {
	reason := "it did not answer in time"
	s.Hasty = s.Hasty || m.Absence == nil || !m.Absence.offline
	if s.excused(m) {
		reason, m.Hurried = "the hub was too slow to reach it", true
	} else if m.Absence != nil {
		reason = cmp.Or(m.Absence.Reason, reason)
		s.overtime = s.overtime || !s.wakeEnd(m).IsZero()
		m.Missed, m.Hurried = true, m.prompt && s.c.Wait > 0
	}
	s.markOut(m, reason, true)
	s.c.order(letters.Order{Step: letters.End, Roll: s.Roll, Reason: reason, Missed: true}, []*member{m})
}

// recall keeps a member for another round: one that was called again, having dropped its Part with its
// connection, or one whose pauses a slow hub has spoiled.
func (s *settlement) recall(m *member, part *splice.Part) {
	if !m.Recalled {
		m.Recalls++
	}
	if m.Recalls > maxRecalls {
		s.leaveOut(m, "it lost its place too often", true)
		return
	}
	m.takePart(part)
	m.Recalled, m.Done = true, stepOf(s.Phase)
	s.saveMember(m)
}

// forewarn has the shards wake their waiting members ahead of the timer, so that its settlement finds
// them running. It returns when to do so.
func (c *Coordinator) forewarn() (wake time.Time) {
	due := c.head.Due
	if c.Wait == 0 || c.head.Forewarned.Equal(due) {
		return wake
	}
	if at := due.Add(-c.Wait); c.Env.Now().Before(at) {
		return at
	}
	if c.waiting() == 0 {
		return wake
	}
	c.head.Forewarned = due
	c.saveHead()
	for _, shard := range c.Slots.Owners() {
		c.Tell(shard, &letters.Forewarn{Wait: due.Sub(c.Env.Now()) + c.Wait})
	}
	return wake
}
