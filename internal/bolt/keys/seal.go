package keys

import (
	"crypto/cipher"
	"math/rand/v2"

	"golang.org/x/crypto/chacha20poly1305"

	"harborlane.example/spliced/internal/base/ln"
)

func (r *Ring) sealer(keeper ln.NodeID) cipher.AEAD {
	key := r.Secret("channel/backup", keeper[:])
	aead, _ := chacha20poly1305.NewX(key[:]) // only a key of another size fails
	return aead
}

// Seal encrypts what a peer is to keep for us. The nonce is random, since no counter survives a restore.
func (r *Ring) Seal(keeper ln.NodeID, plain []byte, random *rand.ChaCha8) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	_, _ = random.Read(nonce) // it cannot fail
	return r.sealer(keeper).Seal(nonce, nonce, plain, nil)
}

// Unseal returns false for anything that this seed did not seal for that peer.
func (r *Ring) Unseal(keeper ln.NodeID, sealed []byte) ([]byte, bool) {
	const n = chacha20poly1305.NonceSizeX
	if len(sealed) < n {
		return nil, false
	}
	plain, err := r.sealer(keeper).Open(nil, sealed[:n], sealed[n:], nil)
	return plain, err == nil
}
