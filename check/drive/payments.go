package drive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	maxPayments   = 400 // under way at once
	invoiceExpiry = 7 * 24 * 3600
	externalIDs   = 20 // which many invoices share
)

// payment is what is needed to look a payment up at both ends.
type payment struct {
	keyOwner     string // the named token that makes it, if one does
	op           string
	payer, payee *rig.Node
	hash         string // empty for a keysend
}

// pay starts payments at a steady rate, whether or not earlier ones have finished.
func (c client) pay(round context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	slots := make(chan struct{}, maxPayments)
	for sleep(round, time.Duration(c.ExpFloat64()/c.config.Rate*float64(time.Second))) {
		one := c.fork(c.name("pay"))
		select {
		case slots <- struct{}{}:
			running.Go(func() { one.payOnce(); <-slots })
		default:
		}
	}
}

func (c client) payOnce() {
	two := c.Perm(len(c.rig.Phones))
	p := payment{op: c.op, payer: c.rig.Phones[two[0]], payee: c.rig.Phones[two[1]]}
	switch c.IntN(5) {
	case 0:
		p.payer = c.rig.Hub
	case 1:
		p.payee = c.rig.Hub
	}
	amount := 10_000 + c.Int64N(2_000_000) // on both sides of the dust limit
	switch kind := c.IntN(10); {
	case kind < 3:
		c.keysend(p, amount)
	case kind < 5:
		c.payHeld(p, amount, func() {})
	default:
		c.payInvoice(p, amount)
	}
}

// route returns the channel that a payer names, if any. A second channel may be closing by now.
func (c client) route(payer *rig.Node) string {
	if !slices.Contains(c.rig.Phones, payer) {
		return ""
	}
	return pick(c, c.usable(payer))
}

func (c client) keysend(p payment, amount int64) {
	request := &pb.KeysendRequest{IdempotencyKey: c.op, NodeId: c.ids[p.payee.Name], AmountMsat: amount, Channel: c.route(p.payer)}
	if p.payer != c.rig.Hub && p.payee != c.rig.Hub {
		request.Hints = []*pb.Hint{c.hint(p)}
	}
	if c.transfer(p, request).OK() && c.chance(0.1) {
		other := proto.CloneOf(request)
		other.AmountMsat++
		c.insist(p.payer, other)
	}
}

func externalID(n int) string { return fmt.Sprint("order ", n) }

// invoice has the payee make an invoice, and returns the request that pays it, or nil.
func (c client) invoice(p *payment, amount int64) *pb.PayInvoiceRequest {
	request := &pb.CreateInvoiceRequest{AmountMsat: amount, PaymentHash: p.hash, ExpirySeconds: invoiceExpiry}
	if c.chance(0.5) {
		request.IdempotencyKey, request.ExternalId = c.op, externalID(c.IntN(externalIDs))
	}
	invoice := answer[*pb.CreateInvoiceResponse](c.insist(p.payee, request)).GetInvoice()
	if invoice == nil {
		return nil
	}
	if request.IdempotencyKey != "" && c.chance(0.3) {
		again := proto.CloneOf(request)
		again.AmountMsat += c.Int64N(2)
		c.insist(p.payee, again)
	}
	if c.chance(0.1) {
		c.once(p.payer, &pb.DecodeInvoiceRequest{Invoice: invoice.Text})
		c.once(p.payer, &pb.QuotePaymentRequest{Invoice: invoice.Text})
	}
	p.op, p.hash = c.op, invoice.PaymentHash
	return &pb.PayInvoiceRequest{IdempotencyKey: c.op, Invoice: invoice.Text, Channel: c.route(p.payer)}
}

func (c client) payInvoice(p payment, amount int64) {
	request := c.invoice(&p, amount)
	if request == nil {
		return
	}
	rival := proto.CloneOf(request)
	rival.IdempotencyKey += "-rival"
	var racing sync.WaitGroup
	defer racing.Wait()
	second := c.fork(c.op)
	switch c.IntN(12) {
	case 0:
		racing.Go(func() { second.insist(p.payer, rival) })
	case 1:
		racing.Go(func() { second.insist(p.payer, request) })
	case 2:
		racing.Go(func() { second.insist(p.payee, &pb.CancelInvoiceRequest{PaymentHash: p.hash}) })
	}
	if c.transfer(p, request).OK() && c.chance(0.1) {
		c.insist(p.payer, rival)
	}
}

