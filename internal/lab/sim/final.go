package sim

import (
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// This file has the rule that an invoice which was once final stays paid, unless its node loses a disk.

// pollFinality has the phones ask about their recent invoices all through the storm, as a merchant does.
// Only a test turns it on, since its calls change the course of a seed.
func (w *world) pollFinality() {
	const recent = 40
	if w.calmAt > 0 && !w.storming {
		return
	}
	for _, p := range w.payments[max(0, len(w.payments)-recent):] {
		if payee := p.to.node; payee != w.hub && !payee.gone && !p.final && !p.polled {
			p.askFinality()
		}
	}
	w.after(time.Second, w.pollFinality)
}

func (p *payment) askFinality() {
	payee, hash := p.to.node, p.order.Hash
	ifPaid := func(next func()) {
		p.askPayee(&op.GetInvoice{Hash: hash}, func(answer any) {
			if inv, _ := answer.(*op.Invoice); inv != nil && inv.Status == op.InvoicePaid {
				next()
			} else {
				p.polled = false
			}
		})
	}
	p.polled = true
	ifPaid(func() {
		payee.call(group.Shard(0), &op.GetStake{Hash: hash}, func(answer any) {
			if stake, _ := answer.(*op.Stake); stake == nil || stake.AtRisk {
				p.polled = false
				payee.count("paid invoices that were not final yet")
				return
			}
			ifPaid(func() { p.final = true })
		})
	})
}

// checkFinal takes the invoice's status when the run is over.
func (p *payment) checkFinal(status op.InvoiceStatus) {
	if payee := p.to.node; p.final && payee.sound() && !payee.gone {
		if status != op.InvoicePaid {
			payee.fail("%v was final, and its invoice is %s", p, status)
		}
		payee.count("final invoices")
	}
}
