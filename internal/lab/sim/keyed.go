package sim

import (
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
)

// steadyClock is a monotonic one, which does not jump as the machines' own do.
func (w *world) steadyClock() time.Time { return time.Time{}.Add(w.now) }

func (p *payment) arrive() *refusal.Call {
	return p.from.node.refusals.Begin(p.order, p.from.steadyClock(), nil)
}

// call does what package node does for a client, who looks the payment up if told only that it was refused.
func (p *payment) call(c *refusal.Call, done func(any)) {
	payer := p.from.node
	to := payer.shardOf(p.order.Hash[:])
	payer.call(to, c.Next(payer.steadyClock()), func(answer any) {
		answer = c.Take(answer, payer.steadyClock())
		if err, refused := answer.(*op.Error); refused && err.Code.Retryable() {
			payer.call(to, &op.GetPayment{Hash: p.order.Hash}, func(answer any) {
				if _, missing := answer.(*op.Error); missing && payer.tenant != nil { // It was refused for want of the vault, or of the hub's word.
					payer.after(time.Second, func() { p.call(p.arrive(), done) })
				} else {
					done(answer)
				}
			})
		} else if answer == nil {
			p.call(c, done)
		} else {
			done(answer)
		}
	})
}

// holdUpACall returns, for one payment in two, a call that reached a machine before the client's, and has gone no further.
func (p *payment) holdUpACall() *refusal.Call {
	if p.preimage[1]%2 == 0 {
		return nil
	}
	return p.arrive()
}

// release lets that call go on once the client has taken the payment for failed. It must not be tried again.
func (p *payment) release(held *refusal.Call) {
	payer, failed := p.from.node, p.answer
	payer.after(time.Second, func() {
		if !payer.storming {
			return
		}
		payer.count("calls held up until after a failure")
		if p.preimage[1]%4 == 3 { // This one was held up in the network, so only its attempt token shows its age.
			held = p.arrive()
			held.Name(0)
		}
		p.call(held, func(answer any) {
			if got, ok := answer.(*op.Payment); payer.sound() && (!ok || got.Attempts != failed.Attempts) {
				payer.fail("%v was tried again by a call from before its failure: %v", p, answer)
			}
		})
	})
}
