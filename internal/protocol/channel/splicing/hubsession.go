package splicing

import (
	"fmt"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// hubSession is the hub's end of settlements on one connection, whether or not the channel is in one.
type hubSession struct {
	sp *Splicer
	// request is the last that the member has sent.
	request uint64
	// noticed says that we have sent settlement_notice, and behind and refused are what the last has said.
	noticed, behind, refused bool
	lastAttempt              uint32
}

func (e *hubSession) receive(m lnwire.Message) error {
	sp := e.sp
	s := as[*hubSplice](sp)
	switch m := m.(type) {
	case *lnwire.SpliceRequest:
		e.receiveRequest(m)
	case *lnwire.SpliceCancel:
		sp.withdraw(m.Request)
	case *lnwire.RollAnswer:
		if s != nil && s.Roll == m.Settlement {
			s.receiveRollAnswer(m)
		}
	case *lnwire.RollEnd:
		if s != nil && s.Roll == m.Settlement {
			e.receiveRollEnd(s, base.ReadAbort(m.Code, m.Reason))
		}
	case *lnwire.DraftAck:
		if s != nil {
			s.receiveDraftAck(m)
		}
	case *lnwire.AttemptQuiet:
		if p := sp.part(); p.attempting() && p.attempt.attempt == m.Attempt {
			sp.pause.PeerGoesQuiet(sp.node.Clock())
		}
	default:
		return fmt.Errorf("%v from a member", m.Type())
	}
	return nil
}

func (e *hubSession) receiveRequest(m *lnwire.SpliceRequest) {
	sp := e.sp
	e.request = m.Request
	if r := sp.PeerRequest; m.Request != 0 && (r == nil || r.ID != m.Request || r.Amount != m.Amount || r.Inbound != m.Inbound) {
		sp.PeerRequest = &peerRequest{ID: m.Request, Amount: m.Amount, FeeLimit: m.FeeLimit, Inbound: m.Inbound, Received: sp.node.Now}
		sp.PeerRequest.Unadmitted = m.Inbound != 0 && !admitted(sp.node, sp.host.Peer())
		sp.PeerRequest.Priced = m.Inbound != 0 && format.Has(format.PricedPurchases) && sp.checkPrice(sp.PeerRequest) == nil
	}
	e.sendNotice()
}

func (e *hubSession) receiveRollEnd(s *hubSplice, reason error) {
	r := e.sp.PeerRequest
	newer := r != nil && r.ID == e.request && r.ID != s.PeerRequest // than the one that the member was called for
	if newer && s.Phase != agreed && s.without != base.ByPeer && e.sp.peerRequestDue() {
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
	if sp := e.sp; !sp.Open() && sp.Request == nil {
		if err := sp.checkSale(r); err != nil {
			return err.Error()
		}
		if err := sp.node.Accept.CheckSize(sp.host.Funding().Capacity+r.Amount, r.Amount); err != nil && r.Inbound == 0 {
			return err.Error()
		}
	}
	return ""
}

// sendNotice tells the member when the hub settles, and which request of its the hub holds.
func (e *hubSession) sendNotice() {
	sp := e.sp
	m := &lnwire.SettlementNotice{On: sp.host.On(), Period: uint64(sp.node.Schedule.Period), Offset: uint64(sp.node.Schedule.Offset)}
	if r := sp.PeerRequest; r != nil {
		m.Request, m.Refusal = r.ID, e.objection(r)
	}
	m.Behind = sp.purchaseIsBehind()
	e.noticed, e.behind, e.refused = true, m.Behind, m.Refusal != ""
	sp.send(m)
}

// announceSchedule sends a notice once on a connection, if the member has a request or may lack the schedule. It sends another
// when a purchase comes to wait, or is no longer due.
func (e *hubSession) announceSchedule() {
	sp := e.sp
	if e.noticed {
		if r := sp.PeerRequest; r != nil && r.Inbound != 0 && (e.behind != sp.purchaseIsBehind() || !e.refused && e.objection(r) != "") {
			e.sendNotice()
		}
		return
	}
	if sp.Schedule != sp.node.Schedule {
		sp.Schedule, sp.NoticeUntil = sp.node.Schedule, sp.commits.RemoteNumber()+1
	}
	if sp.PeerRequest != nil || sp.commits.AckedNumber() < sp.NoticeUntil {
		e.sendNotice()
	}
}
