package settlement

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	// patience is how long the rest wait after the last report, and maxWait bounds a whole step.
	// A busy hub keeps reporting, so only a member that is slower than all the others is dropped.
	patience = 3 * time.Second
	maxWait  = 12 * time.Second
	// A member that objects to inputs that look good to us is dropped at the maxObjections'th time.
	// After the first we wait before looking again, so that our chain can catch up with its own.
	maxObjections = 3
	objectionWait = 2 * time.Second
)

// stepOf returns the step whose reports a phase waits for, if any.
func stepOf(p phase) letters.Step {
	switch p {
	case calling:
		return letters.Call
	case drafting:
		return letters.Draft
	case committing:
		return letters.Commit
	case asking:
		return letters.Ask
	}
	return 0
}

func (s *settlement) startWaiting() {
	now := s.c.Env.Now()
	s.began, s.deadline = now, now.Add(patience)
	if s.Phase == committing {
		// A member that was late once gets a second attempt.
		s.deadline = s.deadline.Add(patience)
	}
}

func (s *settlement) report(r *letters.Report) {
	m, step := s.byChannel[r.Channel], stepOf(s.Phase)
	if r.Back {
		s.noteReturn(m)
		return
	}
	if step == 0 || m.LeftOut != "" || m.Done == letters.Ask && !m.Recalled || step != letters.Call && r.TxID != s.Draft.TxID {
		return
	}
	switch {
	case r.Absent:
		s.noteAbsence(m, r)
		return
	case r.Offline && m.Recalled: // it refuses an order that crossed its last report, and has the next round
		return
	case r.Late && s.excused(m):
		s.recall(m, m.Part)
	case r.Late:
		s.Hasty = true
		s.markOut(m, r.Refusal, true)
		s.dismiss([]*member{m}, r.Refusal)
	case r.Refusal != "":
		s.leaveOut(m, r.Refusal, r.Offline)
	case r.Part != nil && step != letters.Call:
		s.recall(m, r.Part)
	case r.Step == step:
		m.Done, m.Witnesses, m.Objection, m.Missed = step, r.Witnesses, r.Objection, false
		s.noteHeard(m)
		if step == letters.Call {
			m.takePart(r.Part)
		}
		s.saveMember(m)
	default:
		return
	}
	if later := s.c.Env.Now().Add(patience); later.After(s.deadline) && later.Before(s.began.Add(maxWait)) {
		s.deadline = later
	}
}

func (s *settlement) markOut(m *member, reason string, offline bool) {
	s.c.Log.Info("member left out of a settlement", "settlement", s.ID, "channel", m.Channel, "reason", reason)
	m.LeftOut, m.Offline, s.dirty = reason, offline, true
	s.suspect(m)
	s.saveMember(m)
}

func (s *settlement) leaveOut(m *member, reason string, offline bool) {
	s.markOut(m, reason, offline)
	if !offline || !m.Released {
		s.dismiss([]*member{m}, reason)
	}
}

// collect moves on once every member has reported or run out of time. It waits for all of them even
// when one is already lost, so that one more round drops every straggler at once.
func (s *settlement) collect() {
	step := stepOf(s.Phase)
	late := s.where(func(m *member) bool { return m.LeftOut == "" && m.Done != step })
	s.stepEnd, s.nextEcho = time.Time{}, s.sendEchoes(late)
	stallLimit := s.stallLimit(len(late) < len(s.present()))
	for _, m := range late {
		s.stepEnd = latest(s.stepEnd, s.timeUp(m))
		if excused := s.excusedUntil(m); !excused.IsZero() {
			s.stepEnd = latest(s.stepEnd, group.Sooner(excused, stallLimit))
		}
	}
	if s.c.Env.Now().Before(s.stepEnd) {
		s.countWait()
		return
	}
	if len(late) == 0 {
		s.refundWait()
	}
	for _, m := range late {
		s.goWithout(m)
	}
	switch {
	case step == letters.Call && len(s.present()) == 0:
		s.giveUp(noMembers)
	case step == letters.Call:
		s.enter(checking)
	case len(s.where(func(m *member) bool { return m.LeftOut == "" && m.Objection == "" && !m.Recalled })) < s.Draft.Members:
		s.redo()
	case step == letters.Draft:
		s.enter(committing)
	case step == letters.Commit:
		s.Asked = true
		s.Asks++
		s.enter(asking)
	default:
		s.release()
	}
}

