package splicing

import (
	"bytes"
	"errors"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
)

const (
	// maxAttempts bounds the pauses of one member for one draft.
	maxAttempts = 4
	// draftRetry is how soon a draft that its connection had no room for is tried again.
	draftRetry = 50 * time.Millisecond

	peerOffline = "its peer is offline"
	peerSilent  = "it did not answer in time"
)

// pursuit is how far the hub has got in taking a member through the coordinator's last order. The order
// stands while the member is away, and whatever the member has lost by then is repeated. It is not stored.
type pursuit struct {
	// raw is the draft as it is sent, and tries counts the attempts on it.
	raw   []byte
	draft draftProgress
	tries int
	// resumeAt is when to pursue it again, if the draft has been held back.
	resumeAt time.Time
	// answerDue is when a member that owes an answer counts as absent.
	answerDue time.Time
	// absent says that it has been woken, and not heard since.
	absent bool
	// lapsed says that a connection has ended, and with it the member's side of the part, unless it holds a candidate.
	lapsed bool
	// without says whose request the roll call leaves out, since one with both was refused.
	without base.Sides
}

type draftProgress uint8

const (
	draftDue draftProgress = iota
	// draftOut says that it is sent, or that the coordinator has been told to make another.
	draftOut
	draftAnswered
	// draftLapsed says that the member has tired of waiting. It gets the draft again with the coordinator's next order.
	draftLapsed
)

// pursue sends the member what it needs next, besides the attempt.
func (s *hubSplice) pursue() {
	s.resumeAt = time.Time{}
	if !s.sp.isHub() { // the peer has come back without settlements
		return
	}
	if s.lapsed {
		s.rejoin()
	}
	switch {
	case s.sp.splice != s: // it has just left
	case s.Phase == planning:
		s.callRoll()
	case s.Phase == agreed && s.Step > letters.Call && !s.attempting():
		s.pursueDraft()
	}
}

func (s *hubSplice) pursueDraft() {
	sp := s.sp
	switch k := s.find(s.Draft); {
	case k != nil && (k.Phase != unasked || s.Step != letters.Ask) || k == nil && s.draft != draftDue:
	case sp.host.Condition().Closing:
		s.refuse("it is closing", true)
	case k != nil:
		k.Phase = asked
		s.ask(&lnwire.AskSignatures{On: sp.host.On(), TxID: s.Draft})
	case !s.inDraft():
		s.draft = draftOut
		s.report(&letters.Report{Part: s.layout()})
	case sp.host.Conn().Drafts.Take(sp.node.Now):
		s.draft = draftOut
		s.ask(&lnwire.Draft{On: sp.host.On(), Settlement: s.Roll, Tx: s.rawDraft()})
	default:
		s.resumeAt = sp.node.Now.Add(draftRetry)
	}
}

// inDraft reports whether the draft holds the part as it is now. A member that is called again after a
// failover can give a second answer, and the coordinator may have built on the first.
func (s *hubSplice) inDraft() bool {
	_, err := s.layout().Locate(s.sp.node.Txs.Tx(s.Draft))
	return err == nil
}

func (s *hubSplice) rawDraft() []byte {
	if s.raw != nil {
		return s.raw
	}
	var raw bytes.Buffer
	_ = s.sp.node.Txs.Tx(s.Draft).SerializeNoWitness(&raw) // a Buffer takes every write
	return raw.Bytes()
}

// receiveDraftAck ignores an answer to a draft that is due to be sent again, since the member will check it afresh.
func (s *hubSplice) receiveDraftAck(m *lnwire.DraftAck) {
	s.sp.host.Conn().Drafts.Answered(s.sp.node.Now)
	if s.Phase != agreed || s.Step <= letters.Call || s.Draft != m.TxID || s.draft != draftOut || !s.inDraft() {
		return
	}
	s.draft = draftAnswered
	if s.Step == letters.Draft || m.Refusal != "" {
		s.report(&letters.Report{Objection: base.PeerText(m.Refusal)})
	}
	if s.Step > letters.Draft && m.Refusal != "" {
		s.Step = 0 // it was catching up, and another round follows
	}
}

