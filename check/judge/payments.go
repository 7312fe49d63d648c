package judge

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The hub's default policy, from docs/configuration.md.
const (
	baseFeeMsat = 1000
	feePPM      = 100
)

// payment is the calls about one invoice or keysend.
type payment struct {
	op           string
	payer, payee string
	amount       int64
	openingFee   int64 // that its invoice lets the hub keep
	standing     bool  // its invoice names a standing order, so that its payer pays the forwarding fee
	calls        []*record.Call
	sends        []*record.Call // those that ask for the payment
	sent         *pb.Payment    // in the final reads, like received; nil if unknown
	received     *pb.Invoice
}

func keyOf(c *record.Call) string {
	return c.Request.(interface{ GetIdempotencyKey() string }).GetIdempotencyKey()
}

func (j *judge) checkPayment(op string, calls []*record.Call) {
	p := &payment{op: op, calls: calls}
	read, limit := false, int64(0)
	for _, c := range calls {
		switch request := c.Request.(type) {
		case *pb.CreateInvoiceRequest:
			if p.payee == "" {
				p.payee, p.amount = c.Node, request.AmountMsat
			}
			if request.AmountMsat != p.amount {
				j.checkOtherAmount(op, c)
			} else if c.OK() {
				p.openingFee = invoiceIn(c).GetOpeningFeeMsat()
				if invoiceIn(c).GetFallbackFeeMsat() > 0 {
					limit = j.limitOf(c)
				}
			}
		case *pb.PayInvoiceRequest:
			p.payer, p.sends = c.Node, append(p.sends, c)
		case *pb.KeysendRequest:
			if len(p.sends) == 0 {
				p.payer, p.payee, p.amount = c.Node, j.names[request.NodeId], request.AmountMsat
			}
			if request.AmountMsat == p.amount {
				p.sends = append(p.sends, c)
			} else {
				j.checkOtherAmount(op, c)
			}
		case *pb.GetPaymentRequest:
			if c.Start >= j.Audit && (c.OK() || c.Result == "not_found") {
				p.sent, read = paymentIn(c), true
			}
		case *pb.GetInvoiceRequest:
			if c.Start >= j.Audit && c.OK() {
				p.received = invoiceIn(c)
			}
		}
	}
	if limit > 0 {
		j.priceAtArrival(p, limit)
	}
	j.checkInvoiceKey(p)
	if len(p.sends) == 0 {
		j.Seen["payments: no invoice"]++
		return
	}
	if !read {
		j.breach(OneOutcome, "%s is not in the final reads", op)
	}
	j.checkOutcome(p)
	j.checkRepeats(p)
	j.checkFailuresStay(p)
	j.checkRefusals(p)
}

func (j *judge) checkOtherAmount(op string, c *record.Call) {
	if c.OK() || c.Refused() && c.Result != "conflict" {
		j.breach(Keys, "%s: its key was used for another amount, and the answer is %v", op, c)
	}
}

// checkInvoiceKey checks that the repeats of a request for an invoice, under a key, get that invoice.
func (j *judge) checkInvoiceKey(p *payment) {
	keyed := slices.DeleteFunc(calling(p.calls, "CreateInvoice"), func(c *record.Call) bool {
		return keyOf(c) == "" || c.Request.(*pb.CreateInvoiceRequest).AmountMsat != p.amount
	})
	first := j.success(p.op, keyed, func(a, b proto.Message) bool {
		return a.(*pb.CreateInvoiceResponse).Invoice.GetText() == b.(*pb.CreateInvoiceResponse).Invoice.GetText()
	})
	if first == nil || p.received == nil {
		return
	}
	j.Seen["invoices with a key"]++
	if request := first.Request.(*pb.CreateInvoiceRequest); p.received.IdempotencyKey != request.IdempotencyKey || p.received.ExternalId != request.ExternalId {
		j.breach(Keys, "{%v} ends as {%v}", request, p.received)
	}
}

