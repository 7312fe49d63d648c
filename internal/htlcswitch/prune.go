package htlcswitch

import (
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// prune deletes one batch. What is not finished stays, however old.
func (sw *Switch) prune(r *op.Prune) *op.Pruning {
	done := &op.Pruning{}
	if sw.cfg.Feed == nil {
		return done
	}
	if r.Table == 0 {
		return sw.cfg.Feed.Prune(r.Before)
	}
	page := sw.cfg.Feed.Rows(&op.ListRows{Table: r.Table, After: r.After, Limit: feed.PruneBatch, Brief: true, Filter: op.Filter{Until: r.Before}})
	for _, row := range page.Rows {
		var gone bool
		if r.Table == op.PaymentTable {
			gone = sw.prunePayment(codec.Stored[op.Payment](row.Value), r.Before)
		} else {
			gone = sw.pruneInvoice(codec.Stored[op.Invoice](row.Value), r.Before)
		}
		if gone {
			done.Count++
		}
	}
	if page.More {
		done.Next = page.Last()
	}
	return done
}

// prunePayment leaves a mark of one that succeeded, since its hash must never be paid again, and of a final failure,
// which its key must never undo.
func (sw *Switch) prunePayment(row *op.Payment, before time.Time) bool {
	if row.Status != op.PaymentSucceeded && row.Status != op.PaymentFailed {
		return false
	}
	p, rival := sw.paymentFor(&op.Pay{Hash: row.Hash, Key: row.Key})
	key := hashKey(keyspace.Payments, row.Hash)
	if rival != nil {
		key = earlierPaymentKey(row.Hash, row.Key)
	}
	if p.Ended.IsZero() && p.Rounds > 1 {
		// Format 5 did not record when a payment was last tried, which may have been today.
		p.Ended = sw.env.Now()
		sw.env.Put(key, codec.Marshal(p))
	}
	if !p.Ended.Before(before) {
		return false
	}
	sw.env.Delete(key)
	sw.env.Delete(earlierPaymentKey(row.Hash, row.Key))
	sw.notePruned() // another key's failure may be set aside under this hash, with no latest payment to show it
	var moved op.Pruned
	if row.Status == op.PaymentSucceeded {
		moved.Paid, moved.Fees = row.Amount, row.Fee
		sw.mark(hashKey(keyspace.PrunedPayments, row.Hash), []byte{0})
	} else if p.final() {
		sw.mark(earlierPaymentKey(row.Hash, row.Key), codec.Marshal(p))
	}
	sw.cfg.Feed.Fold(row, row.BookedAt(), moved)
	sw.clearer.fold(sw.cfg.Slots.OfKey(row.Hash[:]), -moved.Paid-moved.Fees)
	return true
}

func (sw *Switch) mark(key, value []byte) {
	sw.env.Put(key, value)
	sw.notePruned()
}

func (sw *Switch) notePruned() {
	if !sw.hasPruned {
		sw.hasPruned = true
		sw.env.Put([]byte(keyspace.PrunedPayments), []byte{0})
	}
}

// prunedPayment is not not_found, which would say that the money never went.
func (sw *Switch) prunedPayment(hash ln.Hash) *op.Error {
	if sw.hasPruned && sw.env.Get(hashKey(keyspace.PrunedPayments, hash)) != nil {
		return &op.Error{Code: op.Conflict, Field: "payment_hash", Message: "this payment succeeded, and its record has been pruned"}
	}
	return nil
}

// pruneInvoice leaves a mark of one that must not be made again: its key is used, or its preimage is out,
// so that any node on the way could keep a second payment.
func (sw *Switch) pruneInvoice(row *op.Invoice, before time.Time) bool {
	ended := row.Paid
	if row.Status == op.InvoiceExpired || row.Status == op.InvoiceCancelled {
		ended = row.Expires // The time of a cancellation is not stored.
	}
	if row.Status == op.InvoiceOpen || row.Status == op.InvoiceHeld || row.Status == op.InvoiceArriving || row.Status == op.InvoiceUnknown || !ended.Before(before) {
		return false
	}
	if row.Received > 0 || row.Key != "" {
		sw.mark(hashKey(keyspace.PrunedInvoices, row.Hash), []byte(row.Status))
	}
	sw.env.Delete(hashKey(keyspace.Invoices, row.Hash))
	sw.cfg.Feed.Fold(row, row.Paid, op.Pruned{Received: row.Received, FeesKept: row.FeeKept})
	sw.clearer.fold(sw.cfg.Slots.OfKey(row.Hash[:]), row.Received)
	return true
}

// prunedInvoice is not not_found, which would say that the money never came.
func (sw *Switch) prunedInvoice(hash ln.Hash) *op.Error {
	if !sw.hasPruned {
		return nil
	}
	if status := sw.env.Get(hashKey(keyspace.PrunedInvoices, hash)); status != nil {
		return &op.Error{Code: op.Conflict, Field: "payment_hash", Message: "this invoice was " + string(status) + ", and its record has been pruned"}
	}
	return nil
}
