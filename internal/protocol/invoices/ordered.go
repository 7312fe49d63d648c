package invoices

import (
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	bolt11 "harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// An invoice that orders a channel trusts one peer, its seller, with its own payment. Only that peer may keep a fee of it,
// pay it by a splice, or pay it over an unconfirmed channel.

// orderedFrom reports whether that peer is the invoice's seller.
func (inv *invoice) orderedFrom(peer ln.NodeID) bool {
	if inv.Seller != nil || inv.OpeningFee == 0 {
		return inv.Seller != nil && *inv.Seller == peer
	}
	// Format 7 has the seller only as the one hint of the text.
	written, err := bolt11.Decode(inv.Text)
	return err == nil && len(written.Hints) == 1 && written.Hints[0][0].Node == peer
}

var errAwaited = op.Errorf(op.Unavailable, "the hub is opening a channel for a payment of this invoice")

// cancelGrace is how long a caller has to repeat a cancel, once the payment that held it up can no longer come.
const cancelGrace = time.Hour

// deferCancel refuses the cancel of an invoice that is awaited, and keeps the seller from making it wait again.
func (reg *Registry) deferCancel(inv *invoice) *op.Error {
	if !reg.unwanted(inv) && format.Has(format.DistrustedInvoices) {
		inv.Unwanted = inv.Awaited.Add(cancelGrace)
		reg.storeStatus(inv, op.InvoiceOpen)
	}
	return errAwaited
}

func (reg *Registry) unwanted(inv *invoice) bool { return reg.env.Now().Before(inv.Unwanted) }

// VetOpening tells a seller whether we would take a payment over a channel that it has yet to fund. It returns nil while it cannot
// judge. If we would, the invoice can neither expire nor be cancelled until then, so that the channel is paid for.
func (reg *Registry) VetOpening(from ln.NodeID, m *lnwire.ArrivalOffer, until time.Time) *lnwire.ArrivalAnswer {
	answer, inv, terms := reg.checkArrival(from, m)
	// Only a payment that came before the expiry, while the policy allowed it and nobody had asked to cancel, extends an invoice.
	// Otherwise a seller could keep it open, or keep its consent, for good.
	if inv != nil && !reg.hasPassed(inv.Expires) && !reg.unwanted(inv) && reg.consents(inv, from, terms.Total) {
		// The offer's push is in whole satoshis, and the HTLCs that follow it are not.
		inv.Agreed = agreement{Total: terms.Total, Fee: min(terms.Fee+999, reg.mayKeep(inv, terms.Total))}
		reg.setAwaited(inv, until)
	}
	return answer
}

// EndOpening takes a seller's word that a payment which VetOpening has agreed to will not come.
func (reg *Registry) EndOpening(hash ln.Hash) {
	if inv := reg.invoice(hash); reg.awaits(inv) {
		reg.setAwaited(inv, time.Time{})
	}
}

func (reg *Registry) setAwaited(inv *invoice, until time.Time) {
	reg.env.Delete(expiryKey(switchkit.ExpiryTime(inv.lastsUntil()), inv.Hash))
	inv.Awaited = until
	reg.storeStatus(inv, op.InvoiceOpen)
}

// lastsUntil is when an open invoice expires, or zero for never.
func (inv *invoice) lastsUntil() time.Time {
	if !inv.Expires.IsZero() && inv.Awaited.After(inv.Expires) {
		return inv.Awaited
	}
	return inv.Expires
}

// Awaits reports whether a payment that VetOpening has agreed to may still come.
func (reg *Registry) Awaits(hash ln.Hash) bool { return reg.awaits(reg.invoice(hash)) }

func (reg *Registry) awaits(inv *invoice) bool {
	return inv != nil && inv.Status == op.InvoiceOpen && !inv.promised() && reg.env.Now().Before(inv.Awaited)
}

// HasOpenOrder reports whether an open invoice names an order with that seller.
func (reg *Registry) HasOpenOrder(seller ln.NodeID) (found bool) {
	reg.env.Scan([]byte(keyspace.InvoiceExpiries), nil, func(key, _ []byte) bool {
		_, hash := parseExpiryKey(key)
		inv := switchkit.Load[invoice](reg.env, switchkit.HashKey(keyspace.Invoices, hash))
		found = inv != nil && inv.Status != op.InvoiceCancelled && (inv.OpeningFee != 0 || inv.ByPolicy) && inv.orderedFrom(seller)
		return !found
	})
	return found
}