// secret makes the payment one that is held, and returns the request that settles it.
func (c client) secret(p *payment) *pb.SettleInvoiceRequest {
	preimage := sha256.Sum256(fmt.Append(nil, c.op, c.Uint64()))
	hash := sha256.Sum256(preimage[:])
	p.hash = hex.EncodeToString(hash[:])
	return &pb.SettleInvoiceRequest{Preimage: hex.EncodeToString(preimage[:])}
}

func (c client) isHeld(p payment) bool {
	call := c.once(p.payee, &pb.GetInvoiceRequest{PaymentHash: p.hash})
	return answer[*pb.GetInvoiceResponse](call).GetInvoice().GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_HELD
}

// payHeld has the payee hold a payment, and then settle or cancel it.
func (c client) payHeld(p payment, amount int64, onceHeld func()) {
	settle := c.secret(&p)
	request := c.invoice(&p, amount)
	if request == nil {
		return
	}
	paying, paid := context.WithCancel(c.ctx)
	payer := c.fork(c.op)
	go func() { payer.transfer(p, request); paid() }()
	held := false
	for !held && sleep(paying, c.between(20*time.Millisecond, 400*time.Millisecond)) {
		held = c.isHeld(p)
	}
	if held {
		onceHeld()
	}
	sleep(paying, c.between(0, 2*time.Second))
	if !held || c.chance(0.3) || !c.insist(p.payee, settle).OK() {
		c.insist(p.payee, &pb.CancelInvoiceRequest{PaymentHash: p.hash})
	}
	<-paying.Done()
}

// comeAndGo has a phone enter and leave the foreground, in which its faults may catch it. In a longer run it may stay for the calm.
func (c client) comeAndGo(round context.Context, phone *rig.Node) {
	for sleep(round, c.between(time.Second, 8*time.Second)) {
		c.once(phone, &pb.SetForegroundRequest{Foreground: c.chance(0.7)})
	}
	if c.config.Rounds == 1 || c.config.Hosts != nil || c.chance(0.5) {
		c.insist(phone, &pb.SetForegroundRequest{})
	}
}

// track has the final reads look a payment up.
func (r *run) track(p payment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.payments = append(r.payments, p)
}

// transfer sends a payment, sometimes repeats it after the answer, and looks it up at once.
func (c client) transfer(p payment, request proto.Message) *record.Call {
	c.track(p)
	call := c.attempt(p.payer, request)
	if (call.OK() || call.Refused()) && c.chance(0.15) {
		c.insist(p.payer, request)
	}
	if p.payer == c.rig.Hub || p.payee == c.rig.Hub || c.chance(0.3) {
		c.lookUp(p, c.once)
	}
	return call
}

// lookUp reads a payment at the payer and then at the payee.
func (c client) lookUp(p payment, call func(*rig.Node, proto.Message) *record.Call) {
	request := &pb.GetPaymentRequest{PaymentHash: p.hash}
	if p.hash == "" {
		request.IdempotencyKey, request.KeyOwner = p.op, p.keyOwner
	}
	if sent := answer[*pb.GetPaymentResponse](call(p.payer, request)).GetPayment(); sent != nil {
		p.hash = sent.PaymentHash
	}
	if p.hash != "" {
		call(p.payee, &pb.GetInvoiceRequest{PaymentHash: p.hash})
	}
}

// lookBack reads one of the hub's recent payments again, which a stale machine would get wrong.
func (c client) lookBack() {
	c.mu.Lock()
	recent := slices.Clone(c.payments[max(0, len(c.payments)-100):])
	c.mu.Unlock()
	recent = slices.DeleteFunc(recent, func(p payment) bool { return p.payer != c.rig.Hub && p.payee != c.rig.Hub })
	if len(recent) > 0 {
		p := pick(c, recent)
		c.op = p.op
		c.lookUp(p, c.once)
	}
}
