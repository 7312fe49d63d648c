package group

import "harborlane.example/spliced/internal/codec"

// All decodes the records whose keys begin with prefix, in key order.
func All[T any](s Store, prefix []byte) (records []*T) {
	s.Scan(prefix, nil, func(_, value []byte) bool {
		records = append(records, codec.Stored[T](value))
		return true
	})
	return records
}
