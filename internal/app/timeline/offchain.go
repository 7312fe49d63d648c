package timeline

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

func offChain(t *op.Timeline) (entries []Entry) {
	for i, row := range t.Payments.Rows {
		e := payment(codec.Stored[op.Payment](row.Value))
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

func payment(p *op.Payment) Entry {
	e := identify(Payment, p.Hash, p.Key)
	e.Status, e.At, e.Peer, e.Hash, e.Key = paymentStatuses[p.Status], p.Created, p.Payee, p.Hash, p.Key
	e.Amount, e.Fee = p.Amount-p.Undelivered+p.Refunded, p.Fee // A refund is listed as a receipt.
	e.Change = -e.Amount - e.Fee
	if p.Status == op.PaymentSucceeded {
		e.Preimage = &p.Preimage
	} else if p.Failure != nil {
		e.Reason = p.Failure.Message
	}
	return e
}

var receiptStatuses = map[op.InvoiceStatus]Status{
	op.InvoiceOpen: Pending, op.InvoiceHeld: Pending, op.InvoiceArriving: Pending, op.InvoicePaid: Succeeded,
	op.InvoiceReversed: Reversed, op.InvoiceUnknown: Unknown, op.InvoiceCancelled: Failed, op.InvoiceExpired: Failed,
}

func receipt(inv *op.Invoice) Entry {
	e := identify(Receipt, inv.Hash)
	e.Status, e.At, e.Hash, e.Key, e.Channel = receiptStatuses[inv.Status], inv.Paid, inv.Hash, inv.Key, inv.Channel
	e.Amount, e.Fee, e.Change = inv.Received+inv.FeeKept, inv.FeeKept, inv.Received-inv.Reversed
	e.Description, e.Invoice = inv.Description, inv.Text
	return e
}
