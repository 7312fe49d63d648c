package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A power cut has taken the receipts, and one byte of the log is damaged.
func TestNoDamagedByteCostsAConfirmedRecordUnnoticed(t *testing.T) {
	for at := 0; ; at++ {
		fs, l := written(t, 1<<20)
		l.GiveReceipts()
		require.NoError(t, commit(l, "first"))
		require.NoError(t, commit(l, "last"))
		data := bytes.Clone(contents(t, fs, first))
		if at == len(data) {
			return
		}
		data[at] ^= 1
		overwrite(t, overwrite(t, fs, receiptPath(first), nil), first, data)
		if _, records, err := reopen(fs, 1<<20); err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "byte %d", at)
		} else {
			require.Equal(t, []string{"first", "last"}, records, "byte %d", at)
		}
	}
}

// The power is cut, and the disk then loses the log's end, from any byte on.
func TestALostEndOfTheLogDoesNotPassForATornWrite(t *testing.T) {
	for _, segmentBytes := range []int64{1 << 20, 100} {
		fs := vfs.NewCrashableMem()
		l, _, err := reopen(fs, segmentBytes)
		require.NoError(t, err)
		l.GiveReceipts()
		confirmed := []string{"first", "second", "last"}
		for _, record := range confirmed {
			require.NoError(t, commit(l, record))
		}
		path := l.path(l.Segment())
		data := contents(t, fs, path)
		require.Contains(t, string(data), "last")
		for length := range data {
			cut := overwrite(t, fs.CrashClone(vfs.CrashCloneCfg{}), path, data[:length])
			if _, records, err := reopen(cut, segmentBytes); err != nil {
				require.ErrorIs(t, err, ErrCorrupt, "%d bytes", length)
			} else {
				require.Equal(t, confirmed, records, "%d bytes", length)
			}
		}
	}
}
