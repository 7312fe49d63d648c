package judge

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// outcome is how a thing stands, in the words that an event and a read share.
type outcome struct {
	thing
	text  string
	final bool
}

func paymentOutcome(node string, p *pb.Payment) outcome {
	final := p.Status == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED // a failed one may be tried again
	return outcome{thing{node, "payment", p.PaymentHash}, fmt.Sprint(p.Status, p.AmountMsat, p.FeeMsat, " ", p.Preimage), final}
}

func invoiceOutcome(node string, i *pb.Invoice) outcome {
	return outcome{thing{node, "invoice", i.PaymentHash}, fmt.Sprint(i.Status, i.ReceivedMsat), i.Status == pb.InvoiceStatus_INVOICE_STATUS_PAID}
}

func spliceOutcome(node string, s *pb.Splice) outcome {
	text := fmt.Sprint(s.Status, s.AmountSat)
	if s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED {
		text += fmt.Sprint(" ", s.FeeSat, " ", s.Txid)
	}
	return outcome{thing{node, "splice", s.IdempotencyKey}, text, !Unfinished(s)}
}

func settlementOutcome(s *pb.Settlement) outcome {
	final := s.Status >= pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED
	return outcome{thing{record.Hub, "settlement", fmt.Sprint(s.SettlementId)}, fmt.Sprint(s.Status, " ", s.ConfirmedTxid), final}
}

func resizeOutcome(node, alias, tx string) outcome {
	return outcome{thing{node, "resize", alias + " by " + tx}, "done", true}
}

// outcomeOf returns what an event tells of, unless it is of a kind that the final reads cannot confirm.
func outcomeOf(node string, e *pb.Event) (_ outcome, known bool) {
	switch s := e.Subject.(type) {
	case *pb.Event_Payment:
		return paymentOutcome(node, s.Payment), true
	case *pb.Event_Invoice:
		return invoiceOutcome(node, s.Invoice), true
	case *pb.Event_Splice:
		return spliceOutcome(node, s.Splice), true
	case *pb.Event_Settlement:
		return settlementOutcome(s.Settlement), true
	case *pb.Event_Resized:
		return resizeOutcome(node, s.Resized.Channel, s.Resized.Txid), true
	}
	return outcome{}, false
}

func eventsIn(c *record.Call) []*pb.Event {
	message, _ := c.Response.(*pb.SubscribeEventsResponse)
	return message.GetEvents()
}

// finalOutcomes returns all that the final reads found to have ended.
func (j *judge) finalOutcomes() map[thing]outcome {
	other := map[[2]string][2]string{} // each end's node and alias, by the other end's
	for at, views := range j.views {
		peer := j.names[views[0].NodeId]
		if theirs := j.views[end{peer, at.channel}]; len(theirs) > 0 {
			other[[2]string{at.node, views[0].Alias}] = [2]string{peer, theirs[0].Alias}
		}
	}
	var all []outcome
	for _, c := range j.Calls {
		if c.Start < j.Audit {
			continue
		}
		if p := paymentIn(c); p != nil {
			all = append(all, paymentOutcome(c.Node, p))
		}
		if i := invoiceIn(c); i != nil {
			all = append(all, invoiceOutcome(c.Node, i))
		}
		for _, s := range settlementsIn(c) {
			all = append(all, settlementOutcome(s))
		}
		for _, s := range splicesIn(c) {
			if all = append(all, spliceOutcome(c.Node, s)); s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED {
				peer := other[[2]string{c.Node, s.Channel}]
				all = append(all, resizeOutcome(c.Node, s.Channel, s.Txid), resizeOutcome(peer[0], peer[1], s.Txid))
			}
		}
	}
	final := map[thing]outcome{}
	for _, o := range slices.DeleteFunc(all, func(o outcome) bool { return !o.final }) {
		final[o.thing] = o
	}
	return final
}

// checkEvents holds each node's stream, as a client that stored its cursors saw it, to the final
// reads. It returns how many outcomes it has not told of.
func (j *judge) checkEvents() (missing int) {
	due, told, seen := j.finalOutcomes(), map[thing]*record.Call{}, map[string]*record.Call{}
	unstreamed := j.postedTimes()
	for _, c := range calling(j.Calls, record.Subscribe) {
		if c.Refused() {
			j.breach(Events, "a cursor was refused in %v", c)
		}
		for _, e := range eventsIn(c) {
			j.Seen["events"]++
			o, known := outcomeOf(c.Node, e)
			whole := fmt.Sprint(c.Node, e)
			unstreamed[whole]--
			switch {
			case told[o.thing] != nil:
				j.breach(Events, "%v had ended in %v, and is %s in %v", o.thing, told[o.thing], o.text, c)
			// One step can raise equal events. If a page ends between them, only the webhook's ids show that they are two.
			case seen[whole] != nil && seen[whole] != c && unstreamed[whole] < 0:
				j.breach(Events, "{%v} came in %v and again in %v", e, seen[whole], c)
			case known && o.final && due[o.thing] != o:
				j.breach(Events, "%v ends as %s in %v, and as %q in the final reads", o.thing, o.text, c, due[o.thing].text)
			}
			if seen[whole] = c; o.final {
				told[o.thing] = c
			}
		}
	}
	for t, o := range sorted(due) {
		if told[t] == nil {
			missing++
			j.breach(Events, "%v ends as %s, and no event said so", t, o.text)
		}
	}
	return missing + j.checkEachStatusTold()
}

// standing is a status that a payment, an invoice or a channel has had.
type standing struct {
	thing
	status string
}

// standings returns the statuses of whichever are given, but for those that a thing is made with, which raise no event.
func standings(node string, p *pb.Payment, i *pb.Invoice, channels ...*pb.Channel) (all []standing) {
	if p.GetStatus() > pb.PaymentStatus_PAYMENT_STATUS_PENDING {
		all = append(all, standing{thing{node, "payment", p.PaymentHash}, p.Status.String()})
	}
	if i.GetStatus() > pb.InvoiceStatus_INVOICE_STATUS_OPEN {
		all = append(all, standing{thing{node, "invoice", i.PaymentHash}, i.Status.String()})
	}
	for _, ch := range channels {
		if ch.GetStatus() >= open {
			all = append(all, standing{thing{node, "channel", ch.Alias}, ch.Status.String()})
		}
	}
	return all
}

// checkEachStatusTold checks that each status which any answer has shown is in an event too. It returns how many are not.
func (j *judge) checkEachStatusTold() int {
	untold := map[standing]*record.Call{}
	for _, c := range slices.Backward(j.Calls) {
		for _, s := range standings(c.Node, paymentIn(c), invoiceIn(c), channelsIn(c)...) {
			untold[s] = c
		}
	}
	for _, c := range j.Calls {
		for _, e := range eventsIn(c) {
			for _, s := range standings(c.Node, e.GetPayment(), e.GetInvoice(), e.GetChannel()) {
				delete(untold, s)
			}
		}
	}
	for s, c := range sorted(untold) {
		j.breach(Events, "%v is %s in %v, and no event said so", s.thing, s.status, c)
	}
	return len(untold)
}

// AwaitsEvents reports whether the final reads found something that no stream has told of yet, or the webhook and the hub's stream still differ.
func AwaitsEvents(r *record.Record) bool {
	j := newJudge(r)
	return j.checkEvents()+j.checkWebhook() > 0
}
