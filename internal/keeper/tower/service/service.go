// Package service runs a tower on a directory and a Bitcoin node.
package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
)

const (
	// cacheSize holds the index of a million channels.
	cacheSize = 256 << 20
	// repeatEvery is how often unmined transactions are offered between blocks, for a Bitcoin node that has restarted.
	repeatEvery = time.Minute
	// sentAtOnce is how many transactions await their verdicts together, and verdictsWithin is for how long.
	sentAtOnce     = 1024
	verdictsWithin = 30 * time.Second
)

// Config is what a Service runs on.
type Config struct {
	FS     vfs.FS
	Dir    string
	Chain  chain.Source
	Tokens token.Issuer
	// Raise is given each of the tower's events once that is durable. It must not block.
	Raise func(event any)
	Log   *slog.Logger
}

// Service is a link.Service.
type Service struct {
	cfg  Config
	disk *store.Standalone

	// mu guards the rest.
	mu     sync.Mutex
	tower  *tower.Tower
	rows   rows
	events []any
}

// Open makes the directory if need be. A new tower reads the blocks after the present tip.
func Open(cfg Config) (*Service, error) {
	disk, err := store.OpenStandalone(cfg.FS, cfg.Dir, &pebble.Options{CacheSize: cacheSize}, store.Restored)
	if errors.Is(err, store.ErrLostWrites) {
		return nil, fmt.Errorf("%w; put its files back, or run `splicekeeper tower accept-loss` to go on with what is left", err)
	} else if err != nil {
		return nil, err
	}
	if disk.Loss == store.Restored {
		cfg.Log.Warn("the store has been restored from an older copy, so a wallet may not be guarded until it has next run")
		if err := disk.AcceptLoss(); err != nil {
			return nil, errors.Join(err, disk.Close())
		}
	} else if disk.Copied {
		cfg.Log.Warn("the store is a copy; if that is from a backup, a wallet may not be guarded until it has next been started")
	}
	s := &Service{cfg: cfg, disk: disk}
	raise := func(event any) { s.events = append(s.events, event) }
	s.step(func() {
		s.tower = tower.Open(tower.Config{Rows: &s.rows, Tokens: cfg.Tokens, Now: time.Now, Raise: raise}, cfg.Chain.Tip())
	})
	return s, nil
}

// AcceptLoss lets a tower whose store has lost writes start again with the rest. It reports whether any were lost.
func AcceptLoss(files vfs.FS, dir string) (lost bool, _ error) {
	disk, err := store.OpenStandalone(files, dir, new(pebble.Options), store.Holed)
	if err != nil {
		return false, fmt.Errorf("%w; if the tower is stopped and you have no backup, move that folder away and repeat this, to begin with no channels", err)
	}
	return disk.Loss != store.Whole, errors.Join(disk.AcceptLoss(), disk.Close())
}

// step runs work on the Tower, and returns when its writes are durable. Steps take turns, but share their flushes.
func (s *Service) step(work func()) { s.confirm(s.apply(work)) }

// apply is a step that does not wait for the disk. It returns the events that are to be raised.
func (s *Service) apply(work func()) (events []any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows.batch = s.disk.DB.NewIndexedBatch()
	work()
	s.rows.commit(s.disk)
	events, s.events = s.events, nil
	return events
}

func (s *Service) confirm(events []any) {
	must(s.disk.Sync()) // It may have read another's writes.
	for _, event := range events {
		s.cfg.Raise(event)
	}
}

// Call implements link.Service.
func (s *Service) Call(_ context.Context, caller curve.Point, request any) (answer any, err error) {
	update, ok := request.(*tower.Update)
	if !ok {
		return nil, link.Invalid.Errorf("that message is no call")
	}
	// A refusal promises nothing, and a stranger that waited for the disk would hold up the others.
	if events := s.apply(func() { answer, err = s.tower.Update(caller, update) }); err == nil || len(events) > 0 {
		s.confirm(events)
	}
	return answer, err
}

// Enrolled implements link.Service.
func (s *Service) Enrolled(_ context.Context, caller curve.Point) (enrolled bool, _ error) {
	s.apply(func() { enrolled = s.tower.Enrolled(caller) })
	return enrolled, nil
}

// At is the last block that has been read.
func (s *Service) At() chain.Cursor {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tower.At()
}

// Follow reads blocks and publishes what they call for, until ctx ends.
func (s *Service) Follow(ctx context.Context) {
	blocks := make(chan *chain.Block, 1)
	next := func() { s.cfg.Chain.Next(s.At(), func(b *chain.Block) { blocks <- b }) }
	next()
	for repeats := time.Tick(repeatEvery); ; {
		s.publish(ctx)
		select {
		case <-ctx.Done():
			return
		case <-repeats:
		case b := <-blocks:
			s.step(func() { s.tower.Connect(b) })
			next()
		}
	}
}

// publish waits until the tower has caught up, since a later block may have spent the outputs.
func (s *Service) publish(ctx context.Context) {
	if s.At().Height < s.cfg.Chain.Tip().Height {
		return
	}
	var txs []*wire.MsgTx
	s.step(func() { txs = s.tower.Act(s.cfg.Chain.FeeRate()) })
	var refusals []error
	for batch := range slices.Chunk(txs, sentAtOnce) {
		refusals = append(refusals, s.broadcast(ctx, batch)...)
	}
	if len(refusals) > 0 {
		s.cfg.Log.Warn("the Bitcoin node refuses transactions", "count", len(refusals), "first", refusals[0])
	}
}

// broadcast waits for the verdicts, so that a long list cannot overflow the chain client's outbox and lose its tail.
func (s *Service) broadcast(ctx context.Context, txs []*wire.MsgTx) (refusals []error) {
	verdicts := make(chan error, len(txs))
	for _, tx := range txs {
		s.cfg.Chain.Broadcast(tx, func(err error) {
			if err != nil {
				err = fmt.Errorf("the spend of %v: %w", tx.TxIn[0].PreviousOutPoint, err)
			}
			verdicts <- err
		})
	}
	ctx, cancel := context.WithTimeout(ctx, verdictsWithin)
	defer cancel()
	for range txs {
		select {
		case <-ctx.Done():
			return refusals
		case err := <-verdicts:
			if err != nil {
				refusals = append(refusals, err)
			}
		}
	}
	return refusals
}

// Close follows the end of Follow and of every call.
func (s *Service) Close() error { return s.disk.Close() }
