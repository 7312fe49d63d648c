// Package backup copies all the groups of a running node, as they were at one moment, into one encrypted file, and reads
// such a file back. What is restored from it is always stale: see docs/recovery.md.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// An attempt fails if it meets an election, a handover of slots or a slow machine.
	attempts        = 10
	attemptPause    = time.Second
	confirmPatience = 4 * time.Second
	// bytesPerSecond leaves the disks and the network to the payments.
	bytesPerSecond = 64 << 20
	// stallLimit ends a backup that makes no progress, since its snapshots hold on to memory and disk space.
	stallLimit = time.Minute
)

var errStalled = op.Errorf(op.Unavailable, "the backup made no progress for %v", stallLimit)

// Node is one machine's view of the node that is backed up.
type Node struct {
	Host   *replica.Host
	Tenant uint32
	Ring   *keys.Ring
	// Header needs only the settings.
	Header Header
	// Switching reports whether a group's rows show a handover of slots under way.
	Switching func(rows *store.Pinned) bool
	// Confirm lists the groups that a backup must have. Each must first answer a call, which proves its earlier records durable.
	Confirm func(context.Context) ([]group.Index, error)
}

// source is a machine that leads some groups.
type source struct {
	machine int
	conn    net.Conn
	manifest
}

// Write writes a backup. It must end, by ctx, before the Host can close.
func (n Node) Write(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(stallLimit, func() { cancel(errStalled) })
	defer stalled.Stop()
	pace := rate.NewLimiter(bytesPerSecond, recordBytes)
	err := n.write(ctx, out, func(bytes int) error {
		stalled.Reset(stallLimit)
		return pace.WaitN(ctx, min(bytes, recordBytes))
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (n Node) write(ctx context.Context, out io.Writer, advance func(bytes int) error) error {
	sources, err := n.snapshot(ctx)
	if err != nil {
		return err
	}
	n.Header.TakenAt, n.Header.Format = time.Now().UTC().Truncate(time.Second), format.Active()
	file, err := newWriter(out, n.Ring, n.Header)
	if err != nil {
		return err
	}
	for _, s := range sources {
		for _, from := range s.Groups {
			if err := s.copyGroup(file, from, advance); err != nil {
				return err
			}
		}
	}
	return file.write(endFrame, nil)
}

func (s *source) copyGroup(file *writer, from replica.Origin, advance func(bytes int) error) error {
	if err := file.beginGroup(from); err != nil {
		return err
	}
	for {
		record, err := readFrame(s.conn)
		if err != nil {
			return op.Errorf(op.Unavailable, "machine %d was lost during the backup, or could not read its rows: %v", s.machine, err)
		}
		if len(record) == 0 {
			return nil
		}
		if err := errors.Join(file.write(rowsFrame, record), advance(len(record))); err != nil {
			return err
		}
	}
}

// snapshot returns sources that together hold every group as of one moment. Their connections end with ctx.
func (n Node) snapshot(ctx context.Context) ([]*source, error) {
	for attempt := 1; ; attempt++ {
		sources, err := n.connect(ctx)
		if err == nil {
			err = n.pin(ctx, sources)
		}
		if err == nil {
			return sources, nil
		}
		for _, s := range sources {
			s.conn.Close()
		}
		if attempt == attempts {
			return nil, op.Errorf(op.Busy, "cannot take a snapshot of the whole node: %v", err)
		}
		select {
		case <-time.After(attemptPause):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// connect also returns the connections that it made before a failure.
func (n Node) connect(ctx context.Context) (sources []*source, err error) {
	for _, g := range n.Host.Status() {
		if g.ID.Node != n.Tenant || g.Leader < 0 || slices.ContainsFunc(sources, func(s *source) bool { return s.machine == g.Leader }) {
			continue
		}
		conn, err := n.dial(ctx, g.Leader)
		if err != nil {
			return sources, fmt.Errorf("machine %d: %w", g.Leader, err)
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		sources = append(sources, &source{machine: g.Leader, conn: conn})
	}
	return sources, nil
}

func (n Node) dial(ctx context.Context, machine int) (net.Conn, error) {
	if machine != n.Host.Self() {
		return n.Host.Side(mesh.Backup).Dial(ctx, machine)
	}
	near, far := net.Pipe()
	go n.Serve(ctx, far)
	return near, nil
}

// pin has the sources take their snapshots and then resume, and checks that they have each group exactly once.
func (n Node) pin(ctx context.Context, sources []*source) error {
	for range 2 {
		var step errgroup.Group
		for _, s := range sources {
			step.Go(s.prompt)
		}
		if err := step.Wait(); err != nil {
			return err
		}
	}
	have := map[group.Index]bool{}
	for _, s := range sources {
		for _, from := range s.Groups {
			if have[from.Group] {
				return fmt.Errorf("group %d is changing its leader", from.Group)
			}
			have[from.Group] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	needed, err := n.Confirm(ctx)
	if err != nil {
		return fmt.Errorf("not every group answers: %w", err)
	}
	for _, g := range needed {
		if !have[g] {
			return fmt.Errorf("group %d had no leader", g)
		}
	}
	return nil
}

// prompt has the source take its next step.
func (s *source) prompt() error {
	var answer []byte
	err := writeFrame(s.conn, nil)
	if err == nil {
		answer, err = readFrame(s.conn)
	}
	if err == nil {
		err = codec.Unmarshal(answer, &s.manifest)
	}
	if err != nil {
		return fmt.Errorf("machine %d: %w", s.machine, err)
	}
	if s.Objection != "" {
		return errors.New(s.Objection)
	}
	return nil
}
