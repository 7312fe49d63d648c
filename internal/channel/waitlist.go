package channel

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

const (
	// A member that has missed maxMissed settlements in a row holds up no more of them. For wakeFor
	// after the first, it is still woken ahead of the timer's.
	maxMissed = 3
	wakeFor   = 7 * 24 * time.Hour
	// callDelay is how long the hub may take to call the roll after its timer, or to confirm a request.
	callDelay = 5 * time.Second

	requestCancelled = "the request was cancelled"
)

// peerRequest is the hub's copy of the member's request. The member's own is the one that counts: it
// confirms or withdraws this one on each connection.
type peerRequest struct {
	ID               uint64
	Amount, FeeLimit ln.Sat
	Received         time.Time
	// LeftOut says why its last settlement, or replacement, went on without it.
	LeftOut string `cbor:",omitzero"`
}

// missed counts the settlements that a member has slept through since it was last heard.
type missed struct {
	Count int
	Since time.Time
}

// Waiting reports whether the channel has a request for the hub's next settlement.
func (c *Channel) Waiting() bool {
	return (c.PeerRequest != nil || c.settling() != nil) && c.isHub() && c.Part == nil && c.free() == ""
}

// WorthWaitingFor reports whether a settlement should wait for the member to be woken.
func (c *Channel) WorthWaitingFor() bool { return c.Missed.Count < maxMissed }

// WorthWaking reports whether the member should be woken ahead of a settlement.
func (c *Channel) WorthWaking() bool {
	return c.Missed.Count == 0 || c.env.Now.Before(c.Missed.Since.Add(wakeFor))
}

func (c *Channel) receiveRequest(m *lnwire.SpliceRequest) {
	c.session.request = m.Request
	if r := c.PeerRequest; m.Request != 0 && (r == nil || r.ID != m.Request || r.Amount != m.Amount) {
		c.PeerRequest = &peerRequest{ID: m.Request, Amount: m.Amount, FeeLimit: m.FeeLimit, Received: c.env.Now}
		c.changed()
	}
	c.sendNotice()
}

// objection says why the hub's settings rule out the member's request, or returns "".
func (c *Channel) objection() string {
	if r := c.PeerRequest; r != nil && c.Part == nil && len(c.Candidates) == 0 && c.Request == nil {
		if err := c.env.Accept.checkSize(c.Funding.Capacity+r.Amount, r.Amount); err != nil {
			return err.Error()
		}
	}
	return ""
}

// withdraw forgets the member's request, if it is that one.
func (c *Channel) withdraw(id uint64) {
	if c.PeerRequest != nil && c.PeerRequest.ID == id {
		c.PeerRequest = nil
		c.changed()
	}
}

// memberHeard notes that the member is running.
func (c *Channel) memberHeard() {
	if p := c.Part; p != nil && (p.absent || p.Dropped) {
		p.absent, p.Dropped = false, false
		c.changed()
		c.raise(&Report{Roll: p.Roll, Channel: c.Alias, Back: true})
	}
	if c.Missed.Count != 0 {
		c.Missed = missed{}
		c.changed()
	}
}

// noteLeftOut records why the member's request is not in the newest transaction.
func (c *Channel) noteLeftOut(reason string) {
	if r := c.PeerRequest; r != nil && r.LeftOut != reason {
		r.LeftOut = reason
		c.changed()
	}
}

// declined hears that the member refuses a roll call, and reports whether to call it again.
func (c *Channel) declined() (again bool) {
	p, r := c.Part, c.PeerRequest
	if r != nil && r.ID != c.session.request {
		// A member that takes no notices withdraws a request by not repeating it.
		c.withdraw(r.ID)
		return false
	}
	return r != nil && r.ID != p.PeerRequest
}

// sendNotice tells the member when the hub settles, and which request of its the hub holds.
func (c *Channel) sendNotice() {
	m := &lnwire.SettlementNotice{On: c.on(), Period: uint64(c.env.Schedule.Period), Offset: uint64(c.env.Schedule.Offset)}
	if c.PeerRequest != nil {
		m.Request, m.Refusal = c.PeerRequest.ID, c.objection()
	}
	c.session.noticed = true
	c.send(m)
}

