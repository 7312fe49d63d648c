package channel

import (
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

// callDelay is how long the hub may take to call the roll after its timer, or an old one to store a request.
const callDelay = 5 * time.Second

// memberSession is a member's end of settlements on one connection, whether or not it is in one.
type memberSession struct {
	c *Channel
	// request is the last that we have sent. awaitsNotice is set while we wait for the hub to confirm it.
	request      uint64
	awaitsNotice bool
	// call is the attempt that we have not answered yet.
	call        *lnwire.AttemptStart
	lastAttempt uint32
}

func (e *memberSession) receive(m lnwire.Message) error {
	s := as[*memberSplice](e.c)
	switch m := m.(type) {
	case *lnwire.SettlementNotice:
		e.receiveNotice(m)
	case *lnwire.RollCall:
		e.receiveRollCall(m)
	case *lnwire.RollEnd:
		e.receiveRollEnd(m)
	case *lnwire.Draft:
		return e.receiveDraft(m)
	case *lnwire.AttemptStart:
		return e.receiveAttemptStart(m)
	case *lnwire.AskSignatures:
		if s != nil {
			s.receiveAsk(m.TxID)
		}
	case *lnwire.CandidateSent:
		if s != nil {
			s.setInRound(false) // whether it confirms, only our own view of the chain can say
		}
	default:
		return fmt.Errorf("%v from the hub", m.Type())
	}
	return nil
}

// announceRequest keeps the hub's copy of our request current.
func (e *memberSession) announceRequest() {
	c, r := e.c, e.c.Request.settling()
	switch {
	case r != nil && e.request != r.ID:
		e.request, e.awaitsNotice, c.unsaved.view = r.ID, true, true
		c.send(&lnwire.SpliceRequest{On: c.on(), Request: r.ID, Amount: r.Amount, FeeLimit: r.FeeLimit, Inbound: r.Inbound})
	case r == nil && e.request != 0:
		c.send(&lnwire.SpliceCancel{On: c.on(), Request: e.request})
		e.request = 0
	}
	if e.awaitsNotice && r == nil {
		e.awaitsNotice, c.unsaved.view = false, true
	}
}

func (e *memberSession) receiveNotice(m *lnwire.SettlementNotice) {
	const longest = uint64(366 * 24 * time.Hour)
	c := e.c
	c.Schedule = splice.Schedule{}
	if m.Period <= longest && m.Offset < m.Period {
		c.Schedule = splice.Schedule{Period: time.Duration(m.Period), Offset: time.Duration(m.Offset)}
	}
	switch r := c.Request.settling(); {
	case m.Request == 0:
	case r == nil || r.ID != m.Request:
		c.send(&lnwire.SpliceCancel{On: c.on(), Request: m.Request})
	case m.Refusal != "" && c.part() == nil:
		r.finish(op.SpliceFailed, "the hub refuses it: "+base.PeerText(m.Refusal))
	default:
		e.awaitsNotice, c.unsaved.view = false, true
	}
}

// receiveRollCall begins a memberSplice, also in place of one that has no candidate.
func (e *memberSession) receiveRollCall(m *lnwire.RollCall) {
	c := e.c
	var refusal error
	if r := c.Request.settling(); m.Request != 0 && (r == nil || r.ID != m.Request) {
		refusal = errRequestCancelled
	} else if m.Request != 0 && r.Inbound != 0 && m.HubDelta < r.Inbound-r.Amount {
		refusal = errors.New("the hub does not add the capacity that was bought")
		r.hinder(refusal.Error())
	} else if !curve.Valid(m.FundingKey) || m.FeeRate < ln.MinFeeRate {
		refusal = errors.New("the roll call has a bad key or fee rate")
	} else if err := c.env.Accept.CheckSize(c.Funding.Capacity+m.HubDelta, m.HubDelta-r.bought(m.Request)); err != nil {
		refusal = err
	} else if why := c.cannotJoin(); why != "" {
		refusal = errors.New(why)
	}
	if refusal != nil {
		c.send(c.session.conn.RollEnd(c.on(), m.Settlement, refusal))
		return
	}
	s := newMemberSplice(c)
	s.join(m.Settlement, m.FeeRate)
	s.Pace = pace{Market: c.env.Market(), Since: c.env.Height}
	s.Request, s.Planned.RemoteKey, s.Planned.Stake.RemoteDelta = m.Request, m.FundingKey, m.HubDelta
	s.setInRound(true)
	c.splice = s
}

func (e *memberSession) receiveRollEnd(m *lnwire.RollEnd) {
	s := as[*memberSplice](e.c)
	if s == nil || s.Roll != m.Settlement {
		return
	}
	reason := e.c.session.conn.ReadAbort(m.Code, m.Reason)
	s.peerLeft(reason, s.Phase == answered)
	if reason.Text != "" {
		e.c.Request.explain("the settlement went on without it: " + reason.Text)
	}
}

func (e *memberSession) receiveDraft(m *lnwire.Draft) error {
	tx, err := chain.DecodeTx(m.Tx)
	if err != nil {
		return fmt.Errorf("draft: %w", err)
	}
	c := e.c
	if s := as[*memberSplice](c); s != nil && s.Roll == m.Settlement && !s.Over {
		s.keepAlive()
		if s.Phase == answered && !c.Closing.Wanted {
			return s.takeDraft(tx)
		}
	}
	c.send(&lnwire.RollEnd{On: c.on(), Settlement: m.Settlement, Reason: "it has left the settlement"})
	return nil
}

func (e *memberSession) receiveAttemptStart(m *lnwire.AttemptStart) error {
	if e.c.part().attempting() || m.Attempt <= e.lastAttempt {
		return fmt.Errorf("attempt %d is out of order", m.Attempt)
	}
	e.lastAttempt, e.call = m.Attempt, m
	e.answerCall()
	return nil
}

// answerCall joins the hub's attempt, or returns when it will. The hub rests between pauses too, but a
// slow link can deliver the end of one together with the start of the next.
func (e *memberSession) answerCall() (wake time.Time) {
	c, m := e.c, e.call
	if m == nil {
		return wake
	}
	s, refusal := as[*memberSplice](c), "that is not the draft that was checked"
	if s != nil && s.accepted && s.Draft == m.TxID && m.Spends == c.Funding.OutPoint.Hash && !c.pause.Paused() {
		refusal = s.obstacle()
	}
	if at := c.pause.RestsUntil(); refusal == "" && c.env.Now.Before(at) {
		return at
	}
	e.call = nil
	if refusal != "" {
		c.send(&lnwire.AttemptAbort{On: c.on(), Attempt: m.Attempt, Reason: refusal})
		return wake
	}
	s.startAttempt(m.Attempt)
	c.pause.PeerGoesQuiet(c.env.Clock())
	c.send(&lnwire.AttemptQuiet{On: c.on(), Attempt: m.Attempt})
	return wake
}

func (e *memberSession) forgetCall(attempt uint32) {
	if e.call != nil && e.call.Attempt == attempt {
		e.call = nil
	}
}

// needed reports whether a splice or a cooperative close would wait for us if we stopped running now.
func (c *Channel) needed() bool {
	closing := c.Status() == op.ChannelClosing && !c.closeSigned()
	if !c.Online() || c.env.Coordinator || c.Status() != op.ChannelOpen && !closing {
		return false
	}
	if closing && !c.HasHTLCs() && !c.Splicing() {
		return true
	}
	if e := roleAs[*memberSession](c); e != nil && e.awaitsNotice || c.pause.Paused() || c.splice.locks() != (lock{}) {
		return true
	}
	// The hub knows nothing of a standard splice until it begins, so it wakes nobody for one.
	if r := c.Request.direct(); r != nil && r.Mode == op.SpliceNow && c.splice.candidateCount() == 0 {
		return true
	}
	if s := as[*memberSplice](c); s != nil {
		return s.inRound || s.announced(base.ByUs) || s.announced(base.ByPeer)
	}
	next := c.Schedule.Next(c.env.Now.Add(-callDelay))
	return c.Request.settling() != nil && !next.IsZero() && next.Sub(c.env.Now) <= splice.MaxWait
}
