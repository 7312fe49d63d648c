package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/address/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// intent is what the payee will do with a payment.
type intent int

const (
	accept intent = iota
	keysend
	holdThenSettle
	// holdForScript leaves the end of the hold to whoever began the payment.
	holdForScript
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
	// ordered is when the client last did so, and height the payer's tip then.
	ordered time.Duration
	height  int32
	// launched is when the order was given for which the payer last sent an HTLC.
	launched time.Duration
	// orders has the time of each try, and the chain's height then.
	orders []moment
	// released is when the payee last answered an order to settle it, and releasedAt the chain's height then.
	released   time.Duration
	releasedAt int32
	// answer is the last that the client had, and nil while it waits for one.
	answer *op.Payment
	// What the two nodes' records say when the run is over.
	sent, received bool
	// final says that its payee was told so, and polled that it is asking.
	final, polled bool
	// followed says that its money has been followed on the wire and the chain instead.
	followed bool
	// formerTo has the payee's other ends that earlier tries were offered to.
	formerTo []*end
	// rival is the end of a second payer of its invoice, if any.
	rival *end
	// purchase is set if its invoice has ordered a channel.
	purchase *purchase
}

type moment struct {
	at     time.Duration
	height int32
}

// orderedFor returns when the earliest try was ordered that can have made an HTLC with this expiry on an end.
// A try has ended before the next is ordered, so it was routed from no higher a block.
func (p *payment) orderedFor(e *end, expiry int32) time.Duration {
	const slack = 6 // blocks that a payer adds
	routedAt := expiry - int32(p.order.FinalDelta) - slack
	if e == p.from {
		routedAt -= p.expiryDelta()
	}
	for i, next := range p.orders[1:] {
		if routedAt <= next.height {
			return p.orders[i].at
		}
	}
	return p.launched
}

// expiryDelta is what the payee's hint asks for the hub, or zero for a payment over one channel.
func (p *payment) expiryDelta() int32 {
	if len(p.order.Hints) == 0 {
		return 0
	}
	return int32(p.order.Hints[0][0].Policy.ExpiryDelta)
}

func (p *payment) String() string {
	return fmt.Sprintf("payment %s from %v to %v", short(p.order.Hash), p.from.node, p.to.node)
}

// scriptHash is how an HTLC's script names the payment.
func (p *payment) scriptHash() []byte { return address.Hash160(p.preimage[:]) }

// start pays from one end to another: over one channel, or through the hub over two.
func (w *world) start(from, to *end, amount ln.Msat, intent intent) {
	if w.storming {
		w.begin(from, to, amount, intent)
	}
}

// begin is start, also outside the storm.
func (w *world) begin(from, to *end, amount ln.Msat, intent intent) *payment {
	p := &payment{from: from, to: to, preimage: w.secret(), intent: intent}
	if intent == keysend && w.corner.seedOnly { // Package node tags each keysend that has a key, and a node from its seed doubts no other.
		tag := ln.NewKeysendTag(p.preimage, to.node.ring.NodeID())
		copy(p.preimage[:], tag[:])
	}
	// Only in a long storm has an HTLC between honest nodes any reason to expire.
	finalDelta, hold := uint32(120), 8*time.Second
	if w.long {
		finalDelta, hold = pick[uint32](w, 24, 24, 40, 40, 144), pick(w, hold, hold, w.blocks(40))
	}
	if w.corner.absent {
		hold = w.blocks(20)
	}
	if w.corner.thieves != nobody {
		finalDelta = w.plot.finalDelta
	}
	p.order = &op.Pay{
		Key: w.newKey(), Payee: to.node.ring.NodeID(), Hash: p.preimage.Hash(), Amount: amount, Secret: w.secret(),
		FinalDelta: finalDelta, Channel: from.alias, ShortOnion: p.preimage[0]%2 == 0 && !to.node.standard,
		LocalOnion: p.preimage[0]%4 == 0,
	}
	if to.channel != from.channel {
		p.order.Hints = [][]ln.Hop{{to.stored.Channel.Hint}}
		if w.corner.blinded && intent != keysend && w.oneIn(2) {
			w.blind(p)
		}
	}
	w.payments, w.byHash[p.order.Hash] = append(w.payments, p), p
	invoice := &op.AddInvoice{Hash: p.order.Hash, Secret: p.order.Secret, Amount: amount, FinalDelta: switchkit.MinFinalDelta}
	if p.trustsHub() {
		invoice.Seller = new(w.hub.ring.NodeID())
	}
	switch p.intent {
	case keysend:
		p.order.Keysend = &p.preimage
		p.send()
		return p
	case accept:
		invoice.Preimage = &p.preimage
	case reject:
		invoice.Preimage, invoice.Secret = &p.preimage, w.secret()
	}
	// The manual's promise about an invoice's date holds by the payer's clock.
	p.order.Issued = epoch.Add(from.node.machines[0].skew + w.now).Unix()
	p.askPayee(invoice, func(any) {
		p.send()
		switch {
		case invoice.Preimage != nil, intent == holdForScript:
		case w.corner.thieves != nobody:
			w.after(holdInTheft, p.endHold)
		default:
			w.after(w.upTo(hold), p.endHold)
		}
	})
	return p
}