// advanceAttempt starts the attempt that the coordinator has ordered, or returns when it will, and signs in it.
func (s *hubSplice) advanceAttempt() (wake time.Time) {
	sp := s.sp
	e := roleAs[*hubSession](sp)
	if e != nil && s.Step >= letters.Commit && s.draft == draftAnswered && !sp.pause.Paused() && s.find(s.Draft) == nil {
		if at := sp.pause.RestsUntil(); sp.node.Now.Before(at) {
			return at
		}
		if why := s.obstacle(); why != "" {
			s.refuse(why, false)
			return wake
		}
		s.tries++
		e.lastAttempt++
		s.startAttempt(e.lastAttempt)
		s.ask(&lnwire.AttemptStart{On: sp.host.On(), Attempt: e.lastAttempt, Spends: sp.host.Funding().OutPoint.Hash, TxID: s.Draft})
	}
	s.signAttempt()
	return wake
}

func (s *hubSplice) attemptSigned() {
	if s.Step == letters.Commit {
		s.report(&letters.Report{})
	}
}

func (s *hubSplice) attemptFailed(reason error, got attemptProgress) {
	// Either end's pause may have run out, also while our signature waited for our disks.
	late := errors.Is(reason, lnwire.AbortTimeout)
	mayBeSuspended := got == attemptFinished && s.sp.node.Now.Before(s.Until)
	switch {
	case errors.Is(reason, lnwire.AbortNotAsked) && s.Step == letters.Commit && s.tries < maxAttempts:
		s.draft = draftLapsed
	case got == attemptDraining && s.tries < 2:
		// A member that answered and then ran late gets one more try on the same transaction.
	case (late || mayBeSuspended || errors.Is(reason, lnwire.AbortNotAsked)) && s.tries < maxAttempts:
		s.draft = draftDue // its answer will show that it runs again
		s.reportAbsent(reason.Error())
	case late:
		s.report(&letters.Report{Refusal: reason.Error(), Late: true})
	default:
		s.refuse(reason.Error(), false)
	}
}

func (s *hubSplice) forgetSession() {
	s.part.forgetSession()
	s.draft, s.absent, s.lapsed = draftDue, false, true
	if s.Place == held {
		s.keepAlive()
	}
	s.reportAbsent(peerOffline)
}

// rejoin greets a member that is back on a new connection.
func (s *hubSplice) rejoin() {
	sp := s.sp
	s.lapsed, s.absent = false, false
	switch r := sp.PeerRequest; {
	case s.Place != held && r != nil && r.LeftOut != "":
		sp.send(&lnwire.RollEnd{On: sp.host.On(), Settlement: s.Roll, Reason: r.LeftOut})
	case s.Place == held && len(s.Candidates) == 0:
		s.callAgain()
	}
}

// ask sends a message that the member must answer.
func (s *hubSplice) ask(m lnwire.Message) {
	s.answerDue = s.sp.node.Now.Add(splice.Silence)
	s.sp.send(m)
}

// noteSilence finds a member that is connected but suspended, or returns when it would.
func (s *hubSplice) noteSilence() (wake time.Time) {
	if s.Step == 0 {
		return wake
	}
	if s.answerDue.IsZero() || s.sp.node.Now.Before(s.answerDue) {
		return s.answerDue
	}
	s.reportAbsent("")
	return wake
}

// reportAbsent wakes the member, and leaves it to the coordinator to wait or not. Without a reason, the
// member may only be slow.
func (s *hubSplice) reportAbsent(reason string) {
	sp := s.sp
	if s.Step == 0 {
		return
	}
	if !sp.host.Condition().Active {
		s.refuse("it is closing", true)
		return
	}
	if !s.absent && !s.Until.IsZero() {
		sp.host.Raise(&events.Wake{Reason: op.WakeSettlement, Until: s.Until})
	}
	s.absent, s.answerDue = true, time.Time{}
	sp.host.Raise(&events.Report{Step: s.Step, Roll: s.Roll, Channel: sp.host.Alias(), TxID: s.Draft, Absent: true, Offline: !sp.host.Online(), Refusal: reason})
}

// reportBack tells the coordinator, if it wants to know, that the member is running.
func (s *hubSplice) reportBack() {
	if !s.absent && s.Place != dropped {
		return
	}
	s.absent = false
	if s.Place == dropped {
		s.Place = released
	}
	s.sp.host.Raise(&events.Report{Roll: s.Roll, Channel: s.sp.host.Alias(), Back: true})
}
