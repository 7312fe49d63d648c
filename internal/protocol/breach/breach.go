// Package breach has each machine of a hub punish revoked commitments and claim paid HTLCs from its own disk, for any shard that is not reading the chain.
//
// That needs no leader and no agreement. Holding a secret proves the revocation, however old or uncommitted the rows are,
// and a preimage is as good at any time. Both pay their own fees. The package stores nothing and publishes nothing else. It has no rule
// for them either: it gives blocks to the onchain.Monitor that a leader would have. See journal/punishing-without-a-leader.md.
//
// It has no goroutines, clocks or sockets, so the simulator runs it unchanged.
package breach

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/protocol/channel"
)

const (
	// StepEvery is the longest that a Watcher may go without a Step.
	StepEvery = time.Second
	// Grace outlasts an election, and the time between two records of a shard that is catching up.
	Grace = 5 * time.Second
	// MaxLag is how many blocks the stored cursor of a shard that has a leader may be behind the tip.
	MaxLag = blockcursor.StoreEvery + chain.FinalDepth
)

// Replicas is one machine's part of a hub.
type Replicas interface {
	Shards() []group.Index
	HasLeader(shard group.Index) bool
	// Read passes read the shard's rows, and the index of the last log entry in them. It does nothing if the machine has none.
	Read(shard group.Index, read func(rows Rows, last uint64))
}

// Rows go on past a bad block with what older blocks have, since a replica with no leader cannot be repaired.
type Rows interface {
	group.Reader
	// Damage returns the first that they have gone past.
	Damage() error
}

// Config is all that a Watcher can reach.
type Config struct {
	Replicas Replicas
	// Founded is the number of shards that the hub began with.
	Founded int
	Chain   chain.Source
	Ring    *keys.Ring
	Curve   *curve.Batch
	// Ask, if set, calls a shard that only other machines hold. It must not block, and may call answer from any goroutine, or never.
	Ask func(shard group.Index, request *op.FindPreimages, answer func(*op.Preimages))
	// Wake asks for a Step soon. It is called from any goroutine, and must not block.
	Wake  func()
	Meter *Meter
	Log   *slog.Logger
}

// Meter may be read from any goroutine.
type Meter struct {
	// Shards counts those that are being watched, and Unreadable their channels whose rows cannot be decoded. A shard with a bad block adds one.
	Shards, Unreadable atomic.Int64
	// Breaches counts the revoked commitments for which a penalty has been published.
	Breaches atomic.Int64
}

// Watcher guards one machine's shards. It is not safe for concurrent use.
type Watcher struct {
	Config
	shards map[group.Index]*shard
	inbox  inbox
}

// shard is what a Watcher knows of one.
type shard struct {
	// recorded is the height of its stored cursor when that was last read.
	recorded int32
	// suspectSince is zero while it has a leader and keeps up.
	suspectSince time.Time
	watch        *watch // nil unless it has been suspect for the Grace
}

// New reads nothing yet.
func New(cfg Config) *Watcher { return &Watcher{Config: cfg, shards: map[group.Index]*shard{}} }

// Step begins and ends watches, gives them the blocks that have come, and publishes their penalties.
func (w *Watcher) Step(now time.Time) {
	var watched, unreadable int64
	for _, index := range w.Replicas.Shards() {
		s := w.shards[index]
		if s == nil {
			s = &shard{recorded: -MaxLag - 1}
			w.shards[index] = s
		}
		w.stepShard(index, s, now)
		if s.watch != nil && s.watch.guards() {
			watched, unreadable = watched+1, unreadable+int64(s.watch.unwatched())
		}
	}
	w.passOnPreimages()
	w.Meter.Shards.Store(watched)
	w.Meter.Unreadable.Store(unreadable)
}

// CaughtUp reports whether every shard that is suspect has been watched up to the tip, and had its penalties published.
func (w *Watcher) CaughtUp() bool {
	for _, s := range w.shards {
		if !s.suspectSince.IsZero() && (s.watch == nil || !s.watch.caughtUp()) {
			return false
		}
	}
	return true
}

func (w *Watcher) stepShard(index group.Index, s *shard, now time.Time) {
	before := s.recorded
	switch suspect := w.suspect(index, s); {
	case !suspect:
		if s.watch != nil && s.watch.guards() {
			w.Log.Info("a shard reads the chain again", "group", index)
		}
		s.suspectSince, s.watch = time.Time{}, nil
	case s.suspectSince.IsZero() || s.recorded != before: // A shard that is catching up needs no help.
		s.suspectSince = now
	case s.watch != nil || now.Sub(s.suspectSince).Abs() >= Grace:
		if s.watch == nil {
			s.watch = newWatch(&w.Config, index)
		}
		s.recorded = s.watch.step(now)
	}
}

// suspect reports whether a shard may not be reading the chain. Its cursor shows that whatever the cause is, as when each
// new leader fails or waits. A shard that keeps up costs one read of that row in about MaxLag blocks.
func (w *Watcher) suspect(index group.Index, s *shard) bool {
	if !w.Replicas.HasLeader(index) {
		return true
	}
	tip := w.Chain.Tip().Height
	if tip-s.recorded > MaxLag && s.watch == nil { // A watch keeps it current.
		s.recorded = tip // unless this machine has rows to judge by
		w.Replicas.Read(index, func(rows Rows, _ uint64) {
			if place := storedPlace(rows, w.Chain); place != nil {
				s.recorded = place.Height
			}
		})
	}
	return tip-s.recorded > MaxLag
}

// storedPlace returns the shard's cursor, or nil if it has none. For one that cannot be read, it goes back by
// the longest delay that a commitment can have.
func storedPlace(rows Rows, source chain.Source) (place *blockcursor.Place) {
	if contain(func() { place = blockcursor.Stored(rows) }) != nil || place == nil && rows.Damage() != nil {
		return &blockcursor.Place{Cursor: chain.Cursor{Height: max(0, source.Tip().Height-channel.PhoneDelay)}}
	}
	return place
}

// contain turns a panic into an error. The row or block that has stopped a shard must cost no other channel its watch.
func contain(do func()) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
	}()
	do()
	return nil
}
