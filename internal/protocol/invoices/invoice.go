package invoices

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

const (
	// maxFinalDelta leaves half of MaxExpiry for the route.
	maxFinalDelta = switchkit.MaxExpiry / 2
	// ExpiriesPerStep keeps a crowd of expiring invoices from delaying payments.
	ExpiriesPerStep = 256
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
	// Inherited says that it ended unpaid in a later run than it was made in, so that it may have been open on a copy.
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
	// Awaited is until when its seller may bring a payment for which it is funding a channel. See ordered.go.
	Awaited time.Time
	// Fallback is as in op.Invoice.
	Fallback bool
	// ByPolicy and Requested are as in op.AddInvoice. Agreed is the fee of the payment that is awaited.
	ByPolicy, Requested bool
	Agreed              agreement
	// Revealed says that its seller has had the preimage, and has said that it collected nothing.
	Revealed bool
	// Unwanted is until when it takes no further payment that needs a new channel, since a cancel has been refused for one.
	Unwanted time.Time
}

func (inv *invoice) view() *op.Invoice {
	return &op.Invoice{
		Hash: inv.Hash, Amount: inv.Amount, Received: inv.Received, Reversed: max(0, inv.Reversed), Description: inv.Description,
		Status: inv.Status, Keysend: inv.Keysend, Created: inv.Created, Expires: inv.Expires, Paid: inv.Paid, Text: inv.Text,
		OpeningFee: inv.OpeningFee, Fallback: inv.Fallback, FeeKept: inv.FeeKept, Channel: inv.Channel, Key: inv.Key, ExternalID: inv.ExternalID,
		Revealed: inv.Revealed && inv.Paid.IsZero(),
	}
}

func (reg *Registry) addInvoice(add *op.AddInvoice) any { return reg.addUnless(nil, add) }

// addUnless answers a repeat whatever the obstacle.
func (reg *Registry) addUnless(obstacle *op.Error, add *op.AddInvoice) any {
	inv := &invoice{
		Hash: add.Hash, Preimage: add.Preimage, Secret: add.Secret, Amount: add.Amount,
		FinalDelta: cmp.Or(add.FinalDelta, reg.cfg.FinalDelta, switchkit.DefaultFinalDelta), Created: reg.shard.Date(), Expires: add.Expires,
		Description: add.Description, Text: add.Text, OpeningFee: add.OpeningFee, Seller: add.Seller, Key: add.Key, ExternalID: add.ExternalID,
		Fallback: add.Fallback, ByPolicy: add.ByPolicy && add.Seller != nil, Requested: add.Requested,
	}
	switch {
	case inv.Preimage != nil && inv.Preimage.Hash() != inv.Hash:
		return op.BadField("preimage", "does not match the payment hash")
	case inv.Amount < 0 || inv.Amount > ln.MaxMoney.Msat():
		return op.BadField("amount_msat", "must be between 0 and 21 million bitcoin")
	case inv.FinalDelta < switchkit.MinFinalDelta || inv.FinalDelta > maxFinalDelta:
		return op.BadField("final_delta", "must be between %d and %d blocks", switchkit.MinFinalDelta, maxFinalDelta)
	case inv.Expires.Year() < 1 || inv.Expires.Year() > 9998:
		return op.BadField("expiry", "is out of range")
	}
	indexed := add.Indexed()
	if indexed && reg.env.Get(invoiceKeyKey(inv.Key)) != nil {
		return reg.getInvoice(&op.GetInvoice{Key: inv.Key})
	}
	if indexed && !reg.shard.Slots.OwnsKey(inv.Hash[:]) {
		return &op.InvoiceElsewhere{Map: reg.shard.Slots.Map}
	}
	if old := reg.invoice(inv.Hash); old != nil {
		repeat := old.Secret == inv.Secret || inv.Key != "" && old.Key == inv.Key
		if old.Keysend || !repeat || old.Amount != inv.Amount || old.Description != inv.Description {
			return &op.Error{Code: op.Conflict, Field: "payment_hash", Message: "another invoice has this hash"}
		}
		return old.view()
	}
	if err := cmp.Or(reg.prunedInvoice(inv.Hash), obstacle); err != nil {
		return err
	}
	if indexed {
		reg.env.Create(invoiceKeyKey(inv.Key), inv.Hash[:])
	}
	reg.setStatus(inv, op.InvoiceOpen)
	return inv.view()
}

