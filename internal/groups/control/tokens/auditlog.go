package tokens

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// One call looks at no more than maxScanned records, and a page ends once it has maxPageBytes, so that settlements do not wait for it.
const (
	maxScanned   = 4096
	maxPageBytes = 512 << 10
)

// keyAt is where the records of a time begin. The newest come first.
func keyAt(at time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.AuditLog), ^uint64(max(at.UnixNano(), 0)))
}

// record stores a record, unless the log has that call's end already.
func (r *Registry) record(call *op.AuditRecord) (stored bool) {
	key := binary.BigEndian.AppendUint64(keyAt(call.At), call.ID)
	if old := load[op.AuditRecord](r.env, key); old != nil && old.Outcome != "" {
		return false
	}
	r.env.Put(key, codec.Marshal(call))
	return true
}

// scan visits the records that follow a key and are from before a time, which may be zero. Keys lack the table's prefix.
func (r *Registry) scan(after []byte, before time.Time, visit func(key, value []byte) bool) {
	prefix := []byte(keyspace.AuditLog)
	from := slices.Concat(prefix, after, []byte{0})
	if newest := keyAt(before.Add(-time.Nanosecond)); !before.IsZero() && bytes.Compare(newest, from) > 0 {
		from = newest
	}
	r.env.Scan(prefix, from, func(key, value []byte) bool { return visit(bytes.Clone(key[len(prefix):]), value) })
}

func (r *Registry) list(q *op.ListAuditLog) *op.Rows {
	page, scanned, size := &op.Rows{}, 0, 0
	r.scan(q.After, q.Until, func(key, value []byte) bool {
		call := codec.Stored[op.AuditRecord](value)
		if call.At.Before(q.From) {
			return false
		}
		page.More = len(page.Rows) == q.Limit || scanned == maxScanned || size >= maxPageBytes
		if page.More {
			return false
		}
		page.Passed, scanned = key, scanned+1
		if q.Token == "" || call.Token == q.Token {
			page.Rows, size = append(page.Rows, op.Row{Key: key, Value: bytes.Clone(value)}), size+len(value)
		}
		return true
	})
	return page
}

func (r *Registry) prune(q *op.PruneAuditLog) *op.Pruning {
	var keys [][]byte
	r.scan(q.After, q.Before, func(key, _ []byte) bool {
		keys = append(keys, key)
		return len(keys) < maxScanned
	})
	for _, key := range keys {
		r.env.Delete(append([]byte(keyspace.AuditLog), key...))
	}
	done := &op.Pruning{Count: int64(len(keys))}
	if len(keys) == maxScanned {
		done.Next = keys[len(keys)-1]
	}
	return done
}
