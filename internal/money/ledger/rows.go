package ledger

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// OfPayment reports false for a payment that has moved no money.
func OfPayment(p *op.Payment) (Entry, bool) {
	sums := Move(p.Amount, Channels, Others).And(p.Fee, Channels, Fees)
	return Entry{At: p.BookedAt(), Kind: Payment, Reference: p.Hash.String(), Sums: sums, Peer: p.Payee, Key: p.Key}, p.Status == op.PaymentSucceeded
}

// OfInvoice reports false for an invoice that has brought no money. One that was paid keeps its entry, and what goes back is a Loss.
func OfInvoice(inv *op.Invoice) (Entry, bool) {
	claimed := inv.Status == op.InvoicePaid || inv.Status == op.InvoiceArriving || inv.Status == op.InvoiceReversed || inv.Status == op.InvoiceUnknown && inv.Received > 0
	sums := Move(inv.Received, Others, Channels).And(inv.FeeKept, Others, Fees)
	return Entry{At: inv.Paid, Kind: Receipt, Reference: inv.Hash.String(), Sums: sums, Key: inv.Key, ExternalID: inv.ExternalID}, claimed
}

// CameBack is the part of a payment's entry that has been returned to its channel. A refund by keysend has a receipt instead.
func CameBack(p *op.Payment) ln.Msat { return p.Undelivered - p.Refunded }

// Lacks is the part of an invoice's entry that is not in a channel: it has gone back, or has yet to arrive.
func Lacks(inv *op.Invoice) ln.Msat {
	if inv.Status == op.InvoiceArriving {
		return inv.Received
	}
	return inv.Reversed
}

// OfPruned stands in for the entries of a day's payments and invoices that have been deleted.
func OfPruned(p *op.Pruned) (entries []Entry) {
	if p.Paid > 0 {
		entries = append(entries, Entry{At: p.Day, Kind: PrunedPayments, Sums: Move(p.Paid, Channels, Others).And(p.Fees, Channels, Fees)})
	}
	if p.Received > 0 {
		entries = append(entries, Entry{At: p.Day, Kind: PrunedReceipts, Sums: Move(p.Received, Others, Channels).And(p.FeesKept, Others, Fees)})
	}
	return entries
}

// OfForwards books an hour's forwarding fees.
func OfForwards(f *op.Forwards) Entry {
	return Entry{At: f.Hour, Kind: Forwarding, Sums: Move(f.Fees, Others, Channels), Forwards: f.Count, Forwarded: f.Amount}
}

// OfSplice books one channel's part in a splice. All of it passes through the wallet, which may end up unchanged.
func OfSplice(r *op.Resized) Entry {
	var price ln.Msat
	if len(r.Script) == 0 {
		price = -r.Sent.Msat()
	}
	return Entry{
		Price: price, Delivered: max(0, r.Pushed.Msat()), TxID: r.TxID,
		At: r.At, Kind: Splice, Channel: r.Channel, Reference: r.TxID.String(), PeerChange: r.RemoteDelta, Peer: r.Peer, Key: r.Key, Script: r.Script,
		Sums: Move(r.LocalDelta.Msat(), Wallet, Channels).And(r.Sent.Msat(), Wallet, Others).And(r.Fee.Msat(), Wallet, Fees).And(r.Pushed.Msat(), Others, Wallet),
	}
}

// OfOpening books our share of a new channel. If we have opened it, the rest of its capacity has gone to the peer.
func OfOpening(o *op.Opening) Entry {
	sums := Move(o.Start.Share, Others, Channels)
	if o.Opener {
		sums = sums.And(o.Start.Capacity.Msat(), Wallet, Others)
	}
	return Entry{At: o.Start.At, Kind: Open, Channel: o.Channel, Peer: o.Peer, Reference: o.Start.TxID.String(), Sums: sums, TxID: o.Start.TxID, Delivered: o.Start.Repaid}
}
