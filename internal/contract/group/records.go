package group

import (
	"bytes"

	"harborlane.example/spliced/internal/base/codec"
)

// All decodes the records whose keys begin with prefix, in key order.
func All[T any](s Store, prefix []byte) (records []*T) {
	s.Scan(prefix, nil, func(_, value []byte) bool {
		records = append(records, codec.Stored[T](value))
		return true
	})
	return records
}

// DeleteBelow deletes the records whose keys begin with prefix and sort before end, and returns how many there were.
func DeleteBelow(s Store, prefix, end []byte) int {
	var keys [][]byte
	s.Scan(prefix, nil, func(key, _ []byte) bool {
		below := bytes.Compare(key, end) < 0
		if below {
			keys = append(keys, bytes.Clone(key))
		}
		return below
	})
	for _, key := range keys {
		s.Delete(key)
	}
	return len(keys)
}
