package curve

import (
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/stretchr/testify/require"
)

func TestSchnorrSignaturesAreBtcecs(t *testing.T) {
	s := newSource(1)
	secrets := []Scalar{{31: 1}, {31: 3}, minusOne}
	for range 100 {
		secrets = append(secrets, s.scalar())
	}
	for _, secret := range secrets {
		hash := [32]byte(s.scalar())
		key, _ := btcec.PrivKeyFromBytes(secret[:])
		want, err := schnorr.Sign(key, hash[:], schnorr.CustomNonce([32]byte{}))
		require.NoError(t, err)
		got, ok := SignSchnorr(secret, hash)
		require.True(t, ok)
		require.Equal(t, want.Serialize(), got[:])
	}
	order := minusOne
	order[31]++
	for _, secret := range []Scalar{{}, order} {
		_, ok := SignSchnorr(secret, [32]byte{})
		require.False(t, ok)
	}
}