func (reg *Registry) getInvoice(get *op.GetInvoice) any {
	hash := get.Hash
	if get.Key != "" {
		stored := reg.env.Get(invoiceKeyKey(get.Key))
		if stored == nil {
			return reg.restore.Missing("idempotency_key", "no invoice has this key")
		}
		hash = ln.Hash(stored)
		if !reg.shard.Slots.OwnsKey(hash[:]) {
			return &op.InvoiceElsewhere{Hash: hash, Map: reg.shard.Slots.Map}
		}
	}
	return reg.withInvoice(hash, func(*invoice) *op.Error { return nil })
}

func (reg *Registry) invoiceText(hash ln.Hash) string {
	if inv := switchkit.Load[invoice](reg.env, switchkit.HashKey(keyspace.Invoices, hash)); inv != nil {
		return inv.Text
	}
	return ""
}

// invoice returns nil if there is none. It never returns an open invoice whose time is up.
func (reg *Registry) invoice(hash ln.Hash) *invoice {
	inv := switchkit.Load[invoice](reg.env, switchkit.HashKey(keyspace.Invoices, hash))
	reg.doubtInvoice(inv)
	if inv != nil && inv.Status == op.InvoiceOpen && !inv.promised() && reg.hasPassed(inv.lastsUntil()) && !reg.restore.Holds(inv.Created) {
		reg.withdraw(inv, op.InvoiceExpired)
	}
	if inv != nil && reg.dropCancelled(inv) {
		return nil
	}
	return inv
}

// withInvoice answers a request about one invoice.
func (reg *Registry) withInvoice(hash ln.Hash, act func(*invoice) *op.Error) any {
	inv := reg.invoice(hash)
	if inv == nil {
		return cmp.Or(reg.prunedInvoice(hash), reg.restore.Missing("payment_hash", "no invoice has this hash"))
	}
	if err := act(inv); err != nil {
		return err
	}
	return inv.view()
}

func (reg *Registry) cancel(inv *invoice) *op.Error {
	if inv.promised() {
		return errPromised
	}
	if reg.awaits(inv) {
		return reg.deferCancel(inv)
	}
	switch inv.Status {
	case op.InvoicePaid, op.InvoiceArriving, op.InvoiceReversed, op.InvoiceUnknown:
		return op.Errorf(op.Conflict, "the invoice is already %s", inv.Status)
	case op.InvoiceOpen, op.InvoiceHeld:
		if reg.undecided(inv) {
			return restore.ErrUnconfirmed
		}
		reg.withdraw(inv, op.InvoiceCancelled)
	}
	return nil
}

