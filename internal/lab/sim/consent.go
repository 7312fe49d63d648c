package sim

import (
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// This file has the rules that each end consents to a sale: the payee to an unconfirmed channel, before the hub funds it.

// trustsHub reports whether a payment's invoice may be paid over an unconfirmed channel. Half of those that order nothing may.
func (p *payment) trustsHub() bool {
	return p.purchase != nil || p.intent != keysend && p.to.node != p.to.hub && p.preimage[1]%2 == 0
}

// checkConsent holds a payee to revealing a preimage over an unconfirmed channel only for an invoice that trusts the hub.
func (e *end) checkConsent(m *lnwire.UpdateFulfillHTLC) {
	p := e.byHash[m.Preimage.Hash()]
	if p == nil || e.node == e.hub || e.stored == nil || !e.sound() || !e.onTrust() || e.depth(e.first.at.Hash) >= chain.FinalDepth {
		return
	}
	if !p.trustsHub() {
		e.fail("%v takes %v over an unconfirmed channel, and its invoice does not trust the hub", e, p)
	}
	e.count("payments taken on trust")
}

// deservesChannel reports whether the hub may have funded a channel for a first payment. It must ask a payee that can be asked.
func (p *payment) deservesChannel() bool {
	return p.tries > 0 && !p.purchase.tooDear && (p.intent != reject || !p.to.corner.arrivals || !p.to.hub.sound())
}

// abandon cancels a first payment's hold invoice as soon as the payee lets it, which leaves the hub an unpaid channel.
func (p *payment) abandon() {
	p.from.after(3*time.Second, func() {
		p.askPayee(&op.CancelInvoice{Hash: p.order.Hash}, func(answer any) {
			if refusal, ok := answer.(*op.Error); ok && refusal.Code == op.Unavailable {
				p.abandon()
			}
		})
	})
}
