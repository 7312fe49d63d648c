package htlc_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/htlc"
)

func TestAForwardHasOneOriginInEveryFormat(t *testing.T) {
	t.Parallel()
	secret := make([]byte, 32)
	wide := func(n byte) []byte { return []byte{7: n} }
	forms := func(channel, id, amount, fee byte) [][]byte {
		format5 := slices.Concat([]byte{htlc.OriginForward, 13}, wide(channel), []byte{id, amount, fee})
		format6 := slices.Concat([]byte{htlc.OriginForward, 14}, wide(channel), []byte{id, amount, fee, 80})
		return [][]byte{
			slices.Concat([]byte{htlc.OriginForward4}, wide(channel), wide(id), secret, []byte{amount, fee}),
			format5, slices.Concat(format5, secret), format6, slices.Concat(format6, secret),
		}
	}
	offers := [][][]byte{
		forms(1, 2, 3, 4), forms(9, 2, 3, 4), forms(1, 9, 3, 4), forms(1, 2, 9, 4), forms(1, 2, 3, 9),
		{{htlc.OriginPayment, 1}}, {{htlc.OriginPayment, 2}}, {nil},
	}
	for i, one := range offers {
		for j, other := range offers {
			for _, a := range one {
				for _, b := range other {
					require.Equal(t, i == j, htlc.SameOrigin(a, b), "%x and %x", a, b)
				}
			}
		}
	}
}
