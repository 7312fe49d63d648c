package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func init() { Register(Messages{60001: &sample{}}) }

func TestAnUnpackerKeepsNothingOfTheLastMessage(t *testing.T) {
	var u Unpacker
	for _, want := range []*sample{{Text: "one", Next: &sample{Yes: true}}, {Small: 2}, {Parts: [][]byte{{3}}}, {}} {
		got, err := u.Unpack(Pack(want))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func FuzzAnUnpackerAgreesWithUnpack(f *testing.F) {
	seed := Pack(&sample{Text: "one", Parts: [][]byte{{3}}})
	f.Add(seed[2:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var u Unpacker
		_, _ = u.Unpack(seed)
		data := append(seed[:2:2], body...)
		want, wantErr := Unpack(data)
		got, err := u.Unpack(data)
		require.Equal(t, wantErr, err)
		require.Equal(t, want, got)
	})
}
