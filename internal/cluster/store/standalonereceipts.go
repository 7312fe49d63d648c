package store

import (
	"bytes"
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
//	receipt: the number of a batch that is durable u64, the Directory's Imprint u64, their checksum u32
const (
	receiptsSuffix            = ".receipts"
	receiptSize, receiptsPage = 20, 4096
)

type receipt struct{ number, imprint uint64 }

type receipts struct {
	imprint uint64
	given   atomic.Uint64
	// wanted is the greatest number that is known to be durable. One write gives it for all who wait.
	wanted atomic.Uint64

	mu   sync.Mutex
	file vfs.File
	page int64
}

func receiptsPath(d *Directory) string { return filepath.Clean(d.path) + receiptsSuffix }

func (r receipt) encode() []byte {
	b := le.AppendUint64(le.AppendUint64(nil, r.number), r.imprint)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func readReceipts(d *Directory) (latest receipt, exist bool, _ error) {
	f, err := d.files.Open(receiptsPath(d))
	if errors.Is(err, fs.ErrNotExist) {
		return latest, false, nil
	} else if err != nil {
		return latest, false, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.LimitReader(f, receiptsPage+receiptSize))
	if err != nil {
		return latest, false, err
	}
	for at := 0; at+receiptSize <= len(content); at += receiptsPage {
		r := receipt{le.Uint64(content[at:]), le.Uint64(content[at+8:])}
		if bytes.Equal(content[at:at+receiptSize], r.encode()) && r.number >= latest.number {
			latest, exist = r, true
		}
	}
	if !exist {
		return latest, false, fmt.Errorf("%w: %s is unreadable; delete it to go on without its check", wal.ErrCorrupt, receiptsPath(d))
	}
	return latest, true, nil
}

// beginReceipts replaces the file, whole or not at all.
func beginReceipts(d *Directory, number uint64) (*receipts, error) {
	content, path := make([]byte, receiptsPage, receiptsPage+receiptSize), receiptsPath(d)
	first := receipt{number, d.Imprint()}
	copy(content, first.encode())
	if err := replaceFile(d.files, path, append(content, first.encode()...)); err != nil {
		return nil, err
	}
	f, err := d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	r := &receipts{imprint: first.imprint, file: f}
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
	if _, err := r.file.WriteAt(receipt{number, r.imprint}.encode(), r.page); err != nil {
		return err
	}
	if err := r.file.SyncData(); err != nil {
		return err
	}
	r.page ^= receiptsPage
	r.given.Store(number)
	return nil
}