// Reverse must be called once for each such part, in the Step that stores the fact.
func (reg *Registry) Reverse(part *htlc.Reversal) {
	if to := reg.shard.ShardOf(part.Hash[:]); to != reg.env.Self() {
		reg.shard.Box.Send(to, (*reversal)(part))
		return
	}
	inv := reg.invoice(part.Hash)
	if inv == nil {
		return // It has been pruned. The export has the loss all the same.
	}
	if inv.Owed > 0 && inv.Received > 0 && part.Amount < 0 { // It is arriving, or was until a restore.
		reg.creditPush(inv, -part.Amount)
		return
	}
	before := inv.Reversed
	switch inv.Reversed += part.Amount; {
	case inv.Reversed > 0:
		reg.setStatus(inv, op.InvoiceReversed)
	case before > 0 || part.Amount == 0 && inv.Status == op.InvoiceUnknown && inv.Received > 0:
		reg.setStatus(inv, op.InvoicePaid)
	case inv.Status == op.InvoicePaid: // A catch-up can show a repayment before its loss. A peer may name any other invoice too.
		reg.env.Put(switchkit.HashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
}

// withdraw ends an invoice unpaid, and gives back whatever has arrived for it.
func (reg *Registry) withdraw(inv *invoice, status op.InvoiceStatus) {
	if s := reg.sets[inv.Hash]; s != nil {
		reg.giveBack(s, (*part).rejection)
	}
	inv.Received, inv.Inherited = 0, reg.restore.Inherits(inv.Created)
	reg.setStatus(inv, status)
}

// setStatus stores an invoice, and keeps it in the index of expiries for as long as it is open, or cancelled and unlisted.
func (reg *Registry) setStatus(inv *invoice, status op.InvoiceStatus) {
	traceless := inv.leavesNoTrace(status)
	if inv.unlisted() && !traceless {
		reg.keepTag(inv)
	}
	reg.storeStatus(inv, status)
	switch {
	case !traceless:
		reg.shard.Announce(inv.view())
	case status == op.InvoiceCancelled:
		reg.keepCancelled(inv)
	case status != op.InvoiceOpen:
		reg.env.Delete(switchkit.HashKey(keyspace.Invoices, inv.Hash))
	}
}

func (reg *Registry) storeStatus(inv *invoice, status op.InvoiceStatus) {
	if at := switchkit.ExpiryTime(inv.lastsUntil()); !inv.Expires.IsZero() {
		if status == op.InvoiceOpen {
			reg.env.Put(expiryKey(at, inv.Hash), []byte{0})
			reg.nextExpiry = group.Sooner(reg.nextExpiry, at)
		} else if inv.Status == op.InvoiceOpen {
			reg.env.Delete(expiryKey(at, inv.Hash))
		} else if inv.Status == op.InvoiceCancelled && inv.Requested { // A restore has made it unknown, and so listed it.
			reg.env.Delete(expiryKey(inv.forgottenAt(), inv.Hash))
		}
	}
	inv.Status = status
	reg.env.Put(switchkit.HashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
}

// Expire ends a batch of the invoices whose time is up.
func (reg *Registry) Expire() {
	if reg.passedOver && !reg.restore.Unconfirmed() {
		reg.passedOver, reg.nextExpiry = false, time.Time{}
		_, reg.nextExpiry = reg.scanExpiries(0)
	}
	if !reg.hasPassed(reg.nextExpiry) {
		return
	}
	due, next := reg.scanExpiries(ExpiriesPerStep)
	if reg.restore.Unconfirmed() { // The entries of those that it holds stay.
		if reg.passedOver = true; next.Equal(reg.nextExpiry) {
			next = next.Add(time.Millisecond)
		}
	}
	reg.nextExpiry = next
	for _, hash := range due {
		reg.invoice(hash)
	}
}

// hasPassed reports whether an expiry, which is zero for never, has surely come.
func (reg *Registry) hasPassed(expiry time.Time) bool {
	return !expiry.IsZero() && !expiry.After(reg.env.Now()) && !reg.dateUnknown()
}

func (reg *Registry) dateUnknown() bool { return reg.cfg.DateUnknown != nil && reg.cfg.DateUnknown() }

// expiryWake looks again every second at an expiry that waits for the date to be known.
func (reg *Registry) expiryWake() time.Time {
	if !reg.nextExpiry.IsZero() && !reg.nextExpiry.After(reg.env.Now()) && reg.dateUnknown() {
		return reg.env.Now().Add(time.Second)
	}
	return reg.nextExpiry
}

// scanExpiries returns up to limit invoices whose time is up, and the expiry of the one after them.
func (reg *Registry) scanExpiries(limit int) (due []ln.Hash, next time.Time) {
	var from []byte
	if !reg.nextExpiry.IsZero() {
		// Starting here spares the store a walk over the entries that were deleted before it.
		from = expiryKey(reg.nextExpiry, ln.Hash{})
	}
	reg.env.Scan([]byte(keyspace.InvoiceExpiries), from, func(key, _ []byte) bool {
		at, hash := parseExpiryKey(key)
		if len(due) == limit || at.After(reg.env.Now()) {
			next = at
			return false
		}
		due = append(due, hash)
		return true
	})
	return due, next
}
