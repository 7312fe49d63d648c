package invoices

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file has what a restore does to an invoice. Package restore says which are in doubt.

// Review takes a row that a review covers.
func (reg *Registry) Review(row *op.Invoice) {
	if row.Status != op.InvoicePaid && row.Status != op.InvoiceReversed && row.Status != op.InvoiceUnknown {
		reg.invoice(row.Hash)
	}
}

// NewestOpen returns the date of the newest open invoice that can expire, or the zero time.
func (reg *Registry) NewestOpen() (newest time.Time) {
	reg.env.Scan([]byte(keyspace.InvoiceExpiries), nil, func(key, _ []byte) bool {
		_, hash := parseExpiryKey(key)
		if inv := switchkit.Load[invoice](reg.env, switchkit.HashKey(keyspace.Invoices, hash)); inv != nil && inv.Status != op.InvoiceCancelled && inv.Created.After(newest) {
			newest = inv.Created
		}
		return true
	})
	return newest
}

// doubtInvoice makes an invoice unknown if the review would, since a lost state may have been paid for it.
func (reg *Registry) doubtInvoice(inv *invoice) {
	if inv == nil || !reg.restore.Covers(inv.Created) && (!inv.unlisted() || !reg.restore.MissedByWalk(inv.Created)) {
		return
	}
	switch _, frozen := reg.restore.Frozen(); {
	case inv.Status == op.InvoiceOpen, inv.Inherited && reg.restore.OpenOnCopy(inv.Expires) && (inv.Status == op.InvoiceExpired || inv.Status == op.InvoiceCancelled && !frozen):
		reg.withdraw(inv, op.InvoiceUnknown)
	case inv.Status == op.InvoiceArriving: // The lock may have been lost.
		reg.setStatus(inv, op.InvoiceUnknown)
	case inv.Status == op.InvoiceHeld && frozen:
		reg.doubtHeld(inv)
	}
}

// doubtHeld keeps the payment, since the app may have settled it in the lost state, and can still have it claimed.
func (reg *Registry) doubtHeld(inv *invoice) {
	inv.Received = 0
	reg.setStatus(inv, op.InvoiceUnknown)
}

// settleUnknown claims whatever is left of such a payment. That does not tell what became of the rest.
func (reg *Registry) settleUnknown(inv *invoice, preimage ln.Preimage) *op.Error {
	if s := reg.sets[inv.Hash]; s != nil {
		inv.Preimage = &preimage
		reg.claim(inv, s)
	}
	return op.Errorf(op.OutcomeUnknown, "a state that the node has lost may have settled or cancelled this invoice; any payment that it still holds is claimed on chain")
}

// Disown takes an HTLC that was unanswered on a disk which has proved old. Whatever has been done about its
// invoice since, the lost state may have done the opposite.
func (reg *Registry) Disown(h *htlc.Unclaimable) {
	if to := reg.shard.ShardOf(h.Hash[:]); to != reg.env.Self() {
		reg.shard.Box.Send(to, (*untold)(h))
		return
	}
	switch inv := reg.invoice(h.Hash); {
	case inv == nil:
	case reg.holds(h) && inv.Status == op.InvoiceHeld:
		reg.doubtHeld(inv)
	case reg.holds(h) && inv.Status == op.InvoiceOpen, h.Claimed && (inv.Status == op.InvoiceOpen || inv.Status == op.InvoiceExpired):
		reg.withdraw(inv, op.InvoiceUnknown)
	case inv.Status == op.InvoicePaid || inv.Status == op.InvoiceCancelled:
		reg.setStatus(inv, op.InvoiceUnknown)
	}
}

// unlessUnknown keeps that status, since nothing that we do about a payment now says what a lost state did.
func (inv *invoice) unlessUnknown(status op.InvoiceStatus) op.InvoiceStatus {
	if inv.Status == op.InvoiceUnknown {
		return inv.Status
	}
	return status
}

// undecided reports whether a resumed wallet has yet to hear a peer that may know better what became of an open or held invoice.
func (reg *Registry) undecided(inv *invoice) bool {
	if inv.Status == op.InvoiceHeld {
		return slices.ContainsFunc(reg.sets[inv.Hash].Parts, reg.isAwaited)
	}
	return reg.restore.Holds(inv.Created)
}

func (reg *Registry) isAwaited(p *part) bool { return reg.restore.Awaits(p.From.HTLC.Channel) }
