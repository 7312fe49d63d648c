package htlcswitch

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

const (
	// maxFinalDelta leaves half of MaxExpiry for the route.
	maxFinalDelta = MaxExpiry / 2
	// expiriesPerStep keeps a crowd of expiring invoices from delaying payments.
	expiriesPerStep = 256
)

// invoice is the stored form of one of ours, or of a keysend payment to us.
type invoice struct {
	Hash ln.Hash
	// Preimage is nil for a hold invoice until it is settled.
	Preimage         *ln.Preimage
	Secret           [32]byte
	Amount, Received ln.Msat
	Reversed         ln.Msat
	// OpeningFee is what the last hop may keep, and FeeKept what it has.
	OpeningFee, FeeKept ln.Msat
	// Seller is as in op.AddInvoice. See ordered.go.
	Seller     *ln.NodeID
	FinalDelta uint32
	Status     op.InvoiceStatus
	Keysend    bool
	// Inherited says that it expired in a later run than it was made in, so that it may have been open on a copy.
	Inherited bool
	// Expires is zero for never.
	Created, Expires  time.Time
	Paid              time.Time
	Description, Text string
	Key, ExternalID   string
	// Channel is as in op.Invoice.
	Channel ln.ShortID
	// Owed is what the hub has yet to push to us for it. See arrival.go.
	Owed ln.Msat
	// Set is the tag of the parts that wait for it, or that last did. Their own row cannot grow.
	Set onion.SetTag
}

func (inv *invoice) view() *op.Invoice {
	return &op.Invoice{
		Hash: inv.Hash, Amount: inv.Amount, Received: inv.Received, Reversed: max(0, inv.Reversed), Description: inv.Description,
		Status: inv.Status, Keysend: inv.Keysend, Created: inv.Created, Expires: inv.Expires, Paid: inv.Paid, Text: inv.Text,
		OpeningFee: inv.OpeningFee, FeeKept: inv.FeeKept, Channel: inv.Channel, Key: inv.Key, ExternalID: inv.ExternalID,
	}
}

func (sw *Switch) addInvoice(add *op.AddInvoice) any {
	inv := &invoice{
		Hash: add.Hash, Preimage: add.Preimage, Secret: add.Secret, Amount: add.Amount,
		FinalDelta: cmp.Or(add.FinalDelta, sw.cfg.FinalDelta, DefaultFinalDelta), Created: sw.env.Now(), Expires: add.Expires,
		Description: add.Description, Text: add.Text, OpeningFee: add.OpeningFee, Seller: add.Seller, Key: add.Key, ExternalID: add.ExternalID,
	}
	switch {
	case inv.Preimage != nil && inv.Preimage.Hash() != inv.Hash:
		return op.BadField("preimage", "does not match the payment hash")
	case inv.Amount < 0 || inv.Amount > ln.MaxMoney.Msat():
		return op.BadField("amount_msat", "must be between 0 and 21 million bitcoin")
	case inv.FinalDelta < MinFinalDelta || inv.FinalDelta > maxFinalDelta:
		return op.BadField("final_delta", "must be between %d and %d blocks", MinFinalDelta, maxFinalDelta)
	case inv.Expires.Year() < 1 || inv.Expires.Year() > 9998:
		return op.BadField("expiry", "is out of range")
	}
	indexed := add.Indexed()
	if indexed && sw.env.Get(invoiceKeyKey(inv.Key)) != nil {
		return sw.getInvoice(&op.GetInvoice{Key: inv.Key})
	}
	if indexed && !sw.cfg.Slots.OwnsKey(inv.Hash[:]) {
		return &op.InvoiceElsewhere{Map: sw.cfg.Slots.Map}
	}
	if old := sw.invoice(inv.Hash); old != nil {
		repeat := old.Secret == inv.Secret || inv.Key != "" && old.Key == inv.Key
		if old.Keysend || !repeat || old.Amount != inv.Amount || old.Description != inv.Description {
			return &op.Error{Code: op.Conflict, Field: "payment_hash", Message: "another invoice has this hash"}
		}
		return old.view()
	}
	if err := sw.prunedInvoice(inv.Hash); err != nil {
		return err
	}
	if indexed {
		sw.env.Create(invoiceKeyKey(inv.Key), inv.Hash[:])
	}
	sw.setStatus(inv, op.InvoiceOpen)
	return inv.view()
}

func (sw *Switch) getInvoice(get *op.GetInvoice) any {
	hash := get.Hash
	if get.Key != "" {
		stored := sw.env.Get(invoiceKeyKey(get.Key))
		if stored == nil {
			return sw.missing("idempotency_key", "no invoice has this key")
		}
		hash = ln.Hash(stored)
		if !sw.cfg.Slots.OwnsKey(hash[:]) {
			return &op.InvoiceElsewhere{Hash: hash, Map: sw.cfg.Slots.Map}
		}
	}
	return sw.withInvoice(hash, func(*invoice) *op.Error { return nil })
}

func (sw *Switch) invoiceText(hash ln.Hash) string {
	if inv := load[invoice](sw.env, hashKey(keyspace.Invoices, hash)); inv != nil {
		return inv.Text
	}
	return ""
}

