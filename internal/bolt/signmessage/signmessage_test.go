package signmessage

import (
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
)

func FuzzSignAndVerify(f *testing.F) {
	ring, stranger := keys.NewRing(keys.Seed{1}), keys.NewRing(keys.Seed{2})
	forged, err := Sign(stranger.NodeKey(), "tea")
	require.NoError(f, err)
	f.Add("tea", forged)
	f.Add(" é\n", forged[1:])
	f.Add("tea", "yy"+forged[2:])
	key := ring.NodeKey()
	reference, _ := btcec.PrivKeyFromBytes(key[:])
	valid := func(message, signature string) bool {
		ok, _ := Verify(ring.NodeID(), message, signature)
		return ok
	}
	f.Fuzz(func(t *testing.T, message, forgery string) {
		signature, err := Sign(key, message)
		require.NoError(t, err)
		hash := digest(message)
		require.Equal(t, zbase32.EncodeToString(ecdsa.SignCompact(reference, hash[:], true)), signature)
		require.True(t, valid(message, signature))
		require.False(t, valid(message+" ", signature))
		require.False(t, valid(message, forgery))
	})
}
