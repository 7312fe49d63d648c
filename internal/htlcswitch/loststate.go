package htlcswitch

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/op"
)

// A state that we have lost may have paid whatever this disk left payable, and nothing keeps a finished HTLC. So once
// the disk has proved old, such payments and invoices are unknown, which also keeps them from being paid twice.

var errMayBeRepeated = op.Errorf(op.OutcomeUnknown, "this payment had failed, and a state that the node has lost may have repeated it")

// outset is what a Switch began with.
type outset struct {
	At time.Time `cbor:"1,keyasint"`
	// FirstExpiry is the lastCopy's. An invoice that expired before it was no longer open on that copy.
	FirstExpiry time.Time `cbor:"2,keyasint"`
}

// lastCopy is stored under keyspace.LastCopy by the first start on a set of files.
type lastCopy struct {
	Imprint     uint64    `cbor:"1,keyasint"`
	FirstExpiry time.Time `cbor:"2,keyasint"`
}

func (sw *Switch) noteOutset() {
	last := cmp.Or(load[lastCopy](sw.env, []byte(keyspace.LastCopy)), &lastCopy{})
	if last.Imprint != sw.cfg.Imprint {
		last = &lastCopy{sw.cfg.Imprint, group.Sooner(sw.nextExpiry, expiryTime(sw.env.Now()))}
		sw.env.Put([]byte(keyspace.LastCopy), codec.Marshal(last))
	}
	sw.outset, sw.review = outset{sw.env.Now(), last.FirstExpiry}, load[review](sw.env, []byte(keyspace.Review))
}

// review goes through the payments and invoices from before an outset. It is stored under keyspace.Review.
type review struct {
	outset `cbor:"1,keyasint"`
	// Table is zero once it is done.
	Table op.Table `cbor:"2,keyasint"`
	After []byte   `cbor:"3,keyasint"`
}

// Outdated says that the node's one disk has proved old.
func (sw *Switch) Outdated() {
	if !sw.toldOutdated {
		sw.toldOutdated = true
		sw.tellAll(&outdated{})
	}
}

// Proofs changes with each run in which the disk has proved old, and is zero if it never has.
func (sw *Switch) Proofs() uint64 {
	if sw.review == nil {
		return 0
	}
	return uint64(sw.review.At.UnixNano())
}

func (sw *Switch) beginReview() {
	if sw.cfg.Feed == nil || sw.review != nil && sw.review.At.Equal(sw.outset.At) {
		return
	}
	next := &review{outset: sw.outset, Table: op.PaymentTable}
	if sw.reviewing() && sw.review.FirstExpiry.Before(next.FirstExpiry) {
		next.FirstExpiry = sw.review.FirstExpiry
	}
	sw.review = next
	sw.env.Put([]byte(keyspace.Review), codec.Marshal(next))
}

func (sw *Switch) reviewing() bool { return sw.review != nil && sw.review.Table != 0 }

// reviewSome takes one batch.
func (sw *Switch) reviewSome() {
	if !sw.reviewing() {
		return
	}
	r := sw.review
	page := sw.cfg.Feed.Rows(&op.ListRows{Table: r.Table, After: r.After, Limit: feed.PruneBatch, Brief: true, Filter: op.Filter{Until: r.At.Add(1)}})
	for _, row := range page.Rows {
		if r.Table == op.PaymentTable {
			sw.reviewPayment(codec.Stored[op.Payment](row.Value))
		} else {
			sw.reviewInvoice(codec.Stored[op.Invoice](row.Value))
		}
	}
	switch {
	case page.More:
		r.After = page.Last()
	case r.Table == op.PaymentTable:
		r.Table, r.After = op.InvoiceTable, nil
	default:
		r.Table, r.After = 0, nil
	}
	sw.env.Put([]byte(keyspace.Review), codec.Marshal(r))
}

// mayBeRepeated reports whether a lost state may have repeated a payment that has failed here, under its key or another.
func (sw *Switch) mayBeRepeated(p *payment) bool {
	return sw.review != nil && p.Status == op.PaymentFailed && !p.Created.After(sw.review.At)
}

func (sw *Switch) reviewPayment(row *op.Payment) {
	if row.Status != op.PaymentFailed {
		return
	}
	p, rival := sw.paymentFor(&op.Pay{Hash: row.Hash, Key: row.Key})
	if !sw.mayBeRepeated(p) || rival != nil && rival.Status == op.PaymentSucceeded {
		return
	}
	p.Status, p.Failure = op.PaymentUnknown, errMayBeRepeated
	if rival != nil {
		sw.setAside(p)
	} else {
		sw.env.Put(hashKey(keyspace.Payments, p.Hash), codec.Marshal(p))
	}
	sw.announce(p.view())
}

func (sw *Switch) reviewInvoice(row *op.Invoice) {
	expiredSince := row.Status == op.InvoiceExpired && !expiryTime(row.Expires).Before(sw.review.FirstExpiry)
	if row.Status != op.InvoiceOpen && !expiredSince {
		return
	}
	if inv := sw.invoice(row.Hash); inv.Status == op.InvoiceOpen || inv.Status == op.InvoiceExpired && inv.Inherited {
		sw.withdraw(inv, op.InvoiceUnknown)
	}
}

// Disown takes an HTLC that was unanswered on a disk which has proved old. Whatever has been done about its
// invoice since, the lost state may have done the opposite.
func (sw *Switch) Disown(h *htlc.Unclaimable) {
	if to := sw.shardOf(h.Hash[:]); to != sw.env.Self() {
		sw.box.Send(to, (*untold)(h))
		return
	}
	switch inv := sw.invoice(h.Hash); {
	case inv == nil:
	case sw.holds(h):
		sw.withdraw(inv, op.InvoiceUnknown)
	case inv.Status == op.InvoicePaid || inv.Status == op.InvoiceCancelled:
		sw.setStatus(inv, op.InvoiceUnknown)
	}
}
