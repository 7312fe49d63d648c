package wal

import (
	"bytes"
	"testing"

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
