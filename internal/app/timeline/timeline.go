// Package timeline derives a wallet's one history from the rows that its groups keep for other ends. It does no I/O.
//
// Payments and receipts are read a page at a time. The rows on chain are few and explain each other, so each page is given them all.
package timeline

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
)

// Kind says what an Entry records.
type Kind string

// The kinds.
const (
	Payment    Kind = "payment"
	Receipt    Kind = "receipt"
	Deposit    Kind = "deposit"
	Withdrawal Kind = "withdrawal"
	SpliceOut  Kind = "splice_out"
	SpliceIn   Kind = "splice_in"
	Purchase   Kind = "purchase"
	Open       Kind = "open"
	Close      Kind = "close"
	ChainFee   Kind = "chain_fee"
)

// Status is where an Entry is in its life.
type Status string

// The statuses.
const (
	Pending   Status = "pending"
	Succeeded Status = "succeeded"
	Failed    Status = "failed"
	Unknown   Status = "unknown"
	Reversed  Status = "reversed"
)

func succeededIf(done bool) Status {
	if done {
		return Succeeded
	}
	return Pending
}

// Entry is one item of the history. The API's HistoryEntry describes its fields.
type Entry struct {
	ID     string
	Kind   Kind
	Status Status
	// At is zero until the chain has dated it.
	At                  time.Time
	Amount, Fee, Change ln.Msat
	op.Note
	Peer     ln.NodeID
	Script   []byte
	Hash     ln.Hash
	Preimage *ln.Preimage
	TxID     chainhash.Hash
	Channel  ln.ShortID
	Key      string
	Reason   string

	// place orders it among the rows of op.Timeline.
	place []byte
}

// identify names an entry by what cannot change in its life.
func identify(kind Kind, parts ...any) Entry {
	sum := sha256.Sum256(fmt.Appendln([]byte(kind), parts...))
	return Entry{Kind: kind, ID: hex.EncodeToString(sum[:16])}
}

// Page returns up to size entries after a key, and the key for the next page, which is nil after the last.
func Page(t *op.Timeline, rows *OnChain, after []byte, size int) (entries []Entry, next []byte) {
	for _, e := range rows.entries(t.Changing) {
		if e.place = placeOf(&e); bytes.Compare(e.place, after) > 0 {
			entries = append(entries, e)
		}
	}
	entries = append(entries, offChain(t)...)
	for _, list := range []*op.Rows{&t.Payments, &t.Receipts} {
		if list.More && (next == nil || bytes.Compare(list.Last(), next) < 0) {
			next = list.Last()
		}
	}
	// Past the end of one list's page, the others would leave gaps.
	entries = slices.DeleteFunc(entries, func(e Entry) bool { return next != nil && bytes.Compare(e.place, next) > 0 })
	slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a.place, b.place) })
	if len(entries) > size {
		entries, next = entries[:size], entries[size-1].place
	}
	for i, e := range entries {
		if e.Status == Failed {
			entries[i].Fee, entries[i].Change = 0, 0
		}
	}
	return entries, next
}

// placeOf puts the entries that have no time first.
func placeOf(e *Entry) []byte {
	if e.At.IsZero() {
		return append(make([]byte, 8), e.ID...)
	}
	return append(feed.NewestFirst(e.At), e.ID...)
}
