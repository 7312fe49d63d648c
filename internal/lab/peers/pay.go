package peers

import (
	"math/rand/v2"
	"strconv"
	"time"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// InvoiceLead is how long before a payment its invoice is made. A run begins this long before time 0.
const InvoiceLead = 3 * time.Second

const (
	firstRetry   = 100 * time.Millisecond
	longestRetry = time.Second
	retryJitter  = 0.25
	// spareBlocks is how far a payment's expiry lies beyond the end of the run.
	spareBlocks = 144
)

// invoice is a payment that a peer expects.
type invoice struct {
	record.Received
	payment  *workload.Payment
	answered bool
}

// announcePayments tells both ends of each payment ahead of its time.
func (p *process) announcePayments() {
	for i := range p.plan.Payments {
		pay := &p.plan.Payments[i]
		if !p.clock().Until(p.ctx, pay.At-InvoiceLead) {
			return
		}
		if payer := p.peerOf(int(pay.From)); payer != nil {
			payer.setDue(pay, true)
		}
		if payee := p.peerOf(int(pay.To)); payee != nil {
			payee.setDue(pay, true)
			p.spawn(func() { payee.addInvoice(pay) })
		}
	}
}

// startPayments starts each payment at its time, whatever is still unfinished.
func (p *process) startPayments() {
	for i := range p.plan.Payments {
		pay := &p.plan.Payments[i]
		if payer := p.peerOf(int(pay.From)); payer != nil {
			if !p.clock().Until(p.ctx, pay.At) {
				return
			}
			p.spawn(func() { payer.pay(pay) })
		}
	}
}

func (p *peer) setDue(pay *workload.Payment, due bool) {
	p.mu.Lock()
	now := p.now()
	if due {
		p.due[pay.Number] = pay
	} else {
		delete(p.due, pay.Number)
		p.lastBusy = max(p.lastBusy, now)
	}
	p.mu.Unlock()
	if !p.InSession(now) {
		p.poke()
	}
}

func (p *peer) pay(pay *workload.Payment) {
	to := p.channel(int(pay.To))
	request := &op.Pay{
		Key: strconv.Itoa(pay.Number), Payee: to.Peer, Amount: pay.Amount.Msat(),
		Hash: record.Preimage(p.plan.Seed, pay.Number).Hash(), Secret: record.Derive(p.plan.Seed, "secret", pay.Number),
		Hints: [][]ln.Hop{{to.Hint}}, ShortOnion: true, FeeLimit: to.Hint.Policy.Fee(pay.Amount.Msat()),
		Channel:    p.channel(int(pay.From)).PeerAlias,
		FinalDelta: uint32((p.plan.Duration+p.plan.Limits.Converge-pay.At)/p.plan.Chain.BlockEvery) + spareBlocks,
	}
	sent := record.Sent{Number: pay.Number}
	outcome := &p.unpaid
	for wait := firstRetry; ; wait = min(2*wait, longestRetry) {
		attempt, err := p.clock().Time(func() error {
			answer, err := p.node().Pay(p.ctx, request)
			if err != nil {
				return err
			}
			if answer.Failure != nil {
				return answer.Failure
			}
			sent.Preimage, sent.Fee = answer.Preimage, answer.Fee
			return nil
		})
		sent.Attempts = append(sent.Attempts, attempt)
		if err == nil {
			outcome = &p.paid
			break
		}
		next := attempt.End + time.Duration(float64(wait)*(1+retryJitter*(2*rand.Float64()-1)))
		if !attempt.Code.Retryable() || next > pay.Deadline() || !p.clock().Until(p.ctx, next) || p.now() > pay.Deadline() {
			sent.Reason = err.Error()
			break
		}
	}
	p.note(func() { p.log.Sent = append(p.log.Sent, sent) })
	p.setDue(pay, false)
	outcome.Add(1)
}

// addInvoice makes a hold invoice if the payee is to wait or to refuse, and a plain one otherwise.
func (p *peer) addInvoice(pay *workload.Payment) {
	preimage := record.Preimage(p.plan.Seed, pay.Number)
	request := &op.AddInvoice{Hash: preimage.Hash(), Secret: record.Derive(p.plan.Seed, "secret", pay.Number), Amount: pay.Amount.Msat()}
	if pay.Hold == 0 && !pay.Reject {
		request.Preimage = &preimage
	}
	in := &invoice{Received: record.Received{Number: pay.Number}, payment: pay}
	p.mu.Lock()
	p.invoices[request.Hash] = in
	p.mu.Unlock()
	in.Added = p.must("add an invoice", func() error {
		_, err := p.node().AddInvoice(p.ctx, request)
		return err
	})
}

func (p *peer) invoiceChanged(e *op.Invoice) {
	p.mu.Lock()
	in := p.invoices[e.Hash]
	first := e.Status == op.InvoiceHeld && !in.answered
	in.answered = in.answered || first
	p.mu.Unlock()
	if first {
		at := p.now() + in.payment.Hold
		p.spawn(func() { p.answer(in, at) })
	} else if e.Status == op.InvoicePaid || e.Status == op.InvoiceCancelled {
		p.setDue(in.payment, false)
	}
}

func (p *peer) answer(in *invoice, at time.Duration) {
	if !p.clock().Until(p.ctx, at) {
		return
	}
	preimage := record.Preimage(p.plan.Seed, in.Number)
	in.Answer = p.must("answer a held payment", func() (err error) {
		if in.payment.Reject {
			_, err = p.node().CancelInvoice(p.ctx, &op.CancelInvoice{Hash: preimage.Hash()})
		} else {
			_, err = p.node().SettleInvoice(p.ctx, &op.SettleInvoice{Preimage: preimage})
		}
		return err
	})
}
