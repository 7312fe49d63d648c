// Package restore says which of a shard's payments and invoices a lost state may have changed.
//
// A state that we have lost may have paid whatever this disk left payable, and nothing keeps a finished HTLC. So once
// the disk has proved old, such payments and invoices are unknown, which also keeps them from being paid twice.
package restore

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/halt"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

var (
	// ErrForgotten answers for a record that is missing after a restore.
	ErrForgotten = op.Errorf(op.OutcomeUnknown, "the node has no record of this, but was restored from a stale backup or its seed, and may have lost one")

	errOverridden = op.Errorf(op.OutcomeUnknown, "the node has no record of this, but has had an override, and may have lost one")
	errReviewing  = op.Errorf(op.Unavailable, "the node is going through the payments and invoices of a stale backup")
)

// Reviewer dates a shard's last restore, and goes through the records from before it.
type Reviewer struct {
	env      group.Env
	shard    *switchkit.Shard
	tables   Tables
	outset   outset
	files    *lastCopy
	override *halt.Override
	// copied and resumed are as their methods say.
	copied, resumed bool
	// newest is zero unless this run began unconfirmed. No row that it began with is later, whatever the lost device's clock said.
	newest time.Time
	// review is nil unless a disk has proved old.
	review *review
	// recovered is when the operator ended a halt, if that was since the outset.
	recovered time.Time
}

// Tables are given each row that a review covers.
type Tables struct {
	Payment func(*op.Payment)
	Invoice func(*op.Invoice)
	// NewestOpen dates the newest open invoice, which no listing may have. It reads them all.
	NewestOpen func() time.Time
}

// New must be followed by Start.
func New(shard *switchkit.Shard) *Reviewer {
	return &Reviewer{env: shard.Env, shard: shard, files: &lastCopy{}, override: &halt.Override{}}
}

// Outdated is the letter that has every shard begin a review.
type Outdated struct{}

func (*Outdated) ToEveryOwner() {}

// Tick takes one batch of any review.
func (rv *Reviewer) Tick() {
	rv.redateRestore()
	rv.reviewSome()
}

// outset is what a Reviewer began with.
type outset struct {
	At time.Time `cbor:"1,keyasint"`
	// FirstExpiry is the lastCopy's. An invoice that expired before it was no longer open on that copy.
	FirstExpiry time.Time `cbor:"2,keyasint"`
}

// lastCopy is stored under keyspace.LastCopy by the first start on a set of files.
type lastCopy struct {
	Imprint     uint64    `cbor:"1,keyasint"`
	FirstExpiry time.Time `cbor:"2,keyasint"`
	// Awaited has the channels that have yet to confirm a wallet's state.
	Awaited []ln.ShortID `cbor:"3,keyasint,omitempty"`
}

// Start takes the first expiry of an open invoice, and an imprint that changes when the node's one disk has been copied.
func (rv *Reviewer) Start(tables Tables, imprint uint64, nextExpiry time.Time) {
	rv.tables = tables
	halt.Overruled(rv.env)
	rv.override = halt.LastOverride(rv.env)
	rv.files = cmp.Or(switchkit.Load[lastCopy](rv.env, []byte(keyspace.LastCopy)), rv.files)
	if rv.copied = rv.files.Imprint != imprint; rv.copied {
		rv.files.Imprint, rv.files.FirstExpiry = imprint, group.Sooner(nextExpiry, switchkit.ExpiryTime(rv.env.Now()))
		rv.saveCopy()
	}
	rv.outset, rv.review = outset{rv.env.Now(), rv.files.FirstExpiry}, switchkit.Load[review](rv.env, []byte(keyspace.Review))
	rv.noteResumed()
}

// ProcessBegan takes the zero time, or the start of a lone hub's process. A move restarts the shard, but no disk can have gone back since then.
func (rv *Reviewer) ProcessBegan(at time.Time) { rv.outset.At = group.Sooner(rv.outset.At, at) }

