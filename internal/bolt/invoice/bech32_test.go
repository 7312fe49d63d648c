package invoice

import (
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/stretchr/testify/require"
)

func FuzzBech32AgreesWithBtcd(f *testing.F) {
	for _, text := range []string{
		"A12UEL5L", "a12uel5l", "A12uEL5L", "abcdef1qpzry9x8gf2tvdw0s3jn54khce6mua7lmqqqxw", "?1ezyfcl", "a1lqfn3a",
		"pzry9x0s0muk", "1pzry9x0s0muk", "x1b4n0q5v", "li1dgmt3", "A1G7SGD8", "10a06t8", "1qzzfhee", "",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		words := regroup([]byte(text), 8, 5)
		theirs, err := bech32.Encode("lnbc25m", words)
		require.NoError(t, err)
		require.Equal(t, theirs, encodeBech32("lnbc25m", words))

		for _, text := range []string{text, theirs, strings.ToUpper(theirs)} {
			if strings.ContainsFunc(text, func(r rune) bool { return r < '!' || r > '~' }) {
				continue
			}
			wantPrefix, want, version, refusal := bech32.DecodeNoLimitWithVersion(text)
			prefix, got, err := decodeBech32(text)
			require.Equal(t, refusal == nil && version == bech32.Version0, err == nil, text)
			if err == nil {
				require.Equal(t, wantPrefix+string(want), prefix+string(got))
			}
		}
	})
}
