package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/wal"
)

// A Standalone's receipts are written in turn to two pages, so that a power cut leaves one of them whole.
//
//	receipt: the number of a batch that is durable u64, its checksum u32
const (
	receiptsSuffix            = ".receipts"
	receiptSize, receiptsPage = 12, 4096
)

type receipts struct {
	given atomic.Uint64
	// wanted is the greatest number that is known to be durable. One write gives it for all who wait.
	wanted atomic.Uint64

	mu   sync.Mutex
	file vfs.File
	page int64
}

func receiptsPath(d *Directory) string { return filepath.Clean(d.path) + receiptsSuffix }

func receiptFor(number uint64) []byte {
	b := le.AppendUint64(nil, number)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func readReceipts(d *Directory) (number uint64, exist bool, _ error) {
	f, err := d.files.Open(receiptsPath(d))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.LimitReader(f, receiptsPage+receiptSize))
	if err != nil {
		return 0, false, err
	}
	for at := 0; at+receiptSize <= len(content); at += receiptsPage {
		if n := le.Uint64(content[at:]); string(content[at:at+receiptSize]) == string(receiptFor(n)) {
			number, exist = max(number, n), true
		}
	}
	if !exist {
		return 0, false, fmt.Errorf("%w: %s is unreadable; delete it to go on without its check", wal.ErrCorrupt, receiptsPath(d))
	}
	return number, true, nil
}

// beginReceipts replaces the file, whole or not at all.
func beginReceipts(d *Directory, number uint64) (*receipts, error) {
	content, path := make([]byte, receiptsPage, receiptsPage+receiptSize), receiptsPath(d)
	copy(content, receiptFor(number))
	if err := replaceFile(d.files, path, append(content, receiptFor(number)...)); err != nil {
		return nil, err
	}
	f, err := d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	r := &receipts{file: f}
	r.given.Store(number)
	return r, nil
}

// give returns once a receipt for at least that number is durable.
func (r *receipts) give(number uint64) error {
	for old := r.wanted.Load(); old < number && !r.wanted.CompareAndSwap(old, number); {
		old = r.wanted.Load()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if number <= r.given.Load() {
		return nil
	}
	number = r.wanted.Load()
	if _, err := r.file.WriteAt(receiptFor(number), r.page); err != nil {
		return err
	}
	if err := r.file.SyncData(); err != nil {
		return err
	}
	r.page ^= receiptsPage
	r.given.Store(number)
	return nil
}
