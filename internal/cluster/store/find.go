package store

// Find checks a record, and returns the last value that it writes under a key of one byte, or nil. The result is a part of the record.
func Find(record []byte, key byte) (value []byte, _ error) {
	var first byte // of the key that the reader is on
	r := reader{record: record}
	for r.next() {
		if rest := r.rest(); r.shared == 0 && len(rest) > 0 {
			first = rest[0]
		}
		if first == key && r.keyLength() == 1 {
			value = r.value()
		}
	}
	return value, r.err()
}
