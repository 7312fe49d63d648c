package sim

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// intent is what the payee will do with a payment.
type intent int

const (
	accept intent = iota
	keysend
	holdThenSettle
	holdThenCancel
	reject
)

// payment is one that a client has ordered.
type payment struct {
	from, to *end
	intent   intent
	preimage ln.Preimage
	order    *op.Pay
	tries    int
	// answer is the last that the client had, and nil while it waits for one.
	answer *op.Payment
	// What the two nodes' records say when the run is over.
	sent, received bool
}

func (p *payment) String() string {
	return fmt.Sprintf("payment %s from %v to %v", short(p.order.Hash), p.from.node, p.to.node)
}

// finalDelta outlasts any storm, so that no HTLC between honest nodes has a reason to expire.
const finalDelta = 120

// payBurst starts payments close together, so that updates cross each other and the splices.
func (w *world) payBurst() {
	for range 1 + w.rand.IntN(5) {
		w.after(w.upTo(300*ms), w.pay)
	}
}

// pay goes over one channel, or through the hub over two.
func (w *world) pay() {
	from := pick(w, pick(w, w.openEnds(), w.splicing())...)
	if from == nil || !w.storming {
		return
	}
	to := from.other()
	if others := where(w.openEnds(), func(e *end) bool { return e.node != w.hub && e.node != from.node }); from.node != w.hub && len(others) > 0 && !w.oneIn(3) {
		to = pick(w, others...)
	}
	p := &payment{from: from, to: to, preimage: w.secret(), intent: pick(w, accept, accept, keysend, keysend, holdThenSettle, holdThenCancel, reject)}
	amount := 1 + ln.Msat(w.rand.Int64N(pick[int64](w, 500_000, 20_000_000, 20_000_000, 150_000_000)))
	if w.oneIn(25) {
		amount = max(1, from.stored.Channel.Spendable)
	}
	p.order = &op.Pay{
		Key: w.newKey(), Payee: to.node.ring.NodeID(), Hash: p.preimage.Hash(), Amount: amount, Secret: w.secret(),
		FinalDelta: finalDelta, Channel: from.alias, ShortOnion: p.preimage[0]%2 == 0 && !to.node.standard,
	}
	if to.channel != from.channel {
		p.order.Hints = [][]ln.Hop{{to.stored.Channel.Hint}}
	}
	w.payments = append(w.payments, p)
	invoice := &op.AddInvoice{Hash: p.order.Hash, Secret: p.order.Secret, Amount: amount}
	switch p.intent {
	case keysend:
		p.order.Keysend = &p.preimage
		p.send()
		return
	case accept:
		invoice.Preimage = &p.preimage
	case reject:
		invoice.Preimage, invoice.Secret = &p.preimage, w.secret()
	}
	p.askPayee(invoice, func(any) {
		p.send()
		if invoice.Preimage == nil {
			w.after(w.upTo(8*time.Second), p.endHold)
		}
	})
}

func (p *payment) askPayee(request any, answer func(any)) {
	p.to.node.call(p.to.node.shardOf(p.order.Hash[:]), request, answer)
}

// endHold cancels what it cannot settle, so that a payment that comes late is not held for ever.
func (p *payment) endHold() {
	cancel := func(any) { p.askPayee(&op.CancelInvoice{Hash: p.order.Hash}, nil) }
	if p.intent == holdThenSettle {
		p.askPayee(&op.SettleInvoice{Preimage: p.preimage}, cancel)
	} else {
		cancel(nil)
	}
}

// send repeats a payment after a retryable failure, and sometimes after a success.
func (p *payment) send() {
	payer, before := p.from.node, p.answer
	p.answer = nil
	p.tries++
	p.attempt(1, func(answer any) {
		got, ok := answer.(*op.Payment)
		if !ok {
			payer.fail("%v was answered with: %v", p, answer)
			return
		}
		if before != nil && before.Status == op.PaymentSucceeded && got.Status != before.Status && payer.sound() {
			payer.fail("%v succeeded, and was then reported %s", p, got.Status)
		}
		p.answer = got
		again := payer.oneIn(10)
		if got.Status == op.PaymentFailed {
			again = got.Failure.Code.Retryable()
			p.checkFailure(got.Failure)
		}
		if got.Status == op.PaymentUnknown && p.from.sound() && !p.from.forcing {
			payer.fail("%v has an unknown outcome, and its channel was not forced closed", p)
		}
		if again && p.tries < 3 {
			payer.after(payer.upTo(time.Second), func() {
				if payer.storming {
					p.send()
				}
			})
		}
	})
}

