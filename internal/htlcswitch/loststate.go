package htlcswitch

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/halt"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// A state that we have lost may have paid whatever this disk left payable, and nothing keeps a finished HTLC. So once
// the disk has proved old, such payments and invoices are unknown, which also keeps them from being paid twice.

var (
	errMayBeRepeated = op.Errorf(op.OutcomeUnknown, "this payment had failed, and a state that the node has lost may have repeated it")
	errMayBeFinished = op.Errorf(op.OutcomeUnknown, "this payment was in flight in a stale backup, and may have ended either way since")
	errMayBeSent     = op.Errorf(op.OutcomeUnknown, "a peer says that a state which the node has lost sent this payment")
	errForgotten     = op.Errorf(op.OutcomeUnknown, "the node has no record of this, but was restored from a stale backup or its seed, and may have lost one")
	errOverridden    = op.Errorf(op.OutcomeUnknown, "the node has no record of this, but has had an override, and may have lost one")
	errReviewing     = op.Errorf(op.Unavailable, "the node is going through the payments and invoices of a stale backup")
)

// forgetfulFor is how long after a restore a missing record is not taken to mean that nothing happened.
const forgetfulFor = 30 * 24 * time.Hour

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

// lastOverride is stored under keyspace.LastOverride. An override may have lost nothing, so it changes no status. But a record that is missing proves nothing after one.
type lastOverride struct {
	At time.Time `cbor:"1,keyasint,omitzero"`
}

func (sw *Switch) noteOutset() {
	if halt.Overruled(sw.env) {
		sw.env.Put([]byte(keyspace.LastOverride), codec.Marshal(&lastOverride{sw.env.Now()}))
	}
	last := cmp.Or(load[lastCopy](sw.env, []byte(keyspace.LastCopy)), &lastCopy{})
	if last.Imprint != sw.cfg.Imprint {
		last = &lastCopy{sw.cfg.Imprint, group.Sooner(sw.nextExpiry, expiryTime(sw.env.Now()))}
		sw.env.Put([]byte(keyspace.LastCopy), codec.Marshal(last))
	}
	sw.outset, sw.review = outset{sw.env.Now(), last.FirstExpiry}, load[review](sw.env, []byte(keyspace.Review))
}

// ProcessBegan takes the zero time, or the start of a lone hub's process. A move restarts the Switch, but no disk can have gone back since then.
func (sw *Switch) ProcessBegan(at time.Time) { sw.outset.At = group.Sooner(sw.outset.At, at) }

