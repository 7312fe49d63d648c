package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment that has been cut short looks like one whose last write was torn, and a last segment that
// has been deleted like one that was never begun. So beside each is a file of receipts, which say how
// much of it had been flushed.
//
//	receipt: length u64, checksum of that and of the segment's number u32
//
// A receipt is written after the flush that it speaks of. Where every flush gives one, it is flushed in turn before anybody is
// told. Otherwise a power cut can lose it, which only weakens the check.
const (
	receiptSuffix = ".end"
	receiptSize   = 12
)

func receiptPath(segment string) string { return strings.TrimSuffix(segment, suffix) + receiptSuffix }

func receiptSum(length []byte, number uint64) uint32 { return checksum(length) ^ uint32(number) }

// GiveReceipts has every flush attest its records and leave a receipt, at the cost of two more syncs. Without it only
// Close does, which is enough for a replica: it takes its log for an old one at every start.
func (l *Log) GiveReceipts() { l.everyFlush = true }

// Witness tells how far a log that gives receipts has got, at once and then with each receipt. While the witness makes that
// durable it stands in for the receipt's own sync, so that a flush takes no more syncs than without it.
func (l *Log) Witness(witness func(Position) (durable bool)) {
	l.witness = witness
	witness(l.position())
}

func (l *Log) writeReceipt() error {
	length := le.AppendUint64(l.receipt[:0], uint64(l.offset))
	_, err := l.receipts.Write(le.AppendUint32(length, receiptSum(length, l.current.Load())))
	if err != nil || !l.everyFlush {
		return err
	}
	witnessed := l.witness != nil && l.witness(l.position())
	if witnessed {
		return nil
	}
	if err := l.receipts.SyncData(); err != nil || l.receiptsNamed {
		return err
	}
	l.receiptsNamed = true
	return SyncDir(l.fs, l.dir)
}

// receipted returns the length that a segment is known to have reached, or zero.
func receipted(files vfs.FS, segment string, number uint64) (int64, error) {
	f, err := files.Open(receiptPath(segment))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	var b [receiptSize]byte
	for at := (info.Size()/receiptSize - 1) * receiptSize; at >= 0; at -= receiptSize {
		if _, err := f.ReadAt(b[:], at); err != nil {
			return 0, err
		}
		if length := int64(le.Uint64(b[:])); length > headerSize && le.Uint32(b[8:]) == receiptSum(b[:8], number) {
			return length, nil
		}
	}
	return headerSize, nil // The file is made only once the header is durable.
}

// checkReceipts fails if the log once went further than the segment and offset at which it now ends.
func (l *Log) checkReceipts(last uint64, end int64) error {
	numbers, err := l.list(receiptSuffix)
	if err != nil || len(numbers) == 0 {
		return err
	}
	number := numbers[len(numbers)-1]
	if number > last {
		return fmt.Errorf("%w: %s is missing or empty", ErrCorrupt, l.path(number))
	}
	return l.checkReached(last, end)
}

// CheckLengths fails if one of the segments that Extent found is shorter than its receipts say. Open finds
// that too, but only once its caller has opened other things for writing.
func CheckLengths(files vfs.FS, dir string, first, last uint64) error {
	l := &Log{fs: files, dir: dir}
	for number := max(first, 1); number <= last; number++ {
		info, err := files.Stat(l.path(number))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s is missing", ErrCorrupt, l.path(number))
		} else if err != nil {
			return err
		}
		if err := l.checkReached(number, info.Size()); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) checkReached(number uint64, end int64) error {
	length, err := receipted(l.fs, l.path(number), number)
	if err == nil && end < length {
		return fmt.Errorf("%w: %s ends at byte %d, and %d had been flushed", ErrCorrupt, l.path(number), end, length)
	}
	return err
}