// announceSchedule sends a notice once on a connection, if the member has a request or may lack the schedule.
func (c *Channel) announceSchedule() {
	if c.session.noticed || !c.isHub() {
		return
	}
	if c.Schedule != c.env.Schedule {
		c.Schedule, c.NoticeUntil = c.env.Schedule, c.commits.RemoteNumber()+1
		c.changed()
	}
	if c.PeerRequest != nil || c.commits.AckedNumber() < c.NoticeUntil {
		c.sendNotice()
	}
}

func (c *Channel) receiveNotice(m *lnwire.SettlementNotice) {
	const longest = uint64(366 * 24 * time.Hour)
	var schedule splice.Schedule
	if m.Period <= longest && m.Offset < m.Period {
		schedule = splice.Schedule{Period: time.Duration(m.Period), Offset: time.Duration(m.Offset)}
	}
	if c.Schedule != schedule {
		c.Schedule = schedule
		c.changed()
	}
	switch r := c.settling(); {
	case m.Request == 0:
	case r == nil || r.ID != m.Request:
		c.send(&lnwire.SpliceCancel{On: c.on(), Request: m.Request})
	case m.Refusal != "" && c.Part == nil:
		c.finishRequest(op.SpliceFailed, "the hub refuses it: "+peerText(m.Refusal))
	default:
		c.session.noticeDue, c.unsaved.view = time.Time{}, true
	}
}

// announceRequest keeps the hub's copy of our request current. It returns when to stop waiting for the
// hub to confirm that, since an older one never does.
func (c *Channel) announceRequest() (wake time.Time) {
	if !c.isMember() || !c.Online() {
		return wake
	}
	s, r := c.session, c.settling()
	switch {
	case r != nil && s.request != r.ID:
		s.request, s.noticeDue, c.unsaved.view = r.ID, c.env.Now.Add(callDelay), true
		c.send(&lnwire.SpliceRequest{On: c.on(), Request: r.ID, Amount: r.Amount, FeeLimit: r.FeeLimit})
	case r == nil && s.request != 0:
		c.send(&lnwire.SpliceCancel{On: c.on(), Request: s.request})
		s.request = 0
	}
	if !s.noticeDue.IsZero() && (r == nil || !c.env.Now.Before(s.noticeDue)) {
		s.noticeDue, c.unsaved.view = time.Time{}, true
	}
	return s.noticeDue
}

// nextSettlement is zero if the channel has none, or the hub settles only on command.
func (c *Channel) nextSettlement() time.Time {
	switch {
	case c.isHub():
		return c.env.Schedule.Next(c.env.Now)
	case c.isMember():
		return c.Schedule.Next(c.env.Now)
	}
	return time.Time{}
}

// setInRound notes whether the hub is about to ask more of us, a member.
func (c *Channel) setInRound(in bool) {
	if s := c.session; s != nil && s.inRound != in {
		s.inRound, c.unsaved.view = in, true
	}
}

// needed reports whether a splice would wait for us if we stopped running now.
func (c *Channel) needed() bool {
	if !c.Online() || c.env.Coordinator || c.Status() != op.ChannelOpen {
		return false
	}
	halfDead := func(k *candidate) bool { return k.DeadGot != k.DeadSent }
	if s := c.session; s.inRound || s.pause.on() || !s.noticeDue.IsZero() ||
		c.LockGot != (chainhash.Hash{}) || c.LockSent != (chainhash.Hash{}) || slices.ContainsFunc(c.Candidates, halfDead) {
		return true
	}
	next := c.Schedule.Next(c.env.Now.Add(-callDelay))
	return c.settling() != nil && c.Part == nil && !next.IsZero() && next.Sub(c.env.Now) <= splice.MaxWait
}

// peerSplice describes the member's request, or returns nil.
func (c *Channel) peerSplice() *op.PeerSplice {
	r, p := c.PeerRequest, c.Part
	if r == nil || c.Stage != active {
		return nil
	}
	v := &op.PeerSplice{Amount: r.Amount, FeeLimit: r.FeeLimit, Received: r.Received, Status: op.SpliceQueued, LeftOut: r.LeftOut, Missed: c.Missed.Count}
	if p != nil && p.PeerRequest == r.ID {
		v.Status, v.Settlement = op.SpliceNegotiating, p.Roll
		if slices.ContainsFunc(c.Candidates, func(k *candidate) bool { return k.Signed }) {
			v.Status = op.SplicePending
		}
	}
	return v
}
