// Package archive keeps, on one machine, the forwards of the shards that it holds.
//
// It appends their batches to segment files, and indexes each segment by hash and by channel. No payment waits for it:
// if its disk is slow or fails, it drops batches, and later copies them from another machine.
package archive

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/sys/bell"
)

const (
	// maxQueued bounds the batches that wait for the disk.
	maxQueued = 32 << 20
	// Batches gather for gatherFor before they are written. An idle archive looks for expired segments every tidyEvery.
	gatherFor = 250 * time.Millisecond
	tidyEvery = time.Minute
	// syncPatience bounds a Sync.
	syncPatience = 2 * time.Second
	// retryAfter is the pause after a failure of the disk.
	retryAfter = 10 * time.Second
)

var errClosed = errors.New("the archive of forwards is closed")

// Config has no optional fields.
type Config struct {
	FS  vfs.FS
	Dir string
	// The oldest segments are deleted once they are older than KeepFor, or once all take MaxBytes. While DiskLow, the archive keeps its size.
	KeepFor  time.Duration
	MaxBytes int64
	DiskLow  func() bool
	// DateUnknown says that Now may be far off, so that nothing may expire.
	Now         func() time.Time
	DateUnknown func() bool
	// TipDate is that of the chain's newest block, or the zero time. Nothing expires by the clock alone.
	TipDate func() time.Time
	Log     *slog.Logger
}

// Archive is safe for concurrent use.
type Archive struct {
	mu     sync.Mutex
	queued []byte
	news   bell.Bell

	// jobs takes what needs the writer, and searching has a token while a search runs.
	jobs          chan job
	searching     chan struct{}
	stop, stopped chan struct{}
	cfg           Config

	// The rest belongs to run. writer is nil after a failure, until retryAt.
	writer  *writer
	failure error
	retryAt time.Time
	spare   []byte
}

type job struct {
	do   func(*writer) error
	done chan error
}

// New returns an Archive that only queues until Start, so that it can be fed while the write-ahead log is replayed.
func New() *Archive {
	return &Archive{
		news: bell.New(), jobs: make(chan job), searching: make(chan struct{}, 1),
		stop: make(chan struct{}), stopped: make(chan struct{}),
	}
}

// Start returns at once, and reads the directory in the background.
func (a *Archive) Start(cfg Config) {
	a.cfg = cfg
	go a.run()
}

// Close follows Start. It writes what is queued.
func (a *Archive) Close() {
	close(a.stop)
	<-a.stopped
}

// KeepFor is as in the Config.
func (a *Archive) KeepFor() time.Duration { return a.cfg.KeepFor }

// Append copies an encoded forwards.Batch that has been committed. It never waits for the disk. A repeat does no harm.
func (a *Archive) Append(shard group.Index, batch []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queued) == 0 {
		a.news.Ring()
	}
	if len(a.queued)+batchHeader+len(batch) <= maxQueued {
		a.queued = appendBatch(a.queued, shard, batch)
	}
}

// Sync makes all that has been appended durable, unless the disk is slow or fails.
func (a *Archive) Sync() {
	ctx, cancel := context.WithTimeout(context.Background(), syncPatience)
	defer cancel()
	go func() {
		defer cancel()
		_ = a.withWriter(context.WithoutCancel(ctx), (*writer).sync) // A failure is logged, and a late flush is better than none.
	}()
	<-ctx.Done()
}

func (a *Archive) run() {
	defer close(a.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-a.news:
			timer.Reset(gatherFor)
		case <-timer.C:
			a.flush()
			timer.Reset(tidyEvery)
		case j := <-a.jobs:
			a.flush()
			err := a.failure
			if a.writer != nil {
				err = j.do(a.writer)
				a.check(err)
			}
			j.done <- err
		case <-a.stop:
			a.flush()
			if a.writer != nil {
				a.check(a.writer.close())
			}
			return
		}
	}
}

// withWriter has do called once all that was appended is written. After an error it may still be running.
func (a *Archive) withWriter(ctx context.Context, do func(*writer) error) error {
	j := job{do, make(chan error, 1)}
	for jobs := a.jobs; ; jobs = nil {
		select {
		case jobs <- j:
		case err := <-j.done:
			return err
		case <-a.stopped:
			return errClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (a *Archive) flush() {
	if a.writer == nil && !a.cfg.Now().Before(a.retryAt) {
		w, err := openWriter(&a.cfg)
		a.writer = w
		a.check(err)
	}
	if a.writer == nil {
		return
	}
	a.mu.Lock()
	a.queued, a.spare = a.spare[:0], a.queued
	a.mu.Unlock()
	a.check(a.writer.write(a.spare))
	if cap(a.spare) > maxQueued/16 { // as after a replay
		a.spare = nil
	}
}

func (a *Archive) check(err error) {
	if err == nil {
		return
	}
	if a.writer != nil {
		err = errors.Join(err, a.writer.close())
	}
	a.writer, a.failure, a.retryAt = nil, err, a.cfg.Now().Add(retryAfter)
	a.cfg.Log.Warn("cannot write this machine's history of forwards", "directory", a.cfg.Dir, "err", err)
}
