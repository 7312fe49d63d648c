package bolt3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratorAgreesInAnyOrder(t *testing.T) {
	var g Generator
	seed := [32]byte{1}
	for _, around := range []uint64{2, 64, 128, 2, 1 << 20, MaxNumber - 2} {
		for n := around - 2; n <= around+2; n++ {
			require.Equal(t, CommitmentSecret(seed, n), g.Secret(seed, n))
		}
	}
}
