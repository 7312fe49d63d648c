package replica

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/sys/bell"
)

// hostName is the name of what the machine keeps on its host. It is the same for every copy of the directory.
func (c *Config) hostName(purpose string) string {
	name := sha256.Sum256(append([]byte(purpose), c.Secret[:]...))
	return fmt.Sprintf("%x-%d", name[:16], c.Self)
}

// markNameFile gives a directory that comes from a vault, and every copy of it, a mark of their own. The directory that it
// replaces may still run on the same host, and its mark would prove this one stale. The vault fences the two instead.
const markNameFile = "MARK.name"

// MarkPath returns where the machine keeps its freshness mark, unless it comes from a vault. It is empty without a StateDir.
func (c *Config) MarkPath() string { return c.markPath("") }

func (c *Config) markPath(name string) string {
	if c.StateDir == "" {
		return ""
	}
	return filepath.Join(c.StateDir, c.hostName("freshness mark"+name)+".mark")
}

func (h *Host) openMark(end wal.Position, knownStale bool) (err error) {
	var name string
	if err := h.dir.Load(markNameFile, &name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	cfg := &h.cfg
	h.mark, err = freshness.Open(freshness.Config{
		Files: cmp.Or(cfg.StateFS, vfs.Default), Path: cfg.markPath(name), Random: rand.Uint64, Log: cfg.Log,
		KnownEmpty: cfg.FromSeed || cfg.clustered() && !h.dir.Founder, KnownStale: knownStale, Lazy: !cfg.clustered() || !h.used(),
		Unused: cfg.clustered() && !h.used(), Alone: !cfg.clustered(), Unattended: cfg.Unattended, Remote: h.fetchRemoteMark(context.Background()),
	}, h.dir, end)
	return err
}

// used reports whether a cluster's machine has ever stored an entry in this directory. It comes before the workers run.
func (h *Host) used() bool {
	return slices.ContainsFunc(h.workers, func(w *worker) bool { return w.core.Used() })
}

// Displaces reports whether the directory has taken the place of a newer one, which can be put back until AcceptDisk.
func (h *Host) Displaces() bool { return h.mark.Displaces }

// AcceptDisk must succeed before a single machine signs anything on a stale directory: see [freshness.Mark.Accept].
// A cluster's machine does that in the background, once it has joined its groups.
func (h *Host) AcceptDisk() error {
	if h.marker == nil {
		return h.mark.Accept()
	}
	h.marker.mu.Lock()
	defer h.marker.mu.Unlock()
	h.marker.state.accepted = true
	return nil
}

// joining has an empty directory take the mark, now that it is about to hold records.
func (h *Host) joining() {
	h.marker.mu.Lock()
	defer h.marker.mu.Unlock()
	h.marker.state.entered = true
}

// engageMark precedes any input that could make another copy of the directory stale.
func (h *Host) engageMark() {
	if h.cfg.clustered() {
		h.noteServing()
	} else if err := h.mark.Engage(); err != nil {
		h.cfg.Log.Warn("cannot note in the data directory that it has a freshness mark", "error", err)
	}
}

// noteServing says that some machine of the cluster has taken such an input. All the marks must have that at once.
func (h *Host) noteServing() {
	if !h.gossip.serving.Load() && !h.gossip.serving.Swap(true) {
		h.marker.noteServing()
		h.gossip.due.Ring()
	}
}

// heedMark tells a cluster's Cores what the mark has found. It comes before the workers run.
func (h *Host) heedMark() {
	stale := h.mark.Found.Stale != 0
	h.copied = h.copied || h.mark.Found != freshness.Findings{}
	for _, w := range h.workers {
		w.core.Copied, w.core.Stale = h.copied, stale
		if stale || h.founding {
			w.core.Remembered, w.core.Drained = h.mark.Remembered.Machines, h.mark.Remembered.Drained
		}
	}
}

const (
	// markEvery is how much of the log a cluster's mark can miss after a power cut.
	markEvery = time.Second
	// markPatience bounds a stop's wait for the state directory.
	markPatience = 5 * time.Second
)

// markWriter keeps a cluster's mark in the background, so that a slow or full state directory delays no payment.
type markWriter struct {
	mu    sync.Mutex
	state markState

	urgent         bell.Bell
	stopping, done chan struct{}
}

type markState struct {
	end     wal.Position
	cluster freshness.Cluster
	// entered says that the machine has entered a group, and serving is as in gossip.
	entered, serving bool
	// joined says that the machine has, at some time in this run, been in all its groups.
	joined bool
	// accepted says that no group waits for a recovery.
	accepted bool
}

// startMarkWriter takes over the mark, and closes it in the end.
func startMarkWriter(mark *freshness.Mark, log *wal.Log) *markWriter {
	w := &markWriter{state: markState{cluster: mark.Remembered}, urgent: bell.New(), stopping: make(chan struct{}), done: make(chan struct{})}
	log.Watch(w.noteFlush)
	// Any backup from before this start is then known to be stale, however soon the power fails.
	mark.Advance(w.state.end)
	go w.run(mark)
	return w
}

func (w *markWriter) noteFlush(end wal.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.state.end = end
}

func (w *markWriter) noteServing() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.state.serving = true
	w.urgent.Ring()
}

// noteCluster forgets nothing until the machine has joined its groups. If it then knows less, the operator has overridden the wait.
func (w *markWriter) noteCluster(known freshness.Cluster, joined bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if before := w.state.cluster; !joined {
		known = freshness.Cluster{Machines: max(known.Machines, before.Machines), Drained: known.Drained || before.Drained}
	}
	w.state.cluster, w.state.joined = known, w.state.joined || joined
}

func (w *markWriter) run(mark *freshness.Mark) {
	defer close(w.done)
	defer mark.Close()
	due := time.NewTicker(markEvery)
	defer due.Stop()
	var written markState
	for last := false; !last; {
		select {
		case <-due.C:
		case <-w.urgent:
		case <-w.stopping:
			last = true
		}
		w.mu.Lock()
		state := w.state
		w.mu.Unlock()
		if state == written {
			continue
		}
		if state.serving {
			mark.Serve()
		}
		if state.entered {
			_ = mark.Take() // Only the data directory can fail it, and that stops the machine.
		}
		durable := mark.Write(state.end, state.cluster, state.joined && state.accepted)
		if durable {
			written = state
		}
	}
}

func (w *markWriter) close() {
	close(w.stopping)
	select {
	case <-w.done:
	case <-time.After(markPatience):
	}
}
