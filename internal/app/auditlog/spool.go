// Package auditlog carries one machine's audit records to the control group, without making any call wait for that group.
// Meanwhile they are kept in files, which outlast a crash of the process. Those are not flushed, since no call is to wait for a disk either.
package auditlog

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// linger lets a payment finish before its record takes a flush of the same disk, and lets records share that flush.
	linger = 250 * time.Millisecond
	// MaxWaiting bounds the records that wait for the control group, and maxBatch those in one request.
	MaxWaiting = 50_000
	maxBatch   = 256
	// lengthBytes precede each record in a file.
	lengthBytes = 4
)

// Store returns nil once the control group has stored some records. Storing one twice must do no harm.
type Store func(context.Context, []op.AuditRecord) error

// Spool is safe for concurrent use.
type Spool struct {
	running context.Context
	folder  string
	store   Store
	log     *slog.Logger
	// turn is held by whoever sends.
	turn chan struct{}
	// begun counts the sendings, and stored is the number of the last that succeeded. Both change only during a turn.
	begun  atomic.Uint64
	stored uint64

	mu sync.Mutex
	// waiting has the latest record of each call, and sending counts those that have been taken from it.
	waiting map[uint64]op.AuditRecord
	sending int
	// paths are the files that hold what is waiting. The last is open as file, unless that is nil.
	paths     []string
	file      *os.File
	scheduled bool
}

// Open takes up what an earlier process left in a folder, and works until running ends. With no folder it uses only memory.
func Open(running context.Context, folder string, store Store, log *slog.Logger) *Spool {
	s := &Spool{running: running, folder: folder, store: store, log: log, turn: make(chan struct{}, 1)}
	if folder == "" {
		return s
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	files, err := os.ReadDir(folder)
	for _, file := range files {
		err = errors.Join(err, s.read(filepath.Join(folder, file.Name())))
		s.schedule()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Error("cannot read the audit records that were waiting at the last stop", "error", err)
	}
	return s
}

// read stops at a record that a power cut has torn.
func (s *Spool) read(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	s.paths = append(s.paths, path)
	for len(data) >= lengthBytes {
		var r op.AuditRecord
		end := lengthBytes + uint64(binary.BigEndian.Uint32(data))
		whole := end <= uint64(len(data)) && codec.Unmarshal(data[lengthBytes:end], &r) == nil
		if !whole {
			break
		}
		s.keep(r)
		data = data[end:]
	}
	return nil
}

// keep never lets a call's beginning replace its end.
func (s *Spool) keep(r op.AuditRecord) {
	if s.waiting == nil {
		s.waiting = map[uint64]op.AuditRecord{}
	}
	if s.waiting[r.ID].Outcome == "" {
		s.waiting[r.ID] = r
	}
}

// Add has a record stored soon. One for which there is no room goes to the process's log instead.
func (s *Spool) Add(r op.AuditRecord) {
	data := codec.Marshal(&r)
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.waiting[r.ID]; !known && len(s.waiting)+s.sending >= MaxWaiting {
		s.log.Error("too many audit records wait for the control group, so this one is kept only here", Attrs(&r)...)
		return
	}
	s.keep(r)
	s.schedule()
	if err := s.write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)); err != nil {
		s.log.Warn("an audit record waits only in memory", append(Attrs(&r), "error", err)...)
		s.closeFile() // Nothing after a torn record could be read.
	}
}

// Attrs describes a record for a log.
func Attrs(r *op.AuditRecord) []any {
	return []any{"token", r.Token, "method", r.Method, "caller", r.Caller, "request", r.Request, "outcome", r.Outcome, "reference", r.Reference}
}

func (s *Spool) write(frame []byte) (err error) {
	if s.folder == "" {
		return nil
	}
	if s.file == nil {
		_ = os.Mkdir(s.folder, 0o700) // If it is still missing, that shows next.
		s.file, err = os.CreateTemp(s.folder, "")
		if err != nil {
			return err
		}
		s.paths = append(s.paths, s.file.Name())
	}
	_, err = s.file.Write(frame)
	return err
}

func (s *Spool) closeFile() {
	if s.file != nil {
		s.file.Close()
		s.file = nil
	}
}

func (s *Spool) schedule() {
	if !s.scheduled && s.running.Err() == nil {
		s.scheduled = true
		time.AfterFunc(linger, func() { _ = s.Flush(s.running) }) // A failure schedules the next.
	}
}

// Flush returns nil once every record that was added before has been stored. Callers that wait together share one sending.
func (s *Spool) Flush(ctx context.Context) error {
	earlier := s.begun.Load()
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.stored > earlier {
		return nil
	}
	number := s.begun.Add(1)
	records, paths := s.take()
	for len(records) > 0 {
		batch := records[:min(len(records), maxBatch)]
		if err := s.store(ctx, batch); err != nil {
			s.putBack(records, paths)
			return err
		}
		records = records[len(batch):]
	}
	s.stored = number
	s.putBack(nil, nil)
	for _, path := range paths {
		os.Remove(path) // One that stays is only sent again at the next start.
	}
	return nil
}

func (s *Spool) take() (records []op.AuditRecord, paths []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeFile()
	records, paths = slices.Collect(maps.Values(s.waiting)), s.paths
	s.waiting, s.sending, s.paths, s.scheduled = nil, len(records), nil, false
	return records, paths
}

func (s *Spool) putBack(records []op.AuditRecord, paths []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sending, s.paths = 0, append(paths, s.paths...)
	for _, r := range records {
		s.keep(r)
		s.schedule()
	}
}

// Close gives what is waiting a moment to be stored, and leaves the rest in the folder for the next start.
func (s *Spool) Close() {
	ctx, cancel := context.WithTimeout(s.running, 2*linger)
	defer cancel()
	_ = s.Flush(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeFile()
	s.folder = ""
}
