package feed

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

// maxPassed bounds the rows that one read looks at, and so the wait of the payments behind it.
const maxPassed = 1000

// filter reads a table whose keys begin with NewestFirst. Times are found by key, and the rest by looking at each row.
func (f *Feed) filter(r *op.ListRows) *op.Rows {
	answer, prefix, from, want := &op.Rows{}, prefixOf(r.Table), slices.Concat(r.After, []byte{0}), r.Filter
	if !want.Until.IsZero() {
		if start := NewestFirst(want.Until.Add(-1)); bytes.Compare(start, from) > 0 {
			from = start
		}
		if want.Until.UnixNano() == 0 {
			return answer
		}
	}
	passed := 0
	f.env.Scan(prefix, slices.Concat(prefix, from), func(key, value []byte) bool {
		key = key[len(prefix):]
		if !want.From.IsZero() && bytes.Compare(key[:8], NewestFirst(want.From)) > 0 {
			return false
		}
		answer.More = len(answer.Rows) == r.Limit || passed == maxPassed
		if answer.More {
			return false
		}
		answer.Passed, passed = bytes.Clone(key), passed+1
		if matches(want, r.Table, value) {
			answer.Rows = append(answer.Rows, op.Row{Key: answer.Passed, Value: bytes.Clone(value)})
		}
		return true
	})
	return answer
}

func matches(want op.Filter, table op.Table, row []byte) bool {
	var status, externalID string
	switch {
	case want.Status == "" && want.ExternalID == "":
		return true
	case table == op.InvoiceTable:
		inv := codec.Stored[op.Invoice](row)
		status, externalID = string(inv.Status), inv.ExternalID
	default:
		status = string(codec.Stored[op.Payment](row).Status)
	}
	return (want.Status == "" || want.Status == status) && (want.ExternalID == "" || want.ExternalID == externalID)
}
