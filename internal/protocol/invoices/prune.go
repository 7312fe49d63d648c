package invoices

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Prune leaves a mark of one that must not be made again: its key is used, or its preimage is out,
// so that any node on the way could keep a second payment.
func (reg *Registry) Prune(row *op.Invoice, before time.Time) bool {
	ended := row.Paid
	if row.Status == op.InvoiceExpired || row.Status == op.InvoiceCancelled {
		ended = group.Later(row.Expires, row.Created) // The time of a cancellation is not stored, and a slow clock may have set the expiry.
	}
	if row.Status == op.InvoiceOpen || row.Status == op.InvoiceHeld || row.Status == op.InvoiceArriving || row.Status == op.InvoiceUnknown || !ended.Before(before) {
		return false
	}
	if row.Received > 0 || row.Key != "" {
		reg.shard.Mark(switchkit.HashKey(keyspace.PrunedInvoices, row.Hash), []byte(row.Status))
	}
	reg.env.Delete(switchkit.HashKey(keyspace.Invoices, row.Hash))
	reg.shard.Feed.Fold(row, row.Paid, op.Pruned{Received: row.Received, FeesKept: row.FeeKept})
	reg.shard.Clearer.Fold(reg.shard.Slots.OfKey(row.Hash[:]), row.Received)
	return true
}

// prunedInvoice is not not_found, which would say that the money never came.
func (reg *Registry) prunedInvoice(hash ln.Hash) *op.Error {
	if !reg.shard.HasPruned() {
		return nil
	}
	if status := reg.env.Get(switchkit.HashKey(keyspace.PrunedInvoices, hash)); status != nil {
		return &op.Error{Code: op.Conflict, Field: "payment_hash", Message: "this invoice was " + string(status) + ", and its record has been pruned"}
	}
	return nil
}
