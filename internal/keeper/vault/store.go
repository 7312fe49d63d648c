package vault

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/token"
)

// Account is what a Store keeps of a caller, beside its entries and marks.
type Account struct {
	// Token is the name of the one with which it enrolled.
	Token string `cbor:"1,keyasint"`
	// Head is stored without RolledBack, Moved and Quota.
	Head Head `cbor:"2,keyasint"`
	// Rollback is the store's when the head was written.
	Rollback Rollback `cbor:"3,keyasint"`
	// PaidUntil paces its writes. Each moves it on, in Unix nanoseconds, and it may be only so far ahead of the clock.
	PaidUntil int64 `cbor:"4,keyasint"`
	// HeldUntil ends a new device's hold, in Unix nanoseconds.
	HeldUntil int64 `cbor:"5,keyasint,omitzero"`
	// Overdrafts counts the claims that have passed the quota, since the last write that was within it.
	Overdrafts uint8 `cbor:"6,keyasint,omitzero"`
	// Marks is one more than the highest number that has a mark. Each up to that counts as MaxMark toward the quota.
	Marks uint32 `cbor:"7,keyasint,omitzero"`
}

// Rollback names a declared rollback. It is random, since a count that is restored could come round to one that a head was written under.
type Rollback int64

// NewRollback returns one that no store has had.
func NewRollback() Rollback { return Rollback(rand.Int64()) }

// moveBits are those of a Rollback that a move changes.
const moveBits = 24

// AfterMove returns the one that follows r in a store that is a copy, and shows no loss.
func (r Rollback) AfterMove() Rollback { return r ^ Rollback(1+rand.Int64N(1<<moveBits-1)) }

// onlyMoves reports whether nothing but AfterMove lies between two.
func onlyMoves(from, to Rollback) bool { return (from^to)>>moveBits == 0 }

// Change replaces an Account, if its head is still Was.
type Change struct {
	Was     Position
	Account Account
	// Entry, if set, is the new head. The entries from DeleteFrom up to the new Head.First go.
	Entry      *Entry
	DeleteFrom uint64
}

// The errors of a Store that are no fault.
var (
	ErrNoAccount = errors.New("no such account")
	ErrMoved     = errors.New("the head has moved")
)

// Store keeps accounts. A method that changes anything is atomic, and returns nil only once the change is durable.
type Store interface {
	// Enrol adds an Account, unless there is one. It returns token.ErrUsedUp if the token's name has had all its uses.
	Enrol(ctx context.Context, id curve.Point, t token.Terms, a Account) error
	// Account also returns the last rollback that was declared.
	Account(ctx context.Context, id curve.Point) (a Account, last Rollback, err error)
	// Commit returns ErrMoved if the head is no longer c.Was.
	Commit(ctx context.Context, id curve.Point, c Change) error
	// Entries returns up to count from a number on, while their Size comes to at most so many bytes. It returns at least one, if that is kept.
	Entries(ctx context.Context, id curve.Point, from uint64, count uint32, bytes int64) ([]Entry, error)
	// Size adds up that of the entries from one number to before another.
	Size(ctx context.Context, id curve.Point, from, before uint64) (int64, error)
	Mark(ctx context.Context, id curve.Point, machine uint32) ([]byte, error)
	PutMark(ctx context.Context, id curve.Point, machine uint32, data []byte) error
	// DeclareRollback has every present head count as open.
	DeclareRollback(ctx context.Context) error
}

// entryOverhead stands for an entry's keys and indexes, so that empty entries fill a quota too.
const entryOverhead = 200

// Size is what an entry counts toward a quota.
func (e *Entry) Size() int64 { return int64(len(e.Header) + len(e.Body) + entryOverhead) }

// Quota bounds one account.
type Quota struct {
	Bytes int64
	// WriteEvery is the time that a write uses up, and Burst how much may be used in advance.
	WriteEvery, Burst time.Duration
}

// DefaultQuota lets a wallet keep 256 MiB and write 200 times a second. A wallet has one write in flight, so it
// reaches that rate only within 5 ms of its vault.
var DefaultQuota = Quota{Bytes: 256 << 20, WriteEvery: 5 * time.Millisecond, Burst: time.Minute}
