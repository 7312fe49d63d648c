package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/wal"
)

// Pebble takes damage near the end of its log, or anywhere in its manifest, for a torn write, and passes over a log that is missing.
// So each batch of a Standalone puts a key with its number and deletes that of the batch before, and a receipt says which number
// is durable. A lost end then shows as a number below the receipt's, and a hole as a second number, or as a missing foundedKey.
// See journal/guarding-the-keepers-stores.md.

// The caller's keys must not begin with batchPrefix.
const batchPrefix = "!batch/"

var foundedKey = []byte(batchPrefix)

func batchKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(batchPrefix), number)
}

// Loss says how much of what was durable a Standalone lacks. A greater one is worse.
type Loss uint8

// The losses.
const (
	Whole Loss = iota
	// Behind is a store as it was at an earlier time. It is Restored if its files are copies, which somebody has put there.
	Restored
	Behind
	// Holed is a store as it never was.
	Holed
	// unopenable is one whose files pebble would delete.
	unopenable
)

// ErrLostWrites is in the error for a Loss that the caller does not accept.
var ErrLostWrites = fmt.Errorf("%w: it lacks writes that were durable", wal.ErrCorrupt)

// Standalone is the store of a service that has no replicas, and uses pebble's own log. It is safe for concurrent use.
type Standalone struct {
	// DB is for reading, and for making batches. Only Commit may write to it.
	DB *pebble.DB
	// Loss is what was found at the start. Every start finds it again until a Commit is durable.
	Loss Loss
	// Copied says that the files are not those of the last run. Receipts that were copied with them cannot show a Loss.
	Copied bool
	dir    *Directory

	// mu orders the batches. last is the number of the latest, and numbers has those that are in the rows.
	mu      sync.Mutex
	last    uint64
	numbers []uint64

	receipts *receipts
}

// OpenStandalone makes the directory if need be. It keeps the receipts beside that, so that they outlast its loss.
// It changes none of pebble's files unless the Loss is at most the one that is accepted.
func OpenStandalone(files vfs.FS, path string, options *pebble.Options, accepted Loss) (*Standalone, error) {
	dir, err := Claim(files, path, Label{Machines: 1})
	if err != nil {
		return nil, err
	}
	s := &Standalone{dir: dir}
	if err := s.open(standaloneOptions(dir, options), accepted); err != nil {
		return nil, errors.Join(fmt.Errorf("the store in %s: %w", path, err), s.Close())
	}
	return s, nil
}

func standaloneOptions(dir *Directory, own *pebble.Options) *pebble.Options {
	options := own.Clone()
	options.FS, options.WALDir, options.Logger = orderedFS{dir.files}, dir.Log, quietLogger{pebble.DefaultLogger}
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.Unsafe.AllowMissingWALDirs = true // The log moves with the directory, and pebble would insist on its former path.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EnsureDefaults()
	return options
}

func (s *Standalone) open(options *pebble.Options, accepted Loss) error {
	if accepted == Holed {
		if err := s.dir.replaceLostMarkers(options); err != nil {
			return err
		}
	}
	found, err := s.dir.inspectStandalone(options)
	if err != nil {
		return err
	}
	if s.Loss = found.loss; s.Loss > accepted {
		return fmt.Errorf("%w: %s", ErrLostWrites, found.sign)
	}
	s.Copied = found.receipt.imprint != 0 && found.receipt.imprint != s.dir.Imprint()
	s.last, s.numbers = max(found.last(), found.receipt.number), found.numbers
	if s.receipts, err = beginReceipts(s.dir, found.receipt.number); err != nil {
		return err
	}
	if s.DB, err = pebble.Open(s.dir.State, options); err == nil && !found.founded {
		err = s.found(options)
	}
	if err != nil || s.Loss != Whole {
		return err
	}
	return s.AcceptLoss()
}

// found puts foundedKey into a table, and not through the log. So a manifest that loses a table from before the numbers loses that key too.
// The table also has the number 0, which comes back if the table with the first batch is lost.
func (s *Standalone) found(options *pebble.Options) error {
	path := s.dir.files.PathJoin(s.dir.path, "founded.tmp")
	rows := map[string][]byte{string(foundedKey): nil, string(batchKey(0)): nil}
	if err := writeTable(s.dir.files, path, options.MakeWriterOptions(0, s.DB.TableFormat()), rows); err != nil {
		return err
	}
	s.numbers = append(s.numbers, 0)
	return s.DB.Ingest(context.Background(), []string{path})
}

// AcceptLoss durably makes the rows that there are count as whole.
func (s *Standalone) AcceptLoss() error {
	b := s.DB.NewBatch()
	defer b.Close()
	if err := s.Commit(b); err != nil {
		return err
	}
	return s.Sync()
}

// Commit applies a batch, which is durable after the next Sync.
func (s *Standalone) Commit(b *pebble.Batch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := b.Set(batchKey(s.last+1), nil, nil)
	for _, number := range s.numbers {
		err = errors.Join(err, b.Delete(batchKey(number), nil))
	}
	if err == nil {
		err = b.Commit(pebble.NoSync)
	}
	if err == nil {
		s.last++
		s.numbers = append(s.numbers[:0], s.last)
	}
	return err
}

// Sync makes all that has been committed durable. Concurrent calls share their flushes.
func (s *Standalone) Sync() error {
	s.mu.Lock()
	number := s.last
	s.mu.Unlock()
	if number <= s.receipts.given.Load() {
		return nil
	}
	if err := s.DB.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	return s.receipts.give(number)
}

// Imprint is the Directory's.
func (s *Standalone) Imprint() uint64 { return s.dir.Imprint() }

// Close releases the directory.
func (s *Standalone) Close() (err error) {
	if s.DB != nil {
		err = s.DB.Close()
	}
	if s.receipts != nil {
		err = errors.Join(err, s.receipts.file.Close())
	}
	return errors.Join(err, s.dir.Close())
}

// quietLogger leaves out pebble's reports of its routine work.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
