package restore

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// A wallet that resumes from its vault's open state may lack its last payments, and only its peers can say. Until they have, it
// gives no final answer: nothing expires, is cancelled or reads as failed. If one never will, the rows are reviewed as a stale disk's.

// ErrUnconfirmed refuses what would be such an answer.
var ErrUnconfirmed = op.Errorf(op.Unavailable,
	"the wallet has been restored, and does this only once its hub has confirmed its channels; if the hub is gone for good, say so with `spliced recover`")

var errUnheard = op.Errorf(op.OutcomeUnknown, "the wallet has no record of this, but has been restored, and its hub has yet to confirm that it lacks none")

// Copied reports whether this start is the first on its files.
func (rv *Reviewer) Copied() bool { return rv.copied }

// Await comes before the first event. It takes the channels on which a lost state may have gone on.
func (rv *Reviewer) Await(channels []ln.ShortID) {
	rv.files.Awaited = slices.Compact(slices.Sorted(slices.Values(slices.Concat(rv.files.Awaited, channels))))
	rv.noteResumed()
	rv.saveCopy()
}

func (rv *Reviewer) noteResumed() {
	if rv.resumed = rv.Unconfirmed(); rv.resumed {
		rv.newest = slices.MaxFunc([]time.Time{rv.afterAllRecords(), rv.tables.NewestOpen()}, time.Time.Compare)
	}
}

// Unconfirmed reports whether any of them has yet to get its Verdict.
func (rv *Reviewer) Unconfirmed() bool { return len(rv.files.Awaited) > 0 }

// Awaits reports whether a channel is one of those.
func (rv *Reviewer) Awaits(channel ln.ShortID) bool {
	return slices.Contains(rv.files.Awaited, channel)
}

// Holds reports whether an unpaid invoice of that date must stay as it is, since a lost state may have been paid for it.
func (rv *Reviewer) Holds(created time.Time) bool {
	return rv.Unconfirmed() && rv.Inherits(created)
}

// Resumed reports whether this run began so. A lost state may then have claimed any HTLC that it has inherited.
func (rv *Reviewer) Resumed() bool { return rv.resumed }

// Verdict is what has become of an awaited channel.
type Verdict uint8

// The verdicts.
const (
	// Unheard: its peer has yet to speak, or to finish an HTLC that the lost state may have claimed.
	Unheard Verdict = iota
	// Agreed: it has done both.
	Agreed
	// Ended: it never will.
	Ended
)

// Judge asks about each awaited channel, and reports whether any is no longer awaited.
func (rv *Reviewer) Judge(verdictOf func(ln.ShortID) Verdict) bool {
	before, ended := len(rv.files.Awaited), false
	rv.files.Awaited = slices.DeleteFunc(rv.files.Awaited, func(channel ln.ShortID) bool {
		verdict := verdictOf(channel)
		ended = ended || verdict == Ended
		return verdict != Unheard
	})
	if ended {
		rv.beginReview()
		rv.awaitRetries(true)
	}
	if len(rv.files.Awaited) < before {
		rv.saveCopy()
	}
	return len(rv.files.Awaited) < before
}

func (rv *Reviewer) saveCopy() {
	if rv.Unconfirmed() && !format.Has(format.AwaitedChannels) { // The next start then takes its files for a copy again.
		rv.env.Delete([]byte(keyspace.LastCopy))
		return
	}
	rv.env.Put([]byte(keyspace.LastCopy), codec.Marshal(rv.files))
}