func (j *judge) checkOutcome(p *payment) {
	succeeded := p.sent.GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED
	paid := p.received.GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_PAID
	if succeeded != paid {
		j.breach(OneOutcome, "%s ends as {%v} at %s and {%v} at %s", p.op, p.sent, p.payer, p.received.GetStatus(), p.payee)
	}
	var told *record.Call // the first answer to say that the payer has paid
	for _, c := range p.calls {
		j.checkAnswer(p, c, succeeded)
		says := paymentIn(c).GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED
		switch {
		case c.OK() && slices.Contains(p.sends, c) && !says, (says || c.OK() && c.Method == "SettleInvoice") && !succeeded:
			j.breach(OneOutcome, "%s: %v does not fit the final {%v}", p.op, c, p.sent)
		case told != nil && c.Method == "GetInvoice" && c.Start > told.End && (c.OK() || c.Refused()) &&
			invoiceIn(c).GetStatus() != pb.InvoiceStatus_INVOICE_STATUS_PAID && !j.mayBeArriving(invoiceIn(c)):
			j.breach(OneOutcome, "%s succeeded in %v, and is not paid in %v", p.op, told, c)
		case says && told == nil:
			told = c
		}
	}
	if !succeeded {
		j.Seen["payments: failed"]++
		return
	}
	j.Seen["payments: succeeded"]++
	kept := j.kept(p)
	j.expectRows(p, kept)
	j.ledger[p.payer].channels -= p.amount + p.fee()
	j.ledger[p.payee].channels += p.amount - kept
	j.ledger[record.Hub].channels += p.fee() + kept
}

func (p *payment) fee() int64 {
	if p.payer == record.Hub || p.payee == record.Hub || p.openingFee > 0 && !p.standing {
		return 0
	}
	return forwardingFee(p.amount)
}

func forwardingFee(amount int64) int64 { return baseFeeMsat + amount*feePPM/1_000_000 }

// due is what the payee is to get. What the hub keeps of a first payment is taken from the final reads, and judged by kept.
func (p *payment) due() int64 {
	if p.openingFee > 0 {
		return min(p.amount, p.received.GetReceivedMsat())
	}
	return p.amount
}

// checkAnswer holds one answer to what was asked for. A payment is often read more than once, even
// in the final reads, and a right answer does not excuse a wrong one.
func (j *judge) checkAnswer(p *payment, c *record.Call, succeeded bool) {
	sent, invoice := paymentIn(c), invoiceIn(c)
	says := sent.GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED
	paid := invoice.GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_PAID
	if says {
		preimage, _ := hex.DecodeString(sent.Preimage) // what is not hex has the wrong hash
		if hash := sha256.Sum256(preimage); hex.EncodeToString(hash[:]) != sent.PaymentHash || sent.AmountMsat != p.amount || sent.FeeMsat != p.fee() {
			j.breach(OneOutcome, "%s of %d msat and a fee of %d is {%v} in %v", p.op, p.amount, p.fee(), sent, c)
		}
	}
	if paid && invoice.ReceivedMsat != p.due() {
		j.breach(PaidOnce, "%s of %d msat has brought %s %d in %v", p.op, p.amount, p.payee, invoice.ReceivedMsat, c)
	}
	j.checkQuote(p, c)
	if c.Start < j.Audit || !c.OK() && !c.Refused() {
		return
	}
	undecided := sent.GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_PENDING || invoice.GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_HELD ||
		sent.GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_UNKNOWN || invoice.GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_REVERSED
	if undecided || (says || paid) != succeeded {
		j.breach(OneOutcome, "%s ends as {%v} at %s, and the final read %v says {%v}", p.op, p.sent, p.payer, c, c.Response)
	}
}