// attempt does what package node does for a client.
func (p *payment) attempt(number int, done func(any)) {
	order := *p.order
	order.Attempt = number
	p.from.node.call(p.from.node.shardOf(order.Hash[:]), &order, func(answer any) {
		if got, ok := answer.(*op.Payment); ok && got.Earlier {
			p.attempt(got.Attempts+1, done)
		} else {
			done(answer)
		}
	})
}

// checkFailure is the second half of the fifth promise: a splice never makes a payment fail for good.
func (p *payment) checkFailure(failure *op.Error) {
	if failure.Code == op.Paused {
		p.from.count("payments refused in a pause")
	}
	usable := func(e *end) bool { return e.sound() && !e.closing }
	switch {
	case failure.Code.Retryable() || failure.Code == op.InsufficientFunds || !usable(p.from) || !usable(p.to):
	case failure.Code == op.Rejected && p.intent >= holdThenSettle:
	case len(p.order.Hints) > 0 && p.order.Hints[0][0].Channel == 0: // the payee had no hint to give yet
	default:
		p.from.fail("%v failed for good, with no cause: %s: %v", p, failure.Code, failure)
	}
}

// checkOutcome compares the payer's record, the payee's, what the client was told, and the wire.
func (p *payment) checkOutcome() {
	payer, payee, hash := p.from.node, p.to.node, p.order.Hash
	var stored *op.Payment
	var invoice *op.Invoice
	if !payer.gone {
		stored, _ = payer.try(payer.shardOf(hash[:]), &op.GetPayment{Hash: hash}).(*op.Payment)
	}
	if !payee.gone {
		invoice, _ = payee.try(payee.shardOf(hash[:]), &op.GetInvoice{Hash: hash}).(*op.Invoice)
	}
	p.sent = stored != nil && stored.Status == op.PaymentSucceeded
	p.received = invoice != nil && invoice.Status == op.InvoicePaid
	kept := p.received
	if invoice != nil && invoice.Status == op.InvoiceReversed {
		p.received = true
		p.checkReversal(invoice)
	}
	if p.sent {
		payer.count("payments made")
	}
	switch {
	case !payer.sound():
	case stored == nil || stored.Status == op.PaymentPending || stored.Status != p.answer.Status && p.answer.Status != op.PaymentUnknown:
		payer.fail("%v was reported %s, and its record is %+v", p, p.answer.Status, stored)
	case p.sent && (stored.Preimage != p.preimage || p.intent >= holdThenCancel):
		payer.fail("%v succeeded without the payee's consent", p)
	case !payee.sound():
	case p.sent && !p.received:
		payer.fail("%v succeeded, and the payee has no record of it", p)
	case kept && stored.Status == op.PaymentFailed && p.from.channel == p.to.channel:
		// Only a hub that gives a forward up at its own cost can leave a payee paid and its payer whole.
		payer.fail("%v failed, and the payee was paid", p)
	case p.from.forcing || p.to.forcing || !p.from.sound() || !p.to.sound():
		// The chain may have had the last word, and the count of coins judges that.
	case p.sent != p.received:
		payer.fail("%v failed, and the payee was paid", p)
	default:
		p.checkWire(stored.Fee)
	}
}

// checkReversal lets only the chain take a claim back, and only from a payee that stayed away or
// could not claim it with a profit.
func (p *payment) checkReversal(invoice *op.Invoice) {
	payee := p.to.node
	payee.count("invoices reversed")
	switch {
	case !payee.sound():
	case p.to.sound() && !p.to.forcing:
		payee.fail("%v was reversed, and its channel was not forced closed", p)
	case invoice.Reversed != invoice.Received:
		payee.fail("%v brought %d msat in one part, and %d went back", p, invoice.Received, invoice.Reversed)
	case !payee.wasGone && invoice.Reversed.Sat() > uneconomic:
		payee.fail("%v was claimed, and then taken back", p)
	}
}

func (p *payment) checkWire(fee ln.Msat) {
	check := func(sender *end, amount ln.Msat) {
		paid := where(sender.sheet().paid[sender.side], func(u update) bool { return u.hash == p.order.Hash })
		if len(paid) > 1 || p.sent != slices.ContainsFunc(paid, func(u update) bool { return u.amount == amount }) {
			sender.fail("%v is %s, and %v has paid it %d times", p, p.answer.Status, sender, len(paid))
		}
	}
	check(p.from, p.order.Amount+fee)
	check(p.to.other(), p.order.Amount)
}

// sheet is that of the last commitment that this end was sent, on the funding that the chain has.
func (e *end) sheet() sheet {
	f, _ := e.current()
	return e.contents[uint64(len(e.contents)-1)].sheet(f.balances, e.proposal.FeeRate)
}
