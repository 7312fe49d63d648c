package wal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// A power cut has lost the receipts, and the disk then loses the log's end.
func TestOpenBugALostEndOfTheLogPassesForATornWrite(t *testing.T) {
	fs, l := written(t, 1<<20)
	l.GiveReceipts()
	require.NoError(t, commit(l, "first"))
	require.NoError(t, commit(l, "last"))
	data := contents(t, fs, first)
	cut := bytes.Clone(data[:bytes.Index(data, []byte("last"))])
	overwrite(t, overwrite(t, fs, receiptPath(first), nil), first, cut)
	_, records, err := reopen(fs, 1<<20)
	openbugs.Expect(t, "known-17", err != nil || slices.Contains(records, "last"), "the loss of a confirmed record is noticed", records)
}
