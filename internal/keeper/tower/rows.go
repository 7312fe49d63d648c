package tower

import (
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Rows are a tower's ordered keys and values. Reads see earlier writes at once. The caller of a Tower's method must store
// all of that call's writes or none, and make them durable before it answers.
type Rows interface {
	// Get returns nil if there is no such key.
	Get(key []byte) []byte
	// Scan visits in order the keys that begin with prefix and are not below from, until visit returns false.
	// visit must not write, and must copy what it keeps.
	Scan(prefix, from []byte, visit func(key, value []byte) bool)
	Put(key, value []byte)
	Delete(key []byte)
}

// The first byte of each key. Values are CBOR with numbered fields, to which a later release may add.
const (
	// channelRow and the caller's key have a channel.
	channelRow = 'c'
	// indexRow, a width, the mask and the caller's key have the channel's reach, as 8 bytes.
	indexRow = 'i'
	// suspectRow and the txid have a suspect.
	suspectRow = 's'
	// tokenRow and the name have a tokenUse.
	tokenRow = 't'
	// progressRow has the progress.
	progressRow = 'p'
)

const numberBytes = 6

func channelKey(id curve.Point) []byte { return append([]byte{channelRow}, id[:]...) }
func tokenKey(name string) []byte      { return append([]byte{tokenRow}, name...) }

// widths are the counts of low bytes in which a channel's obscured numbers may differ from its mask.
// Nearly every channel has the first, and one seek for each finds every channel that a commitment may be of.
var widths = [...]int{3, 4, 5}

func widthFor(reach uint64) int {
	for _, width := range widths {
		if reach <= 1<<(8*width) {
			return width
		}
	}
	return widths[len(widths)-1]
}

func indexPrefix(width int, number bolt3.Obscured) []byte {
	return append([]byte{indexRow, byte(width)}, binary.BigEndian.AppendUint64(nil, uint64(number))[8-numberBytes:]...)
}

func (c *channel) indexKey() []byte {
	return append(indexPrefix(widthFor(c.Reach), c.Mask), c.id[:]...)
}

// matching lists the channels that have a number within their reach.
func (t *Tower) matching(number bolt3.Obscured) (ids []curve.Point) {
	for _, width := range widths {
		t.Rows.Scan(indexPrefix(width, number)[:2+numberBytes-width], nil, func(key, reach []byte) bool {
			mask := binary.BigEndian.Uint64(key) & bolt3.MaxNumber
			if uint64(number)^mask < binary.BigEndian.Uint64(reach) {
				ids = append(ids, curve.Point(key[2+numberBytes:]))
			}
			return true
		})
	}
	return ids
}

func encode(value any) []byte {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// decode panics on a damaged row, since a tower that went on would leave a channel unguarded in silence.
func decode(key, value []byte, into any) {
	if err := cbor.Unmarshal(value, into); err != nil {
		panic(fmt.Errorf("the stored row %x is damaged: %w", key, err))
	}
}

// load leaves into as it is if there is no such row.
func (t *Tower) load(key []byte, into any) (found bool) {
	value := t.Rows.Get(key)
	if value != nil {
		decode(key, value, into)
	}
	return value != nil
}
