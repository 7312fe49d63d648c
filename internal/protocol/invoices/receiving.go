package invoices

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// This file has the one rule for what a seller may keep of a payment, and the wallet's standing fee policy, on which that may rest.

// Receiving returns the policy, to read.
func (reg *Registry) Receiving() *op.Receiving {
	if reg.receiving == nil {
		reg.receiving = new(op.Receiving)
		if data := reg.env.Get([]byte(keyspace.Receiving)); data != nil {
			codec.StoredIn(data, reg.receiving)
		}
	}
	return reg.receiving
}

// SetReceiving changes the policy, also for the invoices that are open.
func (reg *Registry) SetReceiving(policy op.Receiving) {
	reg.receiving = &policy
	reg.env.Put([]byte(keyspace.Receiving), codec.Marshal(&policy))
}

// agreement is a fee that a payee has agreed to, for a payment of at least that total.
type agreement struct{ Total, Fee ln.Msat }

// trusts reports whether an invoice now trusts a peer with a payment of that total: to splice it in, or to pay it over a channel
// that is not confirmed. Consent by the policy ends with the policy, except for a payment for which the seller is funding a channel.
func (reg *Registry) trusts(inv *invoice, peer ln.NodeID, total ln.Msat) bool {
	return reg.consents(inv, peer, total) || inv.orderedFrom(peer) && reg.awaits(inv) && total == inv.Agreed.Total
}

// consents is trusts without that exception.
func (reg *Registry) consents(inv *invoice, peer ln.NodeID, total ln.Msat) bool {
	return inv.orderedFrom(peer) && (!inv.ByPolicy || reg.Receiving().Buys(peer, total))
}

// trustsChannel is trusts for an HTLC. A payment below the policy's range buys no room, but may use what another has bought.
func (reg *Registry) trustsChannel(inv *invoice, peer ln.NodeID, total ln.Msat) bool {
	return reg.trusts(inv, peer, total) || reg.consents(inv, peer, max(total, reg.Receiving().MinAmount))
}

// mayKeep is the most that an invoice's seller may keep of a payment. A fee for which the seller is funding a channel
// holds whatever has become of the policy.
func (reg *Registry) mayKeep(inv *invoice, total ln.Msat) (limit ln.Msat) {
	if !inv.ByPolicy {
		return inv.OpeningFee
	}
	if policy := reg.Receiving(); policy.Names(*inv.Seller) {
		limit = policy.LimitFor(total)
	}
	if reg.awaits(inv) && total >= inv.Agreed.Total {
		limit = max(limit, inv.Agreed.Fee)
	}
	return limit
}

// JudgePrice tells a seller whether we would pay its price for the payment that a part belongs to. It returns nil while it cannot
// judge. It binds us to nothing, since the seller shows the whole payment before it spends.
func (reg *Registry) JudgePrice(from ln.NodeID, m *lnwire.PriceOffer) *lnwire.PriceAnswer {
	answer := &lnwire.PriceAnswer{ArrivalID: m.ArrivalID}
	if reg.shard.ShardOf(m.Hash[:]) != reg.env.Self() {
		return answer
	}
	if reg.cannotJudge(m.Hash) {
		return nil
	}
	s, _ := reg.peelArrival(m.Hash, []lnwire.ArrivalPart{m.Part})
	if s == nil { // It may be a keysend, which buys nothing.
		return answer
	}
	p, inv := s.Parts[0], reg.invoice(m.Hash)
	if inv == nil || !inv.accepts(p, reg.shard.BlocksLeft(p.Expiry)) {
		answer.Failure = onion.Fail(p.From.Secret, p.rejection())
		return answer
	}
	quote := lsps.Quote{MinFee: lsps.Amount(m.MinFee), FeePPM: m.FeePPM, MaxPayment: lsps.Amount(ln.MaxMoney.Msat())}
	if fee, refusal := quote.Fee(p.Total); refusal != nil || !reg.trusts(inv, from, p.Total) || fee > reg.mayKeep(inv, p.Total) {
		return answer
	}
	answer.Total = p.Total
	// Parts that have come over a channel cannot join those that buy room. Their payer sends them again.
	if ahead := reg.sets[m.Hash]; ahead != nil {
		reg.giveBack(ahead, (*part).recall)
	}
	return answer
}

// IsOpen reports whether an invoice can still be paid.
func (reg *Registry) IsOpen(hash ln.Hash) bool {
	inv := reg.invoice(hash)
	return inv != nil && inv.Status == op.InvoiceOpen
}

// leavesNoTrace reports whether a status is kept out of the events and the listings. Strangers ask for such invoices,
// and must not fill a wallet's history or its disk.
func (inv *invoice) leavesNoTrace(status op.InvoiceStatus) bool {
	return inv.unlisted() && (status == op.InvoiceOpen || status == op.InvoiceExpired || status == op.InvoiceCancelled)
}

func (inv *invoice) unlisted() bool {
	return inv.Requested && !inv.Revealed && (inv.Status == "" || inv.Status == op.InvoiceOpen)
}
