package drive

import (
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	inFlightMsat = 100_000_000
	maxInFlight  = 8
)

// What a payee does with a payment that it holds while the channels close.
const (
	settleAtClose = iota
	settleAfter
	cancelAfter
	letExpire
	fates
)

// flight is the payments that are held while every channel is force-closed.
type flight struct {
	closing, closed chan struct{}
	ended           sync.WaitGroup
	payments        []payment
}

// takeOff has some of the phones pay one another and the newcomers, and returns once all those payments are held.
func (c client) takeOff(phones []*rig.Node) *flight {
	f := &flight{closing: make(chan struct{}), closed: make(chan struct{})}
	coinless, firstFate := []*rig.Node{c.rig.Newcomers[eager], c.rig.Newcomers[drowsy]}, c.IntN(fates)
	for i, payer := range phones[:min(len(phones), maxInFlight)] {
		payee := slices.Concat(coinless, phones)[i] // never the payer
		one := c.fork(c.name(record.InFlight))
		p := payment{op: one.op, payer: payer, payee: payee}
		settle := one.secret(&p)
		request := one.invoice(&p, inFlightMsat)
		if request == nil {
			continue
		}
		request.Channel, f.payments = c.first[payer].ChannelId, append(f.payments, p)
		sender := one.fork(one.op)
		f.ended.Go(func() { sender.insist(payer, request) })
		c.await("a payment to be held", time.Minute, func() bool { return one.isHeld(p) })
		f.ended.Go(func() {
			switch (firstFate + i/2 + i) % fates {
			case settleAtClose:
				waitFor(c.ctx, f.closing)
				sleep(c.ctx, one.between(0, 3*time.Second))
				one.insist(payee, settle)
			case settleAfter:
				waitFor(c.ctx, f.closed)
				one.insist(payee, settle)
			case cancelAfter:
				waitFor(c.ctx, f.closed)
				one.insist(payee, &pb.CancelInvoiceRequest{PaymentHash: p.hash})
			}
		})
	}
	return f
}

// land reads each payment at both ends, once it has ended.
func (c client) land(f *flight) {
	f.ended.Wait()
	for _, p := range f.payments {
		one := c.fork(p.op)
		one.lookUp(p, one.insist)
	}
}
