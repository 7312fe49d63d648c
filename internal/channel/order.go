package channel

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/settlement"
)

// Obey takes one of the coordinator's steps with the member. For the four that are reported on, a
// Report follows. A draft's transaction must be in the Ledger.
func (c *Channel) Obey(o *settlement.Order) {
	if o.Step == settlement.Call && c.Waiting() {
		p := c.join(o.Roll, o.FeeRate)
		p.Step, p.PeerRequest = o.Step, c.session.request
		if r := c.settling(); r != nil {
			p.Request = r.ID
		}
		return
	}
	p := c.partOf(o.Roll)
	if p == nil || c.Stage != active {
		if o.Step <= settlement.Ask {
			c.raise(Refusal(o, c.Alias, "it has left the settlement, or is offline"))
		}
		return
	}
	c.changed()
	switch o.Step {
	case settlement.Abort:
		const why = "the settlement is changing its transaction"
		p.Step = 0
		c.abortAttempt(why)
		c.abortUnasked(func(k *candidate) bool { return k.OutPoint.Hash == o.TxID }, why)
	case settlement.Sent:
		if c.Online() {
			c.send(&lnwire.CandidateSent{On: c.on(), TxID: o.TxID})
		}
	case settlement.End:
		p.Step = 0
		c.leave(o.Reason, true)
	default:
		c.step(o)
	}
}

// Refusal is the report of a channel that cannot start on an order.
func Refusal(o *settlement.Order, alias ln.ShortID, reason string) *settlement.Report {
	return &settlement.Report{Step: o.Step, Roll: o.Roll, Channel: alias, TxID: o.TxID, Refusal: reason, Offline: true}
}

func (c *Channel) step(o *settlement.Order) {
	p, k := c.Part, c.candidate(o.TxID)
	switch {
	case !c.Online():
		c.raise(Refusal(o, c.Alias, "its peer is offline"))
	case o.Step == settlement.Call && p.Agreed: // the roll is called again after a failover
		p.Step = o.Step
		c.report(&settlement.Report{Part: c.layout()})
	case c.Closing.Wanted:
		c.raise(Refusal(o, c.Alias, "it is closing"))
	case o.Step == settlement.Draft && p.Agreed && c.inDraft(o.TxID):
		p.Step, p.Draft, p.checked = o.Step, o.TxID, false
		c.send(&lnwire.Draft{On: c.on(), Settlement: p.Roll, Tx: o.Tx})
	case o.Step == settlement.Commit && p.Step == settlement.Draft && p.Draft == o.TxID:
		p.Step, p.tries = o.Step, 0
	case o.Step == settlement.Ask && p.Step == settlement.Commit && k != nil && k.Sent && k.Got:
		p.Step, k.Asked = o.Step, true
		c.send(&lnwire.AskSignatures{On: c.on(), TxID: o.TxID})
	default:
		c.raise(Refusal(o, c.Alias, "it lost its place in the round"))
	}
}

// inDraft reports whether a draft holds the part as it is now. A member that is called again after a
// failover can give a second answer, and the coordinator may have built on the first.
func (c *Channel) inDraft(id chainhash.Hash) bool {
	_, err := c.layout().Locate(c.env.Ledger.Tx(id))
	return err == nil
}

// report tells the coordinator about the step that it last ordered, if it is counting on us.
func (c *Channel) report(r *settlement.Report) {
	if p := c.Part; p != nil && p.Step != 0 {
		r.Step, r.Roll, r.Channel, r.TxID = p.Step, p.Roll, c.Alias, p.Draft
		c.raise(r)
		if r.Refusal != "" || r.Step == settlement.Ask {
			p.Step = 0
			c.changed()
		}
	}
}

func (c *Channel) refuse(reason string, offline bool) {
	c.report(&settlement.Report{Refusal: cmp.Or(reason, "it left"), Offline: offline})
}

// receiveSettlement handles our extension's messages. Those that are out of date are ignored, since
// an abort or a dismissal can always cross them.
func (c *Channel) receiveSettlement(m lnwire.Message) error {
	switch m := m.(type) {
	case *lnwire.AttemptSigned:
		return c.receiveAttemptSigned(m)
	case *lnwire.AttemptAbort:
		c.endAttempt(m.Attempt, "the peer aborted: "+peerText(m.Reason))
	case *lnwire.RollEnd:
		if c.partOf(m.Settlement) != nil {
			c.leave(peerText(m.Reason), false)
		}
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

func (c *Channel) receiveFromMember(m lnwire.Message) error {
	switch m := m.(type) {
	case *lnwire.SpliceRequest:
		c.session.request = m.Request
	case *lnwire.SpliceCancel:
		if c.session.request == m.Request {
			c.session.request = 0
		}
	case *lnwire.RollAnswer:
		c.receiveRollAnswer(m)
	case *lnwire.DraftAck:
		if p := c.Part; p != nil && p.Step == settlement.Draft && p.Draft == m.TxID && !p.checked {
			p.checked = true
			c.report(&settlement.Report{Objection: peerText(m.Refusal)})
		}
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
	case *lnwire.CandidateSent: // only our own view of the chain counts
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
