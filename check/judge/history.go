package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// fact is how far one answer says that something has got.
type fact struct {
	call  *record.Call
	stage uint64 // 0 if the thing does not exist
	text  string
	final bool // then every other final fact about the thing must have the same text
}

// thing is something at one node that only moves forward.
type thing struct{ node, kind, id string }

type history map[thing][]fact

func (h history) add(c *record.Call, kind, id string, stage uint64, final bool, text ...any) {
	t := thing{c.Node, kind, id}
	h[t] = append(h[t], fact{c, stage, strings.TrimSpace(fmt.Sprintln(text...)), final})
}

// checkNeverBack holds every answer to those that had been given, by any machine, before it was asked.
func (j *judge) checkNeverBack() {
	h := history{}
	for _, c := range j.Calls {
		h.addPayment(c)
		h.addInvoice(c)
		h.addSplices(c)
		h.addSettlements(c)
	}
	for at, views := range j.views {
		for _, v := range views {
			h.add(v.call, "channel", at.channel, uint64(v.Status), false, v.Status)
			if !live(v.Channel) {
				continue
			}
			h.add(v.call, "local commitment", at.channel, v.LocalCommitmentNumber, false, v.LocalCommitmentNumber)
			h.add(v.call, "remote commitment", at.channel, v.RemoteCommitmentNumber, false, v.RemoteCommitmentNumber)
			if tx := j.chain.txs[txid(v.FundingOutpoint)]; tx != nil {
				h.add(v.call, "funding", at.channel, uint64(tx.Height), false, v.FundingOutpoint)
			}
		}
	}
	j.addAbsences(h)
	for t, facts := range sorted(h) {
		if before, after := contradiction(facts); before != nil {
			j.breach(NeverBack, "%v was %s in %v, and then %s in %v", t, before.text, before.call, after.text, after.call)
		}
	}
}

// contradiction finds two facts that cannot both be true.
func contradiction(facts []fact) (before, after *fact) {
	slices.SortFunc(facts, func(a, b fact) int { return cmp.Compare(a.call.Start, b.call.Start) })
	ended := slices.SortedFunc(slices.Values(facts), func(a, b fact) int { return cmp.Compare(a.call.End, b.call.End) })
	var furthest, outcome *fact
	for i := range facts {
		f := &facts[i]
		for ; len(ended) > 0 && ended[0].call.End < f.call.Start; ended = ended[1:] {
			if furthest == nil || ended[0].stage >= furthest.stage {
				furthest = &ended[0]
			}
		}
		switch {
		case furthest != nil && f.stage < furthest.stage:
			return furthest, f
		case f.final && outcome != nil && f.text != outcome.text:
			return outcome, f
		case f.final:
			outcome = f
		}
	}
	return nil, nil
}

func (h history) addPayment(c *record.Call) {
	switch p := paymentIn(c); {
	case p.GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED:
		h.add(c, "payment", c.Op, 2, true, p.Status, p.PaymentHash, p.Preimage, p.AmountMsat, p.FeeMsat)
	case p != nil: // a failed payment may be tried again
		h.add(c, "payment", c.Op, 1, false, p.Status)
	case c.Method == "GetPayment" && c.Result == "not_found":
		h.add(c, "payment", c.Op, 0, false, "unknown")
	}
}

func (h history) addInvoice(c *record.Call) {
	if request, ok := c.Request.(*pb.GetInvoiceRequest); ok && c.Result == "not_found" {
		h.add(c, "invoice", request.PaymentHash, 0, false, "unknown")
	}
	switch inv := invoiceIn(c); {
	case inv == nil:
	case inv.Status == arriving:
		h.add(c, "invoice", inv.PaymentHash, uint64(pb.InvoiceStatus_INVOICE_STATUS_HELD), false, inv.Status)
	case inv.Status >= pb.InvoiceStatus_INVOICE_STATUS_PAID:
		h.add(c, "invoice", inv.PaymentHash, uint64(pb.InvoiceStatus_INVOICE_STATUS_PAID), true, inv.Status, inv.AmountMsat)
	default:
		h.add(c, "invoice", inv.PaymentHash, uint64(inv.Status), false, inv.Status)
	}
}

func (h history) addSplices(c *record.Call) {
	for _, s := range splicesIn(c) {
		h.add(c, "amount of splice", s.IdempotencyKey, 1, true, s.AmountSat, s.InboundSat)
		switch {
		case Unfinished(s): // it may go back to the queue
			h.add(c, "splice", s.IdempotencyKey, 1, false, s.Status)
		case s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED:
			h.add(c, "splice", s.IdempotencyKey, 2, true, s.Status, s.AmountSat, s.Txid, s.FeeSat)
		default:
			h.add(c, "splice", s.IdempotencyKey, 2, true, s.Status)
		}
	}
}

func (h history) addSettlements(c *record.Call) {
	for _, s := range settlementsIn(c) {
		id := fmt.Sprint(s.SettlementId)
		if s.Status >= pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED {
			h.add(c, "settlement", id, 2, true, s.Status, s.ConfirmedTxid)
		} else {
			h.add(c, "settlement", id, 1, false, s.Status)
		}
		h.add(c, "transactions of settlement", id, uint64(len(s.Transactions)), false, len(s.Transactions))
		for i, tx := range s.Transactions {
			h.add(c, "transaction of settlement", fmt.Sprint(id, " number ", i), 1, true, tx.Txid)
		}
	}
}

// addAbsences adds what a full listing leaves out. A closed channel may be forgotten, and its splices with it.
func (j *judge) addAbsences(h history) {
	known := map[thing]bool{}
	for _, c := range j.Calls {
		kind, listed := "", map[string]bool{}
		switch request := c.Request.(type) {
		case *pb.ListChannelsRequest:
			kind = "channel"
			for _, ch := range channelsIn(c) {
				listed[ch.ChannelId] = ch.Status >= pb.ChannelStatus_CHANNEL_STATUS_OPEN && !j.askedToClose(ch.ChannelId, c.End+convergeWithin)
			}
		case *pb.ListSettlementsRequest:
			if request.OpenOnly {
				continue
			}
			kind = "settlement"
			for _, s := range settlementsIn(c) {
				listed[fmt.Sprint(s.SettlementId)] = true
			}
		}
		if kind == "" || !c.OK() {
			continue
		}
		for id, lasts := range listed {
			known[thing{c.Node, kind, id}] = lasts
		}
		for t, lasts := range known {
			if _, present := listed[t.id]; lasts && !present && t.node == c.Node && t.kind == kind {
				h.add(c, kind, t.id, 0, false, "not listed")
			}
		}
	}
}
