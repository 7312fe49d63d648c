package codec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
)

type changedFlat struct{ N uint64 }

func (c *changedFlat) Walk(w *Walker) { Number(w, &c.N) }

type changedMap struct {
	N uint64 `cbor:"1,keyasint"`
}

// In the old form of both, "old" comes first.
func convertSince(t *testing.T, since format.Number) {
	for _, name := range []string{"codec.changedFlat", "codec.changedMap"} {
		Convert(name, Conversion{
			Since: since,
			Up:    func(value []byte) ([]byte, error) { return bytes.TrimPrefix(value, []byte("old")), nil },
			Down:  func(value []byte) []byte { return append([]byte("old"), value...) },
		})
	}
	t.Cleanup(func() { clear(conversions) })
}

func init() { Register(Messages{61_000: &changedFlat{}, 61_001: &changedMap{}}) }

func TestEveryEncoderWritesTheActiveFormat(t *testing.T) {
	v := &changedFlat{5}
	for since, front := range map[format.Number]string{format.Active(): "", format.Active() + 1: "old"} {
		convertSince(t, since)
		for i, got := range [][]byte{
			Marshal(v), Pack(v)[2:], Append([]byte{9}, v)[1:], AppendPacked([]byte{9}, v)[3:], new(Walker).Flatten(v), new(Walker).Pack(v)[2:],
		} {
			require.Equal(t, front+"\x05", string(got), i)
		}
		require.Equal(t, front+"\xa1\x01\x05", string(Pack(&changedMap{5})[2:]))
		require.Equal(t, front+"\xa1\x01\x05", string(Marshal(changedMap{5})))
	}
}

func TestEveryDecoderReadsBothFormats(t *testing.T) {
	for _, since := range []format.Number{format.Active(), format.Active() + 1} {
		convertSince(t, since)
		var u Unpacker
		for _, v := range []any{&changedMap{5}, &changedFlat{5}, &changedFlat{6}} {
			got, err := u.Unpack(Pack(v))
			require.NoError(t, err)
			require.Equal(t, v, got)
		}
		var borrowed changedFlat
		require.NoError(t, Borrow(Marshal(&changedFlat{7}), &borrowed))
		require.EqualValues(t, 7, borrowed.N)
	}
}
