package store

import (
	"encoding/binary"
	"errors"
)

// A record is keys and values in turn, each with a uvarint length in front. A key's length is
// doubled, and is odd if the key was absent before.

var errBadRecord = errors.New("malformed record")

func appendWrite(record, key, value []byte, created bool) []byte {
	head := 2 * uint64(len(key))
	if created {
		head++
	}
	record = append(binary.AppendUvarint(record, head), key...)
	return append(binary.AppendUvarint(record, uint64(len(value))), value...)
}

// cutField takes a field whose length is shifted up by some bits.
func cutField(record []byte, shift int) (field, rest []byte, ok bool) {
	n, k := binary.Uvarint(record)
	n >>= shift
	if k <= 0 || n > uint64(len(record)-k) {
		return nil, nil, false
	}
	return record[k:][:n:n], record[k:][n:], true
}

// EachWrite visits a record's writes in order. A nil value deletes its key.
func EachWrite(record []byte, visit func(key, value []byte)) error {
	return eachWrite(record, func(key, value []byte, _ bool) { visit(key, value) })
}

func eachWrite(record []byte, visit func(key, value []byte, created bool)) error {
	for len(record) > 0 {
		key, rest, _ := cutField(record, 1)
		value, rest, ok := cutField(rest, 0)
		if !ok {
			return errBadRecord
		}
		if len(value) == 0 {
			value = nil
		}
		visit(key, value, record[0]&1 == 1)
		record = rest
	}
	return nil
}

// eachKnownWrite is eachWrite for a record that was made here, or has been checked.
func eachKnownWrite(record []byte, visit func(key, value []byte, created bool)) {
	if err := eachWrite(record, visit); err != nil {
		panic(err)
	}
}