func (j *judge) checkQuote(p *payment, c *record.Call) {
	switch answer := c.Response.(type) {
	case *pb.QuotePaymentResponse:
		j.Seen["quotes"]++
		if answer.AmountMsat != p.amount || answer.FeeMsat != p.fee() {
			j.breach(Quotes, "%s of %d msat and a fee of %d is quoted as {%v} in %v", p.op, p.amount, p.fee(), answer, c)
		}
	case *pb.DecodeInvoiceResponse:
		if answer.AmountMsat != p.amount || answer.NodeId != j.Nodes[p.payee] || answer.PaymentHash != p.received.GetPaymentHash() {
			j.breach(Quotes, "{%v} of %s is decoded as {%v} in %v", p.received, p.payee, answer, c)
		}
	}
}

// checkRepeats holds the answers to the tables of repeated requests in docs/api.md.
func (j *judge) checkRepeats(p *payment) {
	for i, later := range p.sends {
		for _, earlier := range p.sends[:i] {
			same, after := keyOf(earlier) == keyOf(later), later.Start > earlier.End
			switch {
			case !same && earlier.OK() && later.OK():
				j.breach(PaidOnce, "%s succeeded under two keys, in %v and %v", p.op, earlier, later)
			case !after:
			case earlier.OK() && same && later.Refused(), earlier.OK() && !same && later.Refused() && later.Result != "conflict",
				earlier.OK() && (later.Result == "paused" || later.Result == "peer_offline"), earlier.OK() && same && later.Result == "busy":
				j.breach(Keys, "%s succeeded in %v, and a repeat got %v", p.op, earlier, later)
			case same && earlier.Refused() && earlier.Result != "conflict" && later.OK():
				j.breach(Keys, "%s failed for good in %v, and succeeded in %v", p.op, earlier, later)
			}
		}
	}
}

// checkFailuresStay checks that a payment which was read as failed succeeds only by another call than the one that failed.
func (j *judge) checkFailuresStay(p *payment) {
	if p.sent.GetStatus() != pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED {
		return
	}
	for _, read := range p.calls {
		if paymentIn(read).GetStatus() != pb.PaymentStatus_PAYMENT_STATUS_FAILED {
			continue
		}
		j.Seen["payments: read as failed, and then repeated"]++
		repeated := slices.ContainsFunc(p.sends, func(again *record.Call) bool {
			return again.MayHaveActed() && (again.End > read.Start || !again.Answered()) &&
				slices.ContainsFunc(p.sends, func(failed *record.Call) bool { return failed != again && failed.Start < read.End })
		})
		if !repeated {
			j.breach(OneOutcome, "%s has failed in %v, and succeeded with no repeat: %v", p.op, read, p.sends)
		}
	}
}

// checkRefusals checks that a refusal moved no money, and that only a client's own act made one final.
func (j *judge) checkRefusals(p *payment) {
	for _, c := range p.calls {
		moved := paymentIn(c).GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED || invoiceIn(c).GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_PAID
		if moved && !actedBy(p.sends, c.End) {
			j.breach(Refusals, "%s is paid in %v, though each call was refused: %v", p.op, c, p.sends)
			break
		}
	}
	for _, c := range p.sends {
		if !c.OK() {
			j.Seen["payment attempts: "+c.Result]++
		}
		if !c.Refused() {
			continue
		}
		rivals := slices.DeleteFunc(slices.Clone(p.sends), func(other *record.Call) bool { return keyOf(other) == keyOf(c) || other.Start > c.End })
		switch channel := c.Request.(interface{ GetChannel() string }).GetChannel(); {
		case c.Result == "conflict" && len(rivals) > 0:
		case c.Result == "rejected" && actedBy(calling(p.calls, "CancelInvoice"), c.End):
		case c.Result != "conflict" && j.askedToClose(channel, c.End):
		default:
			j.breach(Refusals, "%s from %s to %s was refused for good, for no cause that a client gave: %v", p.op, p.payer, p.payee, c)
		}
	}
}