func (p *payment) askPayee(request any, answer func(any)) {
	p.to.node.call(p.to.node.shardOf(p.order.Hash[:]), request, answer)
}

// endHold cancels what it cannot settle, so that a payment that comes late is not held for ever.
func (p *payment) endHold() {
	cancel := func(any) { p.askPayee(&op.CancelInvoice{Hash: p.order.Hash}, nil) }
	if p.intent == holdThenSettle {
		lost := p.lostInClose()
		p.askPayee(&op.SettleInvoice{Preimage: p.preimage}, func(answer any) {
			if _, settled := answer.(*op.Invoice); settled && lost {
				p.to.fail("%v was settled, after a close had left nothing to claim", p)
			}
			p.released, p.releasedAt = p.to.now, p.to.chain.Tip().Height
			cancel(nil)
		})
	} else {
		cancel(nil)
	}
}

// send repeats a payment after a retryable failure, and sometimes after a success.
func (p *payment) send() {
	payer, before := p.from.node, p.answer
	p.answer = nil
	p.tries++
	p.ordered, p.height = payer.now, payer.lowestTip()
	p.orders = append(p.orders, moment{payer.now, payer.chain.Tip().Height})
	held := p.holdUpACall()
	p.call(p.arrive(), func(answer any) {
		if refusal, _ := answer.(*op.Error); refusal != nil && payer.amnesiac && refusal.Code == op.OutcomeUnknown {
			answer = &op.Payment{Status: op.PaymentUnknown}
		}
		got, ok := answer.(*op.Payment)
		if !ok {
			payer.fail("%v was answered with: %v", p, answer)
			return
		}
		if before != nil && before.Status == op.PaymentSucceeded && got.Status != before.Status && payer.sound() {
			payer.fail("%v succeeded, and was then reported %s", p, got.Status)
		}
		if p.answer = got; got.Status == op.PaymentSucceeded {
			p.payAgain()
		}
		again := payer.oneIn(10)
		if got.Status == op.PaymentFailed {
			_, offered := p.to.other().offered[p.order.Hash]
			undecided := p.forwarded() && offered && (p.to.forcing || !p.to.sound())
			again = got.Failure.Code.Retryable()
			if undecided { // Only one corner retries these, since the others' seeds are pinned.
				again = payer.corner.repeats
				payer.count("failures on a closing channel")
			}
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
		} else if held != nil && got.Status == op.PaymentFailed {
			p.release(held)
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
	case failure.Code == op.NoRoute && p.orderSpent():
	case failure.Code == op.Rejected && p.height+int32(p.order.FinalDelta)-p.from.chain.Tip().Height <= switchkit.MinFinalDelta: // it came too late
	case len(p.order.Hints) > 0 && p.order.Hints[0][0].Channel == 0: // the payee had no hint to give yet
	default:
		p.from.fail("%v failed for good, with no cause: %s: %v", p, failure.Code, failure)
	}
}

// checkOutcome compares the payer's record, the payee's, what the client was told, and the wire.
func (p *payment) checkOutcome() {
	p.checkFormerTries()
	p.checkRival()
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
	var status op.InvoiceStatus
	if invoice != nil {
		status = invoice.Status
	}
	p.checkFinal(status)
	p.received = status == op.InvoicePaid
	kept := p.received
	if status == op.InvoiceReversed {
		p.received = true
		p.checkReversal(invoice)
	}
	if status == op.InvoiceUnknown && invoice.Received > 0 && payee.sound() && p.mayBeUnacknowledged() {
		p.received = true
		payee.count("invoices that no peer could confirm")
		p.checkLostClaim()
	}
	if p.sent {
		payer.count("payments made")
	}
	if p.from.honest() && p.to.honest() && (!p.from.sound() || !p.to.sound()) && p.to.proposal != nil {
		p.checkAfterRestore(stored, status)
	}
	switch {
	case payer.thief || payee.thief || payer.hub.thief:
		p.checkAmongThieves(stored, status)
	case !payer.sound():
	case stored == nil || stored.Status == op.PaymentPending || stored.Status != p.answer.Status && p.answer.Status != op.PaymentUnknown:
		payer.fail("%v was reported %s, and its record is %+v", p, p.answer.Status, stored)
	case p.sent && (stored.Preimage != p.preimage || p.intent >= holdThenCancel):
		payer.fail("%v succeeded without the payee's consent", p)
	case !payee.sound():
	case p.sent && status == op.InvoiceUnknown && p.to.reportedUnfunded(): // checkAfterRestore has counted it
	case p.sent && !p.received:
		payer.fail("%v succeeded, and the payee has no record of it", p)
	case p.from.sound() && p.to.sound() && (p.from.forcing || p.to.forcing):
		p.checkAgreement(stored.Status, status)
	case kept && stored.Status == op.PaymentFailed && p.from.channel == p.to.channel:
		// Only a hub that gives a forward up at its own cost can leave a payee paid and its payer whole.
		payer.fail("%v failed, and the payee was paid", p)
	case !p.from.sound() || !p.to.sound():
		// The chain may have had the last word, and the count of coins judges that.
	case p.sent != p.received:
		payer.fail("%v failed, and the payee was paid", p)
	default:
		p.checkWire(stored.Fee)
	}
}

// mayBeUnacknowledged reports whether a close has given a payment to neither end, and the payee's peer cannot say how it counts that.
func (p *payment) mayBeUnacknowledged() bool {
	_, out := p.legs()
	peer := p.to.other().node
	return (out.fate == burnt || out.fate == unclaimed) && (peer.standard || p.to.node.standard || !peer.sound())
}

func (p *payment) checkReversal(invoice *op.Invoice) {
	payee := p.to.node
	payee.count("invoices reversed")
	switch {
	case !payee.sound():
	case invoice.Reversed != invoice.Received:
		payee.fail("%v brought %d msat in one part, and %d went back", p, invoice.Received, invoice.Reversed)
	default:
		p.checkLostClaim()
	}
}

// checkLostClaim lets only the chain take a claim back, and only from a payee that has an excuse.
func (p *payment) checkLostClaim() {
	payee := p.to.node
	if p.to.sound() && !p.to.forcing {
		payee.fail("%v was lost, and its channel was not forced closed", p)
	}
	_, out := p.legs()
	why := out.payeeExcuse(p.releasedAt)
	if why == inexcusable {
		payee.fail("%v was claimed, and then taken back: it got %v", p, out)
	}
	payee.say(payee, "LOST %v, %v: %s", p, out, why)
	payee.count(fmt.Sprintf("%s claims lost: %s", p.to.kind(), why))
}

func (p *payment) checkWire(fee ln.Msat) {
	check := func(sender *end, amount ln.Msat) {
		paid := where(sender.sheet().paid[sender.side], func(u update) bool { return u.hash == p.order.Hash })
		if len(paid) > 1 || p.sent != slices.ContainsFunc(paid, func(u update) bool { return u.amount == amount }) {
			sender.fail("%v is %s, and %v has paid it %d times", p, p.answer.Status, sender, len(paid))
		}
	}
	check(p.from, p.order.Amount+fee)
	check(p.to.other(), p.order.Amount-p.kept())
}

// sheet is that of the last commitment that this end was sent, on the funding that the chain has.
func (e *end) sheet() sheet {
	f, _ := e.current()
	return e.contents[uint64(len(e.contents)-1)].sheet(f.balances, e.proposal.FeeRate)
}
