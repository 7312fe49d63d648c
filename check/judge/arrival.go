package judge

import (
	"strings"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

const arriving = pb.InvoiceStatus_INVOICE_STATUS_ARRIVING

// takePushes takes the hub's splices that deliver a payment out of splices, and returns them by the payment's hash.
func (j *judge) takePushes(splices map[string][]*pb.Splice) map[string]*pb.Splice {
	pushes := map[string]*pb.Splice{}
	for key, listed := range sorted(splices) {
		rest, isPush := strings.CutPrefix(key, "arrival ")
		if !isPush {
			continue
		}
		delete(splices, key)
		hash, _, _ := strings.Cut(rest, "-")
		if len(listed) > 1 || Unfinished(listed[0]) || pushes[hash] != nil {
			j.breach(SplicedOnce, "the push of %s ends as %v", hash, listed)
		}
		pushes[hash] = listed[0]
	}
	return pushes
}

// enterPush checks a payment that has succeeded by a push. If the splice failed, a new channel must have brought it.
func (j *judge) enterPush(p *payment, s *pb.Splice) {
	delete(j.pushes, p.sent.PaymentHash)
	j.Seen["payments spliced in"]++
	if due := (p.amount - p.openingFee + 999) / 1000 * 1000; p.received.GetReceivedMsat() != due {
		j.breach(FirstPayment, "%s was pushed %d msat, and is due %d", p.op, p.received.GetReceivedMsat(), due)
	}
	if s.Status != pb.SpliceStatus_SPLICE_STATUS_LOCKED {
		j.openingsPaid[p.payee]++
		return
	}
	j.enterHubSplice(s)
	for _, c := range p.calls {
		if invoiceIn(c).GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_PAID && j.depth(s.Txid, c) < finalDepth {
			j.breach(Pending, "%s is paid in %v, with its splice at depth %d", p.op, c, j.depth(s.Txid, c))
		}
	}
}

// mayBeArriving reports whether an invoice may show as it does after its payer has paid. It is open until its phone has heard of that.
func (j *judge) mayBeArriving(invoice *pb.Invoice) bool {
	return j.pushes[invoice.GetPaymentHash()] != nil && (invoice.Status == arriving || invoice.Status == pb.InvoiceStatus_INVOICE_STATUS_OPEN)
}
