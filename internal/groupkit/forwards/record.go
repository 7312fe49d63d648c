// Package forwards describes the history of the payments that a node has forwarded.
//
// A shard's Recorder puts the forwards that end in a Step into one Batch, under one key that the next Batch overwrites. So
// the history is replicated with the Step's record, but never grows the shard's state. Each replica copies committed
// batches into its machine's archive (package archive), and a search merges the archives of all machines.
package forwards

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// Forward is one incoming HTLC that we were asked to pass on, once its outcome is known.
type Forward struct {
	Hash ln.Hash
	// In is the alias of the incoming channel. Out is that of the channel which carried the HTLC, or else the id that the payer named.
	In, Out ln.ShortID
	// Amount is what was to be passed on, and Fee what the payer added for us.
	Amount, Fee ln.Msat
	Trampoline  bool
	// Cause and Detail are empty if it was settled.
	Cause  op.Code
	Detail string
}

// Failed reports whether the payer kept its money.
func (f *Forward) Failed() bool { return f.Cause != "" }

// Walk implements codec.Flat.
func (f *Forward) Walk(w *codec.Walker) {
	failed := f.Failed()
	w.Flags(&failed, &f.Trampoline)
	w.Array(f.Hash[:])
	codec.Number(w, &f.In)
	codec.Number(w, &f.Out)
	codec.Number(w, &f.Amount)
	codec.Number(w, &f.Fee)
	if failed {
		codec.Bytes(w, &f.Cause)
		codec.Bytes(w, &f.Detail)
	}
}

// Stamp is a time in Unix nanoseconds. Those of one shard's batches always rise, even if its clock steps back.
type Stamp int64

// StampOf is zero for the zero time.
func StampOf(t time.Time) Stamp {
	if t.IsZero() {
		return 0
	}
	return Stamp(t.UnixNano())
}

// Time is in UTC.
func (s Stamp) Time() time.Time { return time.Unix(0, int64(s)).UTC() }

// Batch holds all the forwards that one shard has ended in a Span. Each Span begins where the one before it ended, so a
// missing Batch shows as a gap.
type Batch struct {
	Span
	// Ahead is how far Through is ahead of the leader's clock.
	Ahead    Stamp
	Forwards []Forward
}

// At is when the forwards ended.
func (b *Batch) At() Stamp { return b.Through - b.Ahead }

// Walk implements codec.Flat.
func (b *Batch) Walk(w *codec.Walker) {
	length := b.Through - b.After
	codec.Number(w, &b.Through)
	codec.Number(w, &length)
	codec.Number(w, &b.Ahead)
	b.After = b.Through - length
	codec.ReusedList(w, &b.Forwards, (*Forward).Walk)
}
