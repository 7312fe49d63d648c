package channel

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// Obey takes one of the coordinator's steps with the member. For the four that are reported on, a
// Report follows. A draft's transaction must be in the Ledger.
func (c *Channel) Obey(o *letters.Order) {
	if o.Step == letters.Call && c.Waiting() {
		c.join(o.Roll, o.FeeRate)
		c.callAgain()
		c.step(o)
		return
	}
	p := c.partOf(o.Roll)
	if p == nil || c.Stage != active {
		if o.Step <= letters.Ask {
			c.raise((*Report)(Refusal(o, c.Alias, "it has left the settlement, or is offline")))
		}
		return
	}
	c.changed()
	switch o.Step {
	case letters.Abort:
		const why = "the settlement is changing its transaction"
		p.Step = 0
		c.abortAttempt(why)
		c.abortUnasked(func(k *candidate) bool { return k.OutPoint.Hash == o.TxID }, why)
	case letters.Sent:
		p.Held, p.raw = false, nil
		if c.Online() {
			c.send(&lnwire.CandidateSent{On: c.on(), TxID: o.TxID})
		}
	case letters.End:
		p.Step = 0
		if o.Missed {
			c.Missed = missed{Count: c.Missed.Count + 1, Since: cmp.Or(c.Missed.Since, c.env.Now)}
		}
		c.leave(o.Reason, true)
		p.Dropped = p.Dropped || o.Missed
		if o.Missed && !p.absent && c.Online() {
			c.memberHeard() // it came as its time ran out
		}
	default:
		c.step(o)
	}
}

// Refusal is the report of a channel that cannot start on an order.
func Refusal(o *letters.Order, alias ln.ShortID, reason string) *letters.Report {
	return &letters.Report{Step: o.Step, Roll: o.Roll, Channel: alias, TxID: o.TxID, Refusal: reason, Offline: true}
}

// step takes on an order that is reported on. Advance carries it out, now or once the member is back.
func (c *Channel) step(o *letters.Order) {
	p := c.Part
	switch {
	case c.Closing.Wanted:
		c.raise((*Report)(Refusal(o, c.Alias, "it is closing")))
		return
	case o.Step == letters.Draft:
		p.Draft, p.raw, p.sent, p.checked, p.tries = o.TxID, o.Tx, false, false, 0
	case o.Step != letters.Call && (p.Step != o.Step-1 || p.Draft != o.TxID):
		c.raise((*Report)(Refusal(o, c.Alias, "it lost its place in the round")))
		return
	}
	p.Step, p.Held, p.Dropped, p.Until = o.Step, true, false, time.Time{}
	if o.Wait > 0 {
		p.Until = c.env.Now.Add(o.Wait)
	}
	c.noteLeftOut("")
	wasAbsent := p.absent
	p.absent = false
	switch {
	case !c.Online():
		p.lapsed = true
		c.reportAbsent(peerOffline)
	case wasAbsent:
		c.reportAbsent(peerSilent)
	case o.Step == letters.Call && p.Agreed:
		c.report(&letters.Report{Part: c.layout()})
	}
}

// inDraft reports whether a draft holds the part as it is now. A member that is called again after a
// failover can give a second answer, and the coordinator may have built on the first.
func (c *Channel) inDraft(id chainhash.Hash) bool {
	_, err := c.layout().Locate(c.env.Ledger.Tx(id))
	return err == nil
}

// report tells the coordinator about the step that it last ordered, if it is counting on us.
func (c *Channel) report(r *letters.Report) {
	if p := c.Part; p != nil && p.Step != 0 {
		r.Step, r.Roll, r.Channel, r.TxID = p.Step, p.Roll, c.Alias, p.Draft
		c.raise((*Report)(r))
		p.answerDue = time.Time{}
		if r.Refusal != "" || r.Witnesses != nil {
			p.Step = 0
			c.changed()
		}
	}
}

func (c *Channel) refuse(reason string, offline bool) {
	c.report(&letters.Report{Refusal: cmp.Or(reason, "it left"), Offline: offline})
}

// receiveSettlement handles our extension's messages. Those that are out of date are ignored, since
// an abort or a dismissal can always cross them.
func (c *Channel) receiveSettlement(m lnwire.Message) error {
	c.memberHeard()
	switch m := m.(type) {
	case *lnwire.AttemptSigned:
		return c.receiveAttemptSigned(m)
	case *lnwire.AttemptAbort:
		c.endAttempt(m.Attempt, "the peer aborted: "+peerText(m.Reason))
	case *lnwire.RollEnd:
		c.receiveRollEnd(m)
	case *lnwire.CandidateDead:
		if k := c.candidate(m.TxID); k != nil && k.Standard == nil && !k.DeadGot {
			k.DeadGot = true
			c.changed()
			c.bury()
		}
	default:
		if c.isHub() {
			return c.receiveFromMember(m)
		}
		return c.receiveFromHub(m)
	}
	return nil
}

func (c *Channel) receiveRollEnd(m *lnwire.RollEnd) {
	p := c.partOf(m.Settlement)
	if p == nil {
		return
	}
	if c.isHub() && !p.Agreed && c.declined() {
		c.callAgain()
		return
	}
	reason := peerText(m.Reason)
	c.leave(reason, false)
	if r := c.settling(); r != nil && r.ID == p.Request && (!p.Agreed || strings.HasPrefix(reason, answerRefused)) {
		c.hinder(reason)
	}
	if c.isMember() && reason != "" {
		c.explain("the settlement went on without it: " + reason)
	}
}

func (c *Channel) receiveDraftAck(m *lnwire.DraftAck) {
	p := c.Part
	if p == nil || p.Step <= letters.Call || p.Draft != m.TxID || p.checked || !p.Agreed || !c.inDraft(m.TxID) {
		return
	}
	p.checked = true
	if p.Step == letters.Draft || m.Refusal != "" {
		c.report(&letters.Report{Objection: peerText(m.Refusal)})
	}
	if p.Step > letters.Draft && m.Refusal != "" {
		p.Step = 0 // it was catching up, and another round follows
		c.changed()
	}
}

func (c *Channel) receiveFromMember(m lnwire.Message) error {
	switch m := m.(type) {
	case *lnwire.SpliceRequest:
		c.receiveRequest(m)
	case *lnwire.SpliceCancel:
		c.withdraw(m.Request)
	case *lnwire.RollAnswer:
		c.receiveRollAnswer(m)
	case *lnwire.DraftAck:
		c.receiveDraftAck(m)
	case *lnwire.AttemptQuiet:
		if a := c.running(); a != nil && a.number == m.Attempt {
			c.session.pause.peerQuiet = true
		}
	default:
		return fmt.Errorf("%v from a member", m.Type())
	}
	return nil
}

func (c *Channel) receiveFromHub(m lnwire.Message) error {
	switch m := m.(type) {
	case *lnwire.RollCall:
		c.receiveRollCall(m)
	case *lnwire.Draft:
		return c.receiveDraft(m)
	case *lnwire.AttemptStart:
		return c.receiveAttemptStart(m)
	case *lnwire.AskSignatures:
		c.receiveAsk(m)
	case *lnwire.SettlementNotice:
		c.receiveNotice(m)
	case *lnwire.CandidateSent:
		c.setInRound(false) // whether it confirms, only our own view of the chain can say
	default:
		return fmt.Errorf("%v from the hub", m.Type())
	}
	return nil
}

// peerText makes a peer's words safe to store and show.
func peerText[T string | []byte](text T) string {
	const limit = 200
	return strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, string(text[:min(len(text), limit)]))
}
