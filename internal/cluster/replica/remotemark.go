package replica

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/cluster/freshness"
)

// MarkKeeper keeps a copy of one machine's freshness mark on another host. It is called from one goroutine at a time.
type MarkKeeper interface {
	// Fetch returns what was last stored, or nothing. It has checked that this machine stored it.
	Fetch(ctx context.Context) ([]byte, error)
	Store(ctx context.Context, mark []byte) error
	Close()
}

const (
	// keeperPatience bounds one call with its repeats, and so a start's wait.
	keeperPatience = 5 * time.Second
	refetchAfter   = 250 * time.Millisecond
	// lastStoreWithin bounds a stop's wait.
	lastStoreWithin = 2 * time.Second
)

// remoteMark is the machine's state with its MarkKeeper. Nothing but a start and a stop ever waits for that.
type remoteMark struct {
	freshness.Remote
	failing atomic.Bool
}

// RemoteMarkFailing reports whether the machine has a MarkKeeper, and its last call to that failed.
func (h *Host) RemoteMarkFailing() bool { return h.remote.failing.Load() }

// fetchRemoteMark returns nil on a machine that has no MarkKeeper.
func (h *Host) fetchRemoteMark(ctx context.Context) *freshness.Remote {
	if h.cfg.MarkKeeper == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keeperPatience)
	defer cancel()
	data, err := h.cfg.MarkKeeper.Fetch(ctx)
	for err != nil && pause(ctx, refetchAfter) { // A vault that is restarting refuses at once.
		data, err = h.cfg.MarkKeeper.Fetch(ctx)
	}
	h.noteKeeper(err)
	h.remote.Remote = freshness.Remote{Heard: err == nil, Data: data, Advances: func() bool { return h.remoteMarkAdvances(data) }}
	return &h.remote.Remote
}

// remoteMarkAdvances wants two changes, since one may be the last word of a machine that has just stopped.
func (h *Host) remoteMarkAdvances(last []byte) bool {
	for range 2 {
		time.Sleep(2 * markEvery)
		ctx, cancel := context.WithTimeout(context.Background(), keeperPatience)
		data, err := h.cfg.MarkKeeper.Fetch(ctx)
		cancel()
		if err != nil || bytes.Equal(data, last) {
			return false
		}
		last = data
	}
	return true
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (h *Host) storeRemoteMark(ctx context.Context, patience time.Duration) {
	if mark := h.mark.Export(); mark != nil {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		h.noteKeeper(h.cfg.MarkKeeper.Store(ctx, mark))
	}
}

func (h *Host) noteKeeper(err error) {
	if failed := h.remote.failing.Swap(err != nil); err != nil && !failed && !h.stopped() {
		h.cfg.Log.Warn("cannot reach the freshness mark in the vault, so a restore of this whole host may go unnoticed", "error", err)
	}
}

// keepRemoteMark stores the mark each second. It first judges the one that is there, if the start could not.
func (h *Host) keepRemoteMark() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-h.stopping
		cancel()
	}()
	for due := time.Tick(markEvery); ctx.Err() == nil; {
		if h.remote.Heard {
			h.storeRemoteMark(ctx, keeperPatience)
		} else if err := h.mark.JudgeLate(h.fetchRemoteMark(ctx).Data); err != nil {
			h.remote.Heard = false // The proof stays in the vault.
			h.stop(err)
			return
		}
		select {
		case <-due:
		case <-ctx.Done():
		}
	}
}

// leaveRemoteMark follows the last write of the local mark, which may hang with its disk.
func (h *Host) leaveRemoteMark() {
	left := make(chan struct{})
	go func() {
		defer close(left)
		defer h.cfg.MarkKeeper.Close()
		if h.remote.Heard && h.mark != nil {
			h.storeRemoteMark(context.Background(), lastStoreWithin)
		}
	}()
	select {
	case <-left:
	case <-time.After(lastStoreWithin):
	}
}
