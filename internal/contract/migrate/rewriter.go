package migrate

import (
	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// rewriter converts every stored value of a format's changed types, also where another value holds it as bytes.
type rewriter struct {
	byRow     map[rowType]conversion
	byMessage map[uint16]conversion
}

func newRewriter(changes []change) rewriter {
	r := rewriter{map[rowType]conversion{}, map[uint16]conversion{}}
	for _, c := range changes {
		for _, row := range c.rows {
			r.byRow[row] = c.up
		}
		if c.message != 0 {
			r.byMessage[c.message] = c.up
		}
	}
	r.addCarriers()
	return r
}

// addCarriers lists the stored types that hold a message or a row as bytes.
func (r rewriter) addCarriers() {
	inTable := func(prefix string, c conversion) {
		r.byRow[rowType{prefix, 0}] = inTurn(c, r.byRow[rowType{prefix, 0}])
	}
	message := inMessage(r.byMessage)
	if len(r.byMessage) > 0 { // A week of events is too much to read for nothing.
		inTable("Ee", inEvent(message))
	}
	inTable("ml", inLetters(message))
	// A node that skips a release can be in the middle of a move of slots.
	const relayed, writes = 301, 307
	received := inField(1, inField(3, inBytes(message)))
	inTable("Mh", received)
	r.byMessage[relayed] = inTurn(received, r.byMessage[relayed])
	r.byMessage[writes] = inTurn(inField(2, r.inMovedRows), r.byMessage[writes])
}

const aliasSize = 8

// forKey returns the conversion of a row.
func (r rewriter) forKey(key []byte) conversion {
	prefix := keyspace.TableOf(key).Prefix
	up := r.byRow[rowType{prefix, 0}]
	if at := len(prefix) + aliasSize; up == nil && len(key) > at {
		up = r.byRow[rowType{prefix, key[at]}]
	}
	if up == nil {
		return func(value []byte) ([]byte, error) { return value, nil }
	}
	return up
}

// inMovedRows converts a list of keys and values, of which an empty one deletes.
func (r rewriter) inMovedRows(old []byte) ([]byte, error) {
	var rows [][2][]byte
	err := codec.Unmarshal(old, &rows)
	for i := 0; i < len(rows) && err == nil; i++ {
		if key, value := rows[i][0], rows[i][1]; len(value) > 0 {
			rows[i][1], err = r.forKey(key)(value)
		}
	}
	return codec.Marshal(rows), err
}

// inField converts the CBOR of one field of a struct, if it is there.
func inField(number int, convert conversion) conversion {
	return func(old []byte) ([]byte, error) {
		var byNumber map[int]cbor.RawMessage
		err := codec.Unmarshal(old, &byNumber)
		if err != nil || byNumber[number] == nil {
			return old, err
		}
		byNumber[number], err = convert(byNumber[number])
		return codec.Marshal(byNumber), err
	}
}

// inBytes converts the content of a CBOR byte string.
func inBytes(convert conversion) conversion {
	return func(old []byte) ([]byte, error) {
		var content []byte
		err := codec.Unmarshal(old, &content)
		if err == nil {
			content, err = convert(content)
		}
		return codec.Marshal(content), err
	}
}
