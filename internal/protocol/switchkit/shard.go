// Package switchkit is what the parts of a shard that handle HTLCs have in common: the switch, invoices, payments and their recovery.
// It gives them the mail, the chain's height, the peeling of onions, and the one way to answer an incoming HTLC.
//
// A channel lives on the shard of its peer; a payment, an invoice and its parts on the shard of their
// hash. Work for another shard goes by mail, which delivers it exactly once, so nothing here retries,
// times out or filters repeats. Work for this shard is done at once, in the same record.
package switchkit

import (
	"log/slog"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// Channels is what every part needs of the shard's channels.
type Channels interface {
	// Resolve durably settles or fails an incoming HTLC. The Outcome is never Local. It returns the amount that a preimage has
	// brought into the channel's books, and the HTLC if that is settled and its payer is away.
	Resolve(channel ln.ShortID, id uint64, o htlc.Outcome) (collected ln.Msat, untold *htlc.Settled)
	Height() int32
	// ChainUnsynced says why Height cannot be taken for the present, or is empty if it can.
	ChainUnsynced() string
}

// Config describes a shard.
type Config struct {
	Env      group.Env
	Box      *mail.Box
	Slots    *slot.Directory
	Channels Channels
	Ring     *keys.Ring
	Log      *slog.Logger
	// Hub says that the node is one, and Replicated that its shards can go back one by one.
	Hub, Replicated bool
	// Receive takes the letters that the shard writes to itself.
	Receive func(from group.Index, letter any)
	// Unbooked returns what has been paid of a payment in parts that is not booked yet.
	Unbooked func(htlc.PaymentID) ln.Msat
	// ShortOfSpace, Feed and Observer may be nil.
	ShortOfSpace func() bool
	Feed         *feed.Feed
	Observer     op.Observer
}

// Shard is the shard that a part runs on.
type Shard struct {
	Config
	// ID and Key are the node's.
	ID      ln.NodeID
	Key     curve.Scalar
	Clearer Clearer

	hasPruned bool
	// peeled and draft are room that every HTLC uses again. A letter is read or encoded as soon as it is made.
	peeled []Peeling
	draft  Resolution
}

// New reads only whether the shard has ever pruned.
func New(cfg Config) *Shard {
	s := &Shard{Config: cfg, ID: cfg.Ring.NodeID(), Key: cfg.Ring.NodeKey(), hasPruned: cfg.Env.Get([]byte(keyspace.PrunedPayments)) != nil}
	s.Clearer.shard = s
	return s
}

// Height is that of the newest block that the channels know of.
func (s *Shard) Height() int32 { return s.Channels.Height() }

// BlocksLeft is negative once the expiry has passed.
func (s *Shard) BlocksLeft(expiry uint32) int64 { return int64(expiry) - int64(s.Height()) }

func (s *Shard) Announce(event any) {
	s.Feed.Add(event)
	if observer := s.Observer; observer != nil {
		s.Env.Emit(event, func() { observer(event) })
	}
}

// Date is the time for a row of the history. Timers read the clock itself.
func (s *Shard) Date() time.Time { return s.Feed.Date(s.Env.Now()) }
