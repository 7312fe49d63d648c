package channel

import (
	"fmt"

	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/lnwire"
)

// hubSession is the hub's end of settlements on one connection, whether or not the channel is in one.
type hubSession struct {
	c *Channel
	// request is the last that the member has sent.
	request uint64
	// noticed says that we have sent settlement_notice.
	noticed     bool
	lastAttempt uint32
}

func (e *hubSession) receive(m lnwire.Message) error {
	c := e.c
	s := as[*hubSplice](c)
	switch m := m.(type) {
	case *lnwire.SpliceRequest:
		e.receiveRequest(m)
	case *lnwire.SpliceCancel:
		c.withdraw(m.Request)
	case *lnwire.RollAnswer:
		if s != nil && s.Roll == m.Settlement {
			s.receiveRollAnswer(m)
		}
	case *lnwire.RollEnd:
		if s != nil && s.Roll == m.Settlement {
			e.receiveRollEnd(s, e.c.session.conn.ReadAbort(m.Code, m.Reason))
		}
	case *lnwire.DraftAck:
		if s != nil {
			s.receiveDraftAck(m)
		}
	case *lnwire.AttemptQuiet:
		if p := c.part(); p.attempting() && p.attempt.attempt == m.Attempt {
			c.pause.PeerGoesQuiet(c.env.Clock())
		}
	default:
		return fmt.Errorf("%v from a member", m.Type())
	}
	return nil
}

func (e *hubSession) receiveRequest(m *lnwire.SpliceRequest) {
	c := e.c
	e.request = m.Request
	if r := c.PeerRequest; m.Request != 0 && (r == nil || r.ID != m.Request || r.Amount != m.Amount || r.Inbound != m.Inbound) {
		c.PeerRequest = &peerRequest{ID: m.Request, Amount: m.Amount, FeeLimit: m.FeeLimit, Inbound: m.Inbound, Received: c.env.Now}
		c.PeerRequest.Unadmitted = m.Inbound != 0 && !c.env.admits(c.Peer)
	}
	e.sendNotice()
}

func (e *hubSession) receiveRollEnd(s *hubSplice, reason error) {
	r := e.c.PeerRequest
	newer := r != nil && r.ID == e.request && r.ID != s.PeerRequest // than the one that the member was called for
	if newer && s.Phase != agreed && s.without != base.ByPeer && e.c.peerRequestDue() {
		s.keepAlive()
		s.callAgain()
		return
	}
	if s.Phase == agreed || !s.callForOne(reason) {
		s.peerLeft(reason, s.Phase == agreed)
	}
}

// objection says why the hub's settings rule out the member's request, or returns "".
func (e *hubSession) objection(r *peerRequest) string {
	if c := e.c; !c.Splicing() && c.Request == nil {
		if err := c.checkSale(r); err != nil {
			return err.Error()
		}
		if err := c.env.Accept.CheckSize(c.Funding.Capacity+r.Amount, r.Amount); err != nil && r.Inbound == 0 {
			return err.Error()
		}
	}
	return ""
}

// sendNotice tells the member when the hub settles, and which request of its the hub holds.
func (e *hubSession) sendNotice() {
	c := e.c
	m := &lnwire.SettlementNotice{On: c.on(), Period: uint64(c.env.Schedule.Period), Offset: uint64(c.env.Schedule.Offset)}
	if r := c.PeerRequest; r != nil {
		m.Request, m.Refusal = r.ID, e.objection(r)
	}
	e.noticed = true
	c.send(m)
}

// announceSchedule sends a notice once on a connection, if the member has a request or may lack the schedule.
func (e *hubSession) announceSchedule() {
	c := e.c
	if e.noticed {
		return
	}
	if c.Schedule != c.env.Schedule {
		c.Schedule, c.NoticeUntil = c.env.Schedule, c.commits.RemoteNumber()+1
	}
	if c.PeerRequest != nil || c.commits.AckedNumber() < c.NoticeUntil {
		e.sendNotice()
	}
}
