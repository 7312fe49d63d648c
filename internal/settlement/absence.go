package settlement

import (
	"time"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/mail"
)

const (
	// Silence is how long a connected member may owe an answer before it is taken to be asleep.
	Silence = 2 * time.Second
	// MaxWait bounds Config.Wait. Members drop a candidate that they are not asked to sign within 30 s.
	MaxWait = 25 * time.Second
	// waitsPerOrder bounds the waits of all the steps and rounds that lead to one transaction.
	waitsPerOrder = 3
	// failoverGrace is the time for members to find a shard's new leader, whatever else has run out.
	failoverGrace = 6 * time.Second
	// maxRecalls is how often a member may cost the others a round by coming back with a new Part.
	maxRecalls = 3
)

// absence is what is known, in one step, of a member that is offline or silent. Its channel has woken
// it, and takes the step as soon as it is back.
type absence struct {
	// Reason is empty while it may only be slow.
	Reason string
	// grace is set if the hub itself may have cut it off.
	grace time.Time
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// allowWaits starts the time that sleepers may cost one transaction.
func (s *settlement) allowWaits() { s.waitsEnd = s.c.Env.Now().Add(waitsPerOrder * s.c.Wait) }

// startWakeWait starts a step's wait for sleepers.
func (s *settlement) startWakeWait() {
	s.waitUntil = mail.Sooner(s.c.Env.Now().Add(Silence+s.c.Wait), s.waitsEnd)
}

func (s *settlement) forgetAbsences() {
	for _, m := range s.where(func(m *member) bool { return m.Absence != nil }) {
		m.Absence = nil
		s.saveMember(m)
	}
}

// noteAbsence takes in a report that a member is not there.
func (s *settlement) noteAbsence(m *member, r *Report) {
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
	if r.Refusal != "" {
		m.Absence.Reason = r.Refusal
	}
	if r.Failover && m.Absence.grace.IsZero() {
		m.Absence.grace = now.Add(failoverGrace)
	}
	s.saveMember(m)
}

// wakeEnd is when the others stop waiting for a member that was woken.
func (s *settlement) wakeEnd(m *member) time.Time {
	switch {
	case m.Missed || s.confirmed() != nil:
		return time.Time{}
	case s.FeeRate > max(s.RoundRate, s.Quoted):
		// A further bump waits behind this round, so the operator is in a hurry.
		return s.waitUntil.Add(-Silence - s.c.Wait/4)
	}
	return s.waitUntil
}

// timeUp is when the step goes on without a member that has not taken it.
func (s *settlement) timeUp(m *member) time.Time {
	if m.Absence == nil {
		return s.deadline
	}
	end := latest(s.wakeEnd(m), m.Absence.grace)
	if m.Absence.Reason == "" {
		return latest(end, s.deadline)
	}
	return end
}

// goWithout leaves out a member whose time is up. If it was absent it is invited to later
// replacements, but nobody waits for it again until it has taken a step.
func (s *settlement) goWithout(m *member) {
	reason := "it did not answer in time"
	if m.Absence == nil {
		s.leaveOut(m, reason, false)
		return
	}
	if m.Absence.Reason != "" {
		reason = m.Absence.Reason
	}
	m.Missed = true
	s.markOut(m, reason, true)
	s.c.order(Order{Step: End, Roll: s.Roll, Reason: reason, Missed: true}, []*member{m})
}

// recall takes the Part of a member that was called again, having dropped the first with its
// connection. The draft does not hold it, so another round must follow.
func (s *settlement) recall(m *member, part *Part) {
	if !m.Recalled {
		m.Recalls++
	}
	if m.Recalls > maxRecalls {
		s.leaveOut(m, "it lost its connection too often", false)
		return
	}
	m.Part, m.Recalled, m.Done = part, true, stepOf(s.Phase)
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
	for shard := range c.Shards {
		c.Box.Send(group.Shard(shard), &Forewarn{Wait: due.Sub(c.Env.Now()) + c.Wait})
	}
	return wake
}