// afterAllRecords is the time now, unless the clock has gone back behind the newest payment or invoice, as it may on another host.
func (sw *Switch) afterAllRecords() time.Time {
	times := []time.Time{sw.env.Now()}
	if f := sw.cfg.Feed; f != nil {
		for _, row := range f.Rows(&op.ListRows{Table: op.PaymentTable, Limit: 1, Brief: true}).Rows {
			times = append(times, codec.Stored[op.Payment](row.Value).Created)
		}
		for _, row := range f.Rows(&op.ListRows{Table: op.InvoiceTable, Limit: 1, Brief: true}).Rows {
			times = append(times, codec.Stored[op.Invoice](row.Value).Created)
		}
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// RolledBack says, before the first call, that this start has found the disk stale, and how many have in all.
func (sw *Switch) RolledBack(count uint32) {
	if format.Active() < 8 {
		count = 0
	}
	sw.replaceReview(true, count)
}

// RestoredFromSeed says, before the first call, that this start is the first after such a restore.
func (sw *Switch) RestoredFromSeed() {
	if sw.review == nil && format.Active() >= 8 {
		sw.review = &review{outset: sw.outset, FromSeed: true}
		sw.env.Put([]byte(keyspace.Review), codec.Marshal(sw.review))
	}
}

// review goes through the payments and invoices from before an outset. It is stored under keyspace.Review.
type review struct {
	outset `cbor:"1,keyasint"`
	// Table is zero once it is done.
	Table op.Table `cbor:"2,keyasint"`
	After []byte   `cbor:"3,keyasint"`
	// Frozen says that no channel has worked since the outset, so that whatever is in flight is the stale disk's.
	Frozen bool `cbor:"4,keyasint,omitzero"`
	// Newest, if it is after At, is the date of that disk's last record.
	Newest time.Time `cbor:"5,keyasint,omitzero"`
	// Ceiling, if set, replaces an At that came from a fast clock. At stays, since it may be part of every channel's epoch.
	Ceiling time.Time `cbor:"6,keyasint,omitzero"`
	// Rollback, if set, numbers the start that began it, and takes At's place in the epoch. All shards have the same, and so can merge.
	Rollback uint32 `cbor:"7,keyasint,omitzero"`
	// FromSeed says that the disk was empty, and not old. No channel is in doubt then, so it is no part of the epoch.
	FromSeed bool `cbor:"8,keyasint,omitzero"`
	// FirstTip is the height of the first newest block since the outset. Mined is the date of the next, which was found after the restore unless the server lagged.
	FirstTip int32     `cbor:"9,keyasint,omitzero"`
	Mined    time.Time `cbor:"10,keyasint,omitzero"`
	// SetBack is the clock's first reading since it last went behind both At and this.
	SetBack time.Time `cbor:"11,keyasint,omitzero"`
	// Halted, if set, is when a proof halted the shard. Until then it took the lost state's keys for new ones.
	Halted time.Time `cbor:"12,keyasint,omitzero"`
}

// restoredBy is a date that nothing of a lost state comes after.
func (r *review) restoredBy() time.Time { return group.Sooner(r.Ceiling, r.At) }

// NoteTip takes the chain's newest block.
func (sw *Switch) NoteTip(height int32, stamp time.Time) {
	r := sw.review
	if r == nil || format.Active() < 8 {
		return
	}
	if r.Mined.IsZero() && height > r.FirstTip {
		switch now := sw.env.Now(); {
		case r.FirstTip == 0:
			r.FirstTip = height
		case now.Sub(stamp).Abs() <= clockJitter: // The clock is the more exact.
			r.Mined = now.Round(0)
		default:
			r.Mined = stamp
		}
		sw.env.Put([]byte(keyspace.Review), codec.Marshal(r))
	}
}

// clockJitter is how far two clocks can differ with neither of them wrong.
const clockJitter = 2 * time.Minute

// setBackBehind reports whether the clock has gone back behind an earlier reading. Only the date shows that, and not the monotonic clock.
func (sw *Switch) setBackBehind(read time.Time) bool {
	return read.Round(0).Sub(sw.env.Now()) > clockJitter
}

// redateRestore corrects a date that came from a fast clock. The clock that has been set back and the next block each
// give a date after the restore. It takes the later, since either may be too early, which would let an invoice be paid twice.
func (sw *Switch) redateRestore() {
	r := sw.review
	if r == nil || format.Active() < 8 {
		return
	}
	changed := sw.setBackBehind(group.Sooner(r.SetBack, r.At))
	if changed {
		r.SetBack = sw.env.Now().Round(0)
	}
	if !r.SetBack.IsZero() && !r.Mined.IsZero() && (changed || r.Ceiling.IsZero()) {
		r.Ceiling, changed = slices.MaxFunc([]time.Time{r.SetBack, r.Mined}, time.Time.Compare), true
	}
	if changed {
		sw.env.Put([]byte(keyspace.Review), codec.Marshal(r))
	}
}

// until is the last date that the review covers.
func (r *review) until() time.Time {
	if r.Newest.After(r.At) {
		return r.Newest
	}
	return r.At
}

// Outdated says that a peer or the chain has proved the disk old.
func (sw *Switch) Outdated() { sw.beginReview() }

// HaltedByProof is Outdated for the proof that has halted the shard.
func (sw *Switch) HaltedByProof() {
	sw.beginReview()
	if r := sw.review; r != nil && format.Active() >= 8 {
		r.Halted, r.Table, r.After = sw.afterAllRecords(), op.PaymentTable, nil
		sw.env.Put([]byte(keyspace.Review), codec.Marshal(r))
	}
}

// Recovered says that the operator has ended a halt.
func (sw *Switch) Recovered() { sw.recovered = sw.env.Now().Round(0) }

// MayBeOutdated has every shard review its statuses, on evidence that a peer could have forged.
func (sw *Switch) MayBeOutdated() { sw.tellAll(&outdated{}) }

// Proofs changes with each run in which the disk has proved old, and is zero if it never has.
func (sw *Switch) Proofs() uint64 {
	switch {
	case sw.review == nil || sw.review.FromSeed:
		return 0
	case sw.review.Rollback != 0:
		return uint64(sw.review.Rollback) << 32 // clear of the count of overrides, to which it is added
	}
	return uint64(sw.review.At.UnixNano())
}

func (sw *Switch) beginReview() {
	// One that was begun since the outset has covered all that came before.
	if r := sw.review; r == nil || r.At.Before(sw.outset.At) || r.At.After(sw.env.Now()) {
		sw.replaceReview(sw.reviewing() && sw.review.Frozen, 0)
	}
}

func (sw *Switch) replaceReview(frozen bool, rollback uint32) {
	if sw.cfg.Feed == nil {
		return
	}
	next := &review{outset: sw.outset, Table: op.PaymentTable, Frozen: frozen, Rollback: rollback}
	if frozen {
		next.Newest = sw.afterAllRecords()
	}
	if sw.reviewing() && sw.review.FirstExpiry.Before(next.FirstExpiry) {
		next.FirstExpiry = sw.review.FirstExpiry
	}
	sw.review = next
	sw.env.Put([]byte(keyspace.Review), codec.Marshal(next))
}

func (sw *Switch) reviewing() bool { return sw.review != nil && sw.review.Table != 0 }

// withholdRows refuses a listing that would show a stale disk's statuses, and reports whether it has.
func (sw *Switch) withholdRows(c *group.Call, table op.Table) bool {
	if table != op.PaymentTable && table != op.InvoiceTable {
		return false
	}
	sw.reviewSome() // A batch of each table is all that a small node has.
	sw.reviewSome()
	if sw.reviewing() {
		c.Reply(errReviewing)
	}
	return sw.reviewing()
}

// reviewSome takes one batch.
func (sw *Switch) reviewSome() {
	if !sw.reviewing() {
		return
	}
	r := sw.review
	until := slices.MaxFunc([]time.Time{r.until(), r.Halted}, time.Time.Compare)
	page := sw.cfg.Feed.Rows(&op.ListRows{Table: r.Table, After: r.After, Limit: feed.PruneBatch, Brief: true, Filter: op.Filter{Until: until.Add(1)}})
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

// mayBeRepeated reports whether a lost state may have repeated a payment that is about to fail here, under its key or another.
func (sw *Switch) mayBeRepeated(p *payment) bool {
	r := sw.review
	return r != nil && (!p.Created.After(r.restoredBy()) || p.Status == op.PaymentUnknown && !p.Created.After(r.until()))
}

// doubtPayment makes a payment that has been read unknown, if a lost state may have made it. It stores nothing.
func (sw *Switch) doubtPayment(p *payment) (changed bool) {
	switch {
	case p == nil || !sw.reviewing():
		return false
	case p.Created.After(sw.review.until()):
		if p.Status != op.PaymentFailed || !sw.mayReuseLostKey(p, p.Failure.Code) {
			return false
		}
		p.Failure = errMayPredate(p.Failure)
	case p.Status == op.PaymentFailed:
		p.Failure = errMayBeRepeated
	case p.Status == op.PaymentPending && sw.review.Frozen:
		p.Failure, p.Ended, p.Flight, p.Orphaned = errMayBeFinished, sw.review.At, nil, p.Flight
	default:
		return false
	}
	p.Status = op.PaymentUnknown
	return true
}

// payment reads one as the review will leave it, or returns nil.
func (sw *Switch) payment(key []byte) *payment {
	p := load[payment](sw.env, key)
	sw.doubtPayment(p)
	return p
}

func (sw *Switch) reviewPayment(row *op.Payment) {
	if row.Status != op.PaymentFailed && row.Status != op.PaymentPending {
		return
	}
	key := hashKey(keyspace.Payments, row.Hash)
	p := load[payment](sw.env, key)
	if p == nil || p.Key != row.Key {
		if p != nil && p.Status == op.PaymentSucceeded {
			return
		}
		key = earlierPaymentKey(row.Hash, row.Key)
		p = load[payment](sw.env, key)
	}
	changed := sw.doubtPayment(p)
	if changed {
		sw.env.Put(key, codec.Marshal(p))
		sw.announce(p.view())
	}
}

func (sw *Switch) reviewInvoice(row *op.Invoice) {
	if row.Status == op.InvoiceOpen || row.Status == op.InvoiceHeld || row.Status == op.InvoiceArriving || row.Status == op.InvoiceExpired {
		sw.invoice(row.Hash)
	}
}

// doubtInvoice makes an invoice unknown if the review would, since a lost state may have been paid for it.
func (sw *Switch) doubtInvoice(inv *invoice) {
	switch r := sw.review; {
	case inv == nil || !sw.reviewing() || inv.Created.After(r.until()):
	case inv.Status == op.InvoiceOpen, inv.Status == op.InvoiceExpired && inv.Inherited && !expiryTime(inv.Expires).Before(r.FirstExpiry):
		sw.withdraw(inv, op.InvoiceUnknown)
	case inv.Status == op.InvoiceArriving: // The lock may have been lost.
		sw.setStatus(inv, op.InvoiceUnknown)
	case inv.Status == op.InvoiceHeld && r.Frozen:
		sw.doubtHeld(inv)
	}
}

// doubtHeld keeps the payment, since the app may have settled it in the lost state, and can still have it claimed.
func (sw *Switch) doubtHeld(inv *invoice) {
	inv.Received = 0
	sw.setStatus(inv, op.InvoiceUnknown)
}

// settleUnknown claims whatever is left of such a payment. That does not tell what became of the rest.
func (sw *Switch) settleUnknown(inv *invoice, preimage ln.Preimage) *op.Error {
	if s := sw.sets[inv.Hash]; s != nil {
		inv.Preimage = &preimage
		sw.claim(inv, s)
	}
	return op.Errorf(op.OutcomeUnknown, "a state that the node has lost may have settled or cancelled this invoice; any payment that it still holds is claimed on chain")
}

// Forgetful reports whether a restore is so recent that a missing record proves nothing.
func (sw *Switch) Forgetful() bool {
	return sw.review != nil && sw.env.Now().Sub(sw.review.restoredBy()) < forgetfulFor
}

// missing returns the answer for a payment or an invoice of which there is no record.
func (sw *Switch) missing(field, message string) *op.Error {
	if sw.Forgetful() {
		return errForgotten
	}
	if o := load[lastOverride](sw.env, []byte(keyspace.LastOverride)); o != nil && sw.env.Now().Sub(o.At).Abs() < forgetfulFor {
		return errOverridden
	}
	return &op.Error{Code: op.NotFound, Field: field, Message: message}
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
	case sw.holds(h) && inv.Status == op.InvoiceHeld:
		sw.doubtHeld(inv)
	case sw.holds(h) && inv.Status == op.InvoiceOpen:
		sw.withdraw(inv, op.InvoiceUnknown)
	case inv.Status == op.InvoicePaid || inv.Status == op.InvoiceCancelled:
		sw.setStatus(inv, op.InvoiceUnknown)
	}
}

// unlessUnknown keeps that status, since nothing that we do about a payment now says what a lost state did.
func (inv *invoice) unlessUnknown(status op.InvoiceStatus) op.InvoiceStatus {
	if inv.Status == op.InvoiceUnknown {
		return inv.Status
	}
	return status
}
