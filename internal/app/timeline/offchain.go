package timeline

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// offChain gives a payment that has succeeded what unplaced has for its hash.
func offChain(t *op.Timeline, unplaced map[ln.Hash]ln.Msat) (entries []Entry) {
	for i, row := range t.Payments.Rows {
		p := codec.Stored[op.Payment](row.Value)
		e := payment(p, unplaced[p.Hash])
		e.Note, e.place = t.Notes[i], row.Key
		entries = append(entries, e)
	}
	for _, row := range t.Receipts.Rows {
		e := receipt(codec.Stored[op.Invoice](row.Value))
		e.place = row.Key
		entries = append(entries, e)
	}
	return entries
}

var paymentStatuses = map[op.PaymentStatus]Status{
	op.PaymentPending: Pending, op.PaymentSucceeded: Succeeded, op.PaymentFailed: Failed, op.PaymentUnknown: Unknown,
}

func payment(p *op.Payment, further ln.Msat) Entry {
	e := identify(Payment, p.Hash, p.Key)
	e.Status, e.At, e.Peer, e.Hash, e.Key = paymentStatuses[p.Status], p.Created, p.Payee, p.Hash, p.Key
	e.Amount, e.Fee = p.Amount-ledger.CameBack(p), p.Fee
	e.Change = -e.Amount - e.Fee
	if row, moved := ledger.OfPayment(p); moved {
		e.Preimage = &p.Preimage
		e.book(row.And(ledger.CameBack(p), ledger.Others, ledger.Channels).And(further, ledger.Others, ledger.Channels))
	} else if p.Failure != nil {
		e.Reason = p.Failure.Message
	}
	e.total()
	return e
}

var receiptStatuses = map[op.InvoiceStatus]Status{
	op.InvoiceOpen: Pending, op.InvoiceHeld: Pending, op.InvoiceArriving: Pending, op.InvoicePaid: Succeeded,
	op.InvoiceReversed: Reversed, op.InvoiceUnknown: Unknown, op.InvoiceCancelled: Failed, op.InvoiceExpired: Failed,
}

func receipt(inv *op.Invoice) Entry {
	e := identify(Receipt, inv.Hash)
	e.Status, e.At, e.Hash, e.Key, e.Channel = receiptStatuses[inv.Status], inv.Paid, inv.Hash, inv.Key, inv.Channel
	e.Amount, e.Fee, e.Change = inv.Received+inv.FeeKept, inv.FeeKept, inv.Received
	e.Description, e.Invoice = inv.Description, inv.Text
	if row, moved := ledger.OfInvoice(inv); moved {
		e.book(row.And(inv.Reversed, ledger.Channels, ledger.Others))
	}
	e.total()
	return e
}