// abortRound drops the draft. Members that have been asked keep it until it dies on chain.
func (s *settlement) abortRound() {
	if s.Draft == nil {
		return
	}
	if s.Phase != asking {
		s.order(letters.Abort, s.members)
	}
	s.c.Env.Delete(txKey(s.ID, s.Draft.TxID))
	s.Draft = nil
}

// redo starts a round again without the members that it lost.
func (s *settlement) redo() {
	// Honest objections come together, and are over by then.
	if s.Phase != drafting || s.Rounds > maxObjections+1 {
		s.Failures++
	}
	s.leaveOutSiblings()
	s.abortRound()
	if present := s.present(); s.spoiled() && len(present) > 1 {
		// The coins stay, so those that draw on them do too, if there are enough others.
		slices.SortStableFunc(present, func(a, b *member) int { return cmp.Compare(b.Draws, a.Draws) })
		s.split(present[len(present)/2:])
	}
	s.enter(checking)
	if slices.ContainsFunc(s.present(), func(m *member) bool { return m.Objection != "" && m.Objections > 0 }) {
		s.deadline = s.c.Env.Now().Add(objectionWait)
	}
}

// release completes the transaction. The wallet stores it, and broadcasts it through the gate.
func (s *settlement) release() {
	d, present := s.Draft, s.present()
	tx := d.tx.Copy()
	s.c.signCoins(tx, s.Coins)
	// A new leader loads the members in another order than the draft may have them in.
	first := make(map[wire.OutPoint]int, len(tx.TxIn))
	for i, in := range tx.TxIn {
		first[in.PreviousOutPoint] = i
	}
	for _, m := range present {
		for i, witness := range m.Witnesses {
			tx.TxIn[first[m.Part.Spends]+i].Witness = witness
		}
		m.Witnesses, m.Released = nil, true
		s.saveMember(m)
		s.c.acquit(m)
	}
	// Also if an earlier one is in a block. The wallet then keeps this one back, in case of a reorg.
	s.publish(tx)
	if len(s.Released) == 0 {
		s.ReleasedAt = s.c.present()
	}
	d.At, s.RoundRate, s.Rescuing, s.rivalled, s.Refusal = s.c.Env.Now(), 0, false, false, ""
	s.Released, s.Draft, s.Reason = append(slices.Clip(s.Released), d), nil, ""
	s.ChildDue = s.ChildRate > d.FeeRate
	s.c.Log.Info("settlement released", "settlement", s.ID, "txid", d.TxID, "members", d.Members, "fee_sat", d.Fee)
	s.rest()
}

// rest ends a round, and tells every channel that may hold a candidate which transaction the wallet now counts.
func (s *settlement) rest() {
	s.c.order(letters.Order{Step: letters.Sent, Roll: s.Roll, TxID: s.standing().TxID}, s.where(func(m *member) bool { return m.Part != nil }))
	s.enter(watching)
}

// publish tells the wallet which outputs are the hub's: its own splice-outs, and the change at the end. What a member
// pays to one of the hub's addresses is a deposit like any other.
func (s *settlement) publish(tx *wire.MsgTx) {
	var ours []int
	for n := len(tx.TxOut) - 1; n >= 0 && bytes.Equal(tx.TxOut[n].PkScript, s.Change); n-- {
		ours = append(ours, n)
	}
	for _, m := range s.where(func(m *member) bool { return m.Released }) {
		for _, own := range m.Part.Hub.Outputs {
			for n, out := range tx.TxOut {
				if out.Value == own.Value && bytes.Equal(out.PkScript, own.PkScript) && !slices.Contains(ours, n) {
					ours = append(ours, n)
					break
				}
			}
		}
	}
	s.c.Wallet.PublishSettlement(tx, wallet.Shared{Ours: ours})
}
