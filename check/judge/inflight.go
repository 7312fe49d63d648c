package judge

import (
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// claimCost is the most that a payment in flight may add to the cost of a close at its payer, its payee or the hub, in sat: its
// claim, and a child that pays for the splice beneath. The manual allows twice as much, which could hide a lost payment.
const claimCost = 25_000

// checkInFlight checks the payments that were held while their channels were force-closed. It enters in due what they moved, and
// returns what they may have cost each node, in sat.
func (j *judge) checkInFlight(calls []*record.Call, due map[string]int64) (cost map[string]int64) {
	cost = map[string]int64{}
	ops := map[string][]*record.Call{}
	for _, c := range calls {
		if export, ok := c.Response.(*pb.ExportBooksResponse); ok && slices.ContainsFunc(export.Entries, func(e *pb.Entry) bool {
			return e.Kind == pb.EntryKind_ENTRY_KIND_LOSS || e.Kind == pb.EntryKind_ENTRY_KIND_GAIN
		}) {
			j.breach(AfterClose, "every node ran while its payments ended, and %v has a loss or a gain", c)
		}
		if strings.HasPrefix(c.Op, record.InFlight) {
			ops[c.Op] = append(ops[c.Op], c)
		}
	}
	for op, calls := range sorted(ops) {
		var sent *pb.Payment
		var received *pb.Invoice
		for _, c := range calls {
			switch answer := c.Response.(type) {
			case *pb.GetPaymentResponse:
				sent = answer.Payment
			case *pb.GetInvoiceResponse:
				received = answer.Invoice
			}
		}
		sends, settled := calling(calls, "PayInvoice"), slices.ContainsFunc(calling(calls, "SettleInvoice"), (*record.Call).OK)
		if len(sends) == 0 {
			// A hold invoice with no key meets its own hash when it is repeated after a lost answer.
			lost := slices.ContainsFunc(calls, func(c *record.Call) bool { return c.Result == record.NoAnswer })
			j.Seen["payments in flight at a close: no invoice"]++
			if !lost || keyOf(calls[0]) != "" || calls[len(calls)-1].Result != "conflict" {
				j.breach(Refusals, "%s got no invoice: %v", op, calls)
			}
			continue
		}
		p := &payment{op: op, payer: sends[0].Node, payee: calls[0].Node, amount: calls[0].Request.(*pb.CreateInvoiceRequest).AmountMsat, received: received}
		for _, c := range calls {
			j.checkQuote(p, c)
		}
		status, invoice := pb.PaymentStatus_PAYMENT_STATUS_FAILED, pb.InvoiceStatus_INVOICE_STATUS_CANCELLED
		if settled {
			status, invoice = pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED, pb.InvoiceStatus_INVOICE_STATUS_PAID
		}
		if sent.GetStatus() != status || received.GetStatus() != invoice || slices.ContainsFunc(sends, (*record.Call).OK) != settled {
			j.breach(AfterClose, "%s, settled %v, ends as {%v} at its payer and {%v} at its payee, after %v", op, settled, sent, received, sends[len(sends)-1])
			continue
		}
		for _, node := range []string{p.payer, p.payee, record.Hub} {
			cost[node] += claimCost
		}
		if !settled {
			j.Seen["payments in flight at a close: failed"]++
			continue
		}
		j.Seen["payments in flight at a close: succeeded"]++
		due[p.payer] -= (sent.AmountMsat + sent.FeeMsat) / 1000
		due[p.payee] += sent.AmountMsat / 1000
		due[record.Hub] += sent.FeeMsat / 1000
	}
	return cost
}