// invoice returns nil if there is none. It never returns an open invoice whose time is up.
func (sw *Switch) invoice(hash ln.Hash) *invoice {
	inv := load[invoice](sw.env, hashKey(keyspace.Invoices, hash))
	sw.doubtInvoice(inv)
	if inv != nil && inv.Status == op.InvoiceOpen && !inv.promised() && sw.hasPassed(inv.Expires) {
		inv.Inherited = inv.Created.Before(sw.outset.At)
		sw.withdraw(inv, op.InvoiceExpired)
	}
	return inv
}

// withInvoice answers a request about one invoice.
func (sw *Switch) withInvoice(hash ln.Hash, act func(*invoice) *op.Error) any {
	inv := sw.invoice(hash)
	if inv == nil {
		return cmp.Or(sw.prunedInvoice(hash), sw.missing("payment_hash", "no invoice has this hash"))
	}
	if err := act(inv); err != nil {
		return err
	}
	return inv.view()
}

func (sw *Switch) cancel(inv *invoice) *op.Error {
	if inv.promised() {
		return errPromised
	}
	switch inv.Status {
	case op.InvoicePaid, op.InvoiceArriving, op.InvoiceReversed, op.InvoiceUnknown:
		return op.Errorf(op.Conflict, "the invoice is already %s", inv.Status)
	case op.InvoiceOpen, op.InvoiceHeld:
		sw.withdraw(inv, op.InvoiceCancelled)
	}
	return nil
}

// Reverse must be called once for each such part, in the Step that stores the fact.
func (sw *Switch) Reverse(part *htlc.Reversal) {
	if to := sw.shardOf(part.Hash[:]); to != sw.env.Self() {
		sw.box.Send(to, (*reversal)(part))
		return
	}
	inv := sw.invoice(part.Hash)
	if inv == nil {
		return // It has been pruned. The export has the loss all the same.
	}
	if inv.Owed > 0 && inv.Received > 0 && part.Amount < 0 { // It is arriving, or was until a restore.
		sw.creditPush(inv, -part.Amount)
		return
	}
	before := inv.Reversed
	switch inv.Reversed += part.Amount; {
	case inv.Reversed > 0:
		sw.setStatus(inv, op.InvoiceReversed)
	case before > 0 || part.Amount == 0 && inv.Status == op.InvoiceUnknown && inv.Received > 0:
		sw.setStatus(inv, op.InvoicePaid)
	case inv.Status == op.InvoicePaid: // A catch-up can show a repayment before its loss. A peer may name any other invoice too.
		sw.env.Put(hashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
}

// withdraw ends an invoice unpaid, and gives back whatever has arrived for it.
func (sw *Switch) withdraw(inv *invoice, status op.InvoiceStatus) {
	if s := sw.sets[inv.Hash]; s != nil {
		sw.giveBack(s, (*part).rejection)
	}
	inv.Received = 0
	sw.setStatus(inv, status)
}

// setStatus stores an invoice, and keeps it in the index of expiries for as long as it is open.
func (sw *Switch) setStatus(inv *invoice, status op.InvoiceStatus) {
	sw.storeStatus(inv, status)
	sw.announce(inv.view())
}

func (sw *Switch) storeStatus(inv *invoice, status op.InvoiceStatus) {
	if at := expiryTime(inv.Expires); !inv.Expires.IsZero() {
		if status == op.InvoiceOpen {
			sw.env.Put(expiryKey(at, inv.Hash), []byte{0})
			sw.nextExpiry = group.Sooner(sw.nextExpiry, at)
		} else if inv.Status == op.InvoiceOpen {
			sw.env.Delete(expiryKey(at, inv.Hash))
		}
	}
	inv.Status = status
	sw.env.Put(hashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
}

func (sw *Switch) expireInvoices() {
	if !sw.hasPassed(sw.nextExpiry) {
		return
	}
	var due []ln.Hash
	due, sw.nextExpiry = sw.scanExpiries(expiriesPerStep)
	for _, hash := range due {
		sw.invoice(hash)
	}
}

// hasPassed reports whether an expiry, which is zero for never, has surely come.
func (sw *Switch) hasPassed(expiry time.Time) bool {
	return !expiry.IsZero() && !expiry.After(sw.env.Now()) && !sw.dateUnknown()
}

func (sw *Switch) dateUnknown() bool { return sw.cfg.DateUnknown != nil && sw.cfg.DateUnknown() }

// expiryWake looks again every second at an expiry that waits for the date to be known.
func (sw *Switch) expiryWake() time.Time {
	if !sw.nextExpiry.IsZero() && !sw.nextExpiry.After(sw.env.Now()) && sw.dateUnknown() {
		return sw.env.Now().Add(time.Second)
	}
	return sw.nextExpiry
}

// scanExpiries returns up to limit invoices whose time is up, and the expiry of the one after them.
func (sw *Switch) scanExpiries(limit int) (due []ln.Hash, next time.Time) {
	var from []byte
	if !sw.nextExpiry.IsZero() {
		// Starting here spares the store a walk over the entries that were deleted before it.
		from = expiryKey(sw.nextExpiry, ln.Hash{})
	}
	sw.env.Scan([]byte(keyspace.InvoiceExpiries), from, func(key, _ []byte) bool {
		at, hash := parseExpiryKey(key)
		if len(due) == limit || at.After(sw.env.Now()) {
			next = at
			return false
		}
		due = append(due, hash)
		return true
	})
	return due, next
}