// afterAllRecords is the time now, unless the clock has gone back behind the newest payment or invoice, as it may on another host.
func (rv *Reviewer) afterAllRecords() time.Time {
	times := []time.Time{rv.env.Now()}
	if f := rv.shard.Feed; f != nil {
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
func (rv *Reviewer) RolledBack(count uint32) {
	rv.replaceReview(true, count)
}

// RestoredFromSeed says, before the first call, that this start is the first after such a restore.
func (rv *Reviewer) RestoredFromSeed(inApp bool) {
	if rv.review == nil {
		rv.review = &review{outset: rv.outset, FromSeed: true}
		rv.env.Put([]byte(keyspace.Review), codec.Marshal(rv.review))
		rv.awaitRetries(!inApp) // An app is as new as its directory, while a server's clients run elsewhere.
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
	// AwaitsRetries says that callers may still retry keys of the lost state.
	AwaitsRetries bool `cbor:"13,keyasint,omitzero"`
}

// restoredBy is a date that nothing of a lost state comes after.
func (r *review) restoredBy() time.Time { return group.Sooner(r.Ceiling, r.At) }

// NoteTip takes the chain's newest block.
func (rv *Reviewer) NoteTip(height int32, stamp time.Time) {
	r := rv.review
	if r == nil {
		return
	}
	if r.Mined.IsZero() && height > r.FirstTip {
		switch now := rv.env.Now(); {
		case r.FirstTip == 0:
			r.FirstTip = height
		case now.Sub(stamp).Abs() <= clockJitter: // The clock is the more exact.
			r.Mined = now.Round(0)
		default:
			r.Mined = stamp
		}
		rv.env.Put([]byte(keyspace.Review), codec.Marshal(r))
	}
}

// clockJitter is how far two clocks can differ with neither of them wrong.
const clockJitter = 2 * time.Minute

// setBackBehind reports whether the clock has gone back behind an earlier reading. Only the date shows that, and not the monotonic clock.
func (rv *Reviewer) setBackBehind(read time.Time) bool {
	return read.Round(0).Sub(rv.env.Now()) > clockJitter
}

// redateRestore corrects a date that came from a fast clock. The clock that has been set back and the next block each
// give a date after the restore. It takes the later, since either may be too early, which would let an invoice be paid twice.
func (rv *Reviewer) redateRestore() {
	r := rv.review
	if r == nil {
		return
	}
	changed := rv.setBackBehind(group.Sooner(r.SetBack, r.At))
	if changed {
		r.SetBack = rv.env.Now().Round(0)
	}
	if !r.SetBack.IsZero() && !r.Mined.IsZero() && (changed || r.Ceiling.IsZero()) {
		r.Ceiling, changed = slices.MaxFunc([]time.Time{r.SetBack, r.Mined}, time.Time.Compare), true
	}
	if changed {
		rv.env.Put([]byte(keyspace.Review), codec.Marshal(r))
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
func (rv *Reviewer) Outdated() { rv.beginReview() }

// HaltedByProof is Outdated for the proof that has halted the shard.
func (rv *Reviewer) HaltedByProof() {
	rv.beginReview()
	if r := rv.review; r != nil {
		r.Halted, r.Table, r.After = rv.afterAllRecords(), op.PaymentTable, nil
		rv.env.Put([]byte(keyspace.Review), codec.Marshal(r))
	}
}

// Recovered says that the operator has ended a halt.
func (rv *Reviewer) Recovered() {
	rv.recovered = rv.env.Now().Round(0)
	rv.awaitRetries(true)
}

// MayBeOutdated has every shard review its statuses, on evidence that a peer could have forged.
func (rv *Reviewer) MayBeOutdated() { rv.shard.TellAll(&Outdated{}) }

// Proofs changes with each run in which the disk has proved old, and is zero if it never has.
func (rv *Reviewer) Proofs() uint64 {
	switch {
	case rv.review == nil || rv.review.FromSeed:
		return 0
	case rv.review.Rollback != 0:
		return uint64(rv.review.Rollback) << 32 // clear of the count of overrides, to which it is added
	}
	return uint64(rv.review.At.UnixNano())
}

func (rv *Reviewer) beginReview() {
	// One that was begun since the outset has covered all that came before.
	if r := rv.review; r == nil || r.At.Before(rv.outset.At) || r.At.After(rv.env.Now()) {
		rv.replaceReview(rv.Reviewing() && rv.review.Frozen, 0)
	}
}

func (rv *Reviewer) replaceReview(frozen bool, rollback uint32) {
	if rv.shard.Feed == nil {
		return
	}
	next := &review{outset: rv.outset, Table: op.PaymentTable, Frozen: frozen, Newest: rv.newest, Rollback: rollback, AwaitsRetries: rv.AwaitsRetries()}
	if frozen {
		next.Newest = rv.afterAllRecords()
	}
	if rv.Reviewing() && rv.review.FirstExpiry.Before(next.FirstExpiry) {
		next.FirstExpiry = rv.review.FirstExpiry
	}
	rv.review = next
	rv.env.Put([]byte(keyspace.Review), codec.Marshal(next))
}

func (rv *Reviewer) Reviewing() bool { return rv.review != nil && rv.review.Table != 0 }

// WithholdRows refuses a listing that would show a stale disk's statuses, and reports whether it has.
func (rv *Reviewer) WithholdRows(c *group.Call, table op.Table) bool {
	if table != op.PaymentTable && table != op.InvoiceTable {
		return false
	}
	rv.reviewSome() // A batch of each table is all that a small node has.
	rv.reviewSome()
	if rv.Reviewing() {
		c.Reply(errReviewing)
	}
	return rv.Reviewing()
}

// reviewSome takes one batch.
func (rv *Reviewer) reviewSome() {
	if !rv.Reviewing() {
		return
	}
	r := rv.review
	until := slices.MaxFunc([]time.Time{r.until(), r.Halted}, time.Time.Compare)
	page := rv.shard.Feed.Rows(&op.ListRows{Table: r.Table, After: r.After, Limit: feed.PruneBatch, Brief: true, Filter: op.Filter{Until: until.Add(1)}})
	for _, row := range page.Rows {
		if r.Table == op.PaymentTable {
			rv.tables.Payment(codec.Stored[op.Payment](row.Value))
		} else {
			rv.tables.Invoice(codec.Stored[op.Invoice](row.Value))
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
	rv.env.Put([]byte(keyspace.Review), codec.Marshal(r))
}
