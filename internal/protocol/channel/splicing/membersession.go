package splicing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/splice"
)

// callDelay is how long the hub may take to call the roll after its timer, or an old one to store a request.
const callDelay = 5 * time.Second

// memberSession is a member's end of settlements on one connection, whether or not it is in one.
type memberSession struct {
	sp *Splicer
	// request is the last that we have sent. awaitsNotice is set while we wait for the hub to confirm it.
	request      uint64
	awaitsNotice bool
	// behind is the request that waits for one of the hub's, if any.
	behind uint64
	// call is the attempt that we have not answered yet.
	call        *lnwire.AttemptStart
	lastAttempt uint32
}

func (e *memberSession) receive(m lnwire.Message) error {
	s := as[*memberSplice](e.sp)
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
			e.sp.Request.explain("")
		}
	default:
		return fmt.Errorf("%v from the hub", m.Type())
	}
	return nil
}

// announceRequest keeps the hub's copy of our request current.
func (e *memberSession) announceRequest() {
	sp, r := e.sp, e.sp.Request.settling()
	switch {
	case r != nil && e.request != r.ID:
		e.request, e.awaitsNotice = r.ID, true
		sp.host.ViewChanged()
		sp.send(&lnwire.SpliceRequest{On: sp.host.On(), Request: r.ID, Amount: r.Amount, FeeLimit: r.FeeLimit, Inbound: r.Inbound})
	case r == nil && e.request != 0:
		sp.send(&lnwire.SpliceCancel{On: sp.host.On(), Request: e.request})
		e.request = 0
	}
	if e.awaitsNotice && r == nil {
		e.awaitsNotice = false
		sp.host.ViewChanged()
	}
}

func (e *memberSession) receiveNotice(m *lnwire.SettlementNotice) {
	const longest = uint64(366 * 24 * time.Hour)
	sp := e.sp
	sp.Schedule = splice.Schedule{}
	if m.Period <= longest && m.Offset < m.Period {
		sp.Schedule = splice.Schedule{Period: time.Duration(m.Period), Offset: time.Duration(m.Offset)}
	}
	switch r := sp.Request.settling(); {
	case m.Request == 0:
	case r == nil || r.ID != m.Request:
		sp.send(&lnwire.SpliceCancel{On: sp.host.On(), Request: m.Request})
	case m.Refusal != "" && sp.part() == nil:
		r.finish(op.SpliceFailed, "the hub refuses it: "+base.PeerText(m.Refusal))
	default:
		e.awaitsNotice, e.behind = false, 0
		if m.Behind {
			e.behind = r.ID
		} else if r.Reason == behindHub {
			r.Hindered, r.Reason = 0, ""
		}
		sp.host.ViewChanged()
	}
}

// receiveRollCall begins a memberSplice, also in place of one that has no candidate.
func (e *memberSession) receiveRollCall(m *lnwire.RollCall) {
	sp := e.sp
	var refusal error
	if r := sp.Request.settling(); m.Request != 0 && (r == nil || r.ID != m.Request) {
		refusal = errRequestCancelled
	} else if m.Request != 0 && r.Inbound != 0 && m.HubDelta-m.Push.Amount < r.Inbound-r.Amount {
		refusal = errors.New("the hub does not add the capacity that was bought")
		r.hinder(refusal.Error())
	} else if m.Push.Amount > max(0, m.HubDelta) {
		refusal = errors.New("the hub pushes more than it adds")
	} else if len(m.Joined) > 0 && (len(m.Joined) > maxQueuedPushes || m.Push.Parts(m.Joined) == nil || !format.Has(format.JoinedPushes)) {
		refusal = errors.New("the push cannot be divided among the payments that it names")
	} else if !curve.Valid(m.FundingKey) || m.FeeRate < ln.MinFeeRate {
		refusal = errors.New("the roll call has a bad key or fee rate")
	} else if err := sp.node.Accept.CheckSize(sp.host.Funding().Capacity+m.HubDelta, m.HubDelta-r.bought(m.Request)); err != nil {
		refusal = err
	} else if why := sp.cannotJoin(); why != "" {
		refusal = errors.New(why)
	}
	if refusal != nil {
		sp.send(lnwire.NewRollEnd(sp.host.On(), m.Settlement, refusal))
		return
	}
	s := newMemberSplice(sp)
	s.join(m.Settlement, m.FeeRate)
	s.Pace = pace{Market: sp.node.Market(), Since: sp.node.Height}
	s.Request, s.Planned.RemoteKey, s.Planned.Stake.RemoteDelta = m.Request, m.FundingKey, m.HubDelta
	s.Push, s.Joined = m.Push, slices.Clone(m.Joined)
	s.setInRound(true)
	sp.splice = s
}

func (e *memberSession) receiveRollEnd(m *lnwire.RollEnd) {
	s := as[*memberSplice](e.sp)
	if s == nil || s.Roll != m.Settlement {
		return
	}
	reason := base.ReadAbort(m.Code, m.Reason)
	s.peerLeft(reason, s.Phase == answered)
	if reason.Text != "" {
		e.sp.Request.explain("the settlement went on without it: " + reason.Text)
	}
}

func (e *memberSession) receiveDraft(m *lnwire.Draft) error {
	tx, err := chain.DecodeTx(m.Tx)
	if err != nil {
		return fmt.Errorf("draft: %w", err)
	}
	sp := e.sp
	if s := as[*memberSplice](sp); s != nil && s.Roll == m.Settlement && !s.Over {
		s.keepAlive()
		if s.Phase == answered && !sp.host.Condition().Closing {
			return s.takeDraft(tx)
		}
	}
	sp.send(&lnwire.RollEnd{On: sp.host.On(), Settlement: m.Settlement, Reason: "it has left the settlement"})
	return nil
}

func (e *memberSession) receiveAttemptStart(m *lnwire.AttemptStart) error {
	if e.sp.part().attempting() || m.Attempt <= e.lastAttempt {
		return fmt.Errorf("attempt %d is out of order", m.Attempt)
	}
	e.lastAttempt, e.call = m.Attempt, m
	e.answerCall()
	return nil
}

// answerCall joins the hub's attempt, or returns when it will. The hub rests between pauses too, but a
// slow link can deliver the end of one together with the start of the next.
func (e *memberSession) answerCall() (wake time.Time) {
	sp, m := e.sp, e.call
	if m == nil {
		return wake
	}
	s, refusal := as[*memberSplice](sp), "that is not the draft that was checked"
	if s != nil && s.accepted && s.Draft == m.TxID && m.Spends == sp.host.Funding().OutPoint.Hash && !sp.pause.Paused() {
		refusal = s.obstacle()
	}
	if at := sp.pause.RestsUntil(); refusal == "" && sp.node.Now.Before(at) {
		return at
	}
	e.call = nil
	if refusal != "" {
		sp.send(&lnwire.AttemptAbort{On: sp.host.On(), Attempt: m.Attempt, Reason: refusal})
		return wake
	}
	s.startAttempt(m.Attempt)
	sp.pause.PeerGoesQuiet(sp.node.Clock())
	sp.send(&lnwire.AttemptQuiet{On: sp.host.On(), Attempt: m.Attempt})
	return wake
}

func (e *memberSession) forgetCall(attempt uint32) {
	if e.call != nil && e.call.Attempt == attempt {
		e.call = nil
	}
}
