// Package timeline derives a wallet's one history from its books.
//
// It adds up no money of its own. An entry's change is the sum of the ledger's rows that belong to it, and each row belongs to
// one entry, so the history comes to what the export does. Requests and channels only name the entries, and estimate the pending ones.
// Payments and receipts are read a page at a time. The other rows are few and explain each other, so each page reads them all.
package timeline

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/network/lnurl"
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
	// Action is for the caller to add.
	Action *lnurl.Action

	// place orders it among the rows of op.Timeline.
	place []byte
	// rows adds up those of the ledger that belong to it, if booked.
	rows   ledger.Sums
	booked bool
	// funded says that it is an opening which we have paid for.
	funded bool
	// estimated says that it is a close whose last row has yet to come.
	estimated bool
}

// book gives the entry a row of the ledger.
func (e *Entry) book(row ledger.Sums) {
	e.rows.Add(row)
	e.booked = true
}

// total replaces the estimates by the sums of the rows. Only an entry that is pending may have moved money that is in none.
func (e *Entry) total() {
	if e.booked || e.Status != Pending {
		e.Fee, e.Change = e.rows.Fee, e.rows.Change()
	}
}

// identify names an entry by what cannot change in its life.
func identify(kind Kind, parts ...any) Entry {
	sum := sha256.Sum256(fmt.Appendln([]byte(kind), parts...))
	return Entry{Kind: kind, ID: hex.EncodeToString(sum[:16])}
}

// Read returns up to size entries after a key, and the key for the next page, which is nil after the last.
// incoming lists what the mempool pays the wallet.
func Read(source books.Source, incoming func(*op.Wallet) []chain.Incoming, after []byte, size int) (entries []Entry, next []byte, _ error) {
	answer, err := source.Ask(group.Control, &op.GetWallet{WithAddresses: true})
	if err != nil {
		return nil, nil, err
	}
	wallet := answer.(*op.Wallet)
	unmined := incoming(wallet)
	rows, err := books.ReadWallet(source, wallet.Height)
	// The invoices come last, so that one which a splice has just delivered is no longer arriving.
	for answer = (&op.Timeline{Indexing: true}); err == nil && answer.(*op.Timeline).Indexing; {
		answer, err = source.Ask(group.Shard(0), &op.ReadTimeline{After: after, Limit: size})
	}
	if err != nil {
		return nil, nil, err
	}
	t := answer.(*op.Timeline)
	entries, next = page(t, match(rows, unmined, t), after, size)
	return entries, next, nil
}

func page(t *op.Timeline, m *matcher, after []byte, size int) (entries []Entry, next []byte) {
	for _, e := range m.entries() {
		if e.place = placeOf(&e); bytes.Compare(e.place, after) > 0 {
			entries = append(entries, e)
		}
	}
	entries = append(entries, offChain(t, m.unplaced)...)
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
	return entries, next
}

// placeOf puts the entries that have no time first.
func placeOf(e *Entry) []byte {
	if e.At.IsZero() {
		return append(make([]byte, 8), e.ID...)
	}
	return append(feed.NewestFirst(e.At), e.ID...)
}
