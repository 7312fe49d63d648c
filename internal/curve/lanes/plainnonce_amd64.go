package lanes

import (
	"crypto/sha256"

	"harborlane.example/spliced/internal/curve/modular"
)

// drawPlainly sets K on a processor without the SHA instructions. It avoids crypto/hmac, which would
// leave the key in the heap.
func (n *Nonce) drawPlainly() {
	var (
		key   [sha256.BlockSize]byte
		input [sha256.BlockSize + 32 + 1 + 96]byte
	)
	message := input[sha256.BlockSize:] // v, a byte and the seed
	hmac := func(length int) [32]byte {
		var outer [sha256.BlockSize + 32]byte
		for i, b := range &key {
			input[i], outer[i] = b^0x36, b^0x5c
		}
		*(*[32]byte)(outer[sha256.BlockSize:]) = sha256.Sum256(input[:sha256.BlockSize+length])
		return sha256.Sum256(outer[:])
	}
	v := (*[32]byte)(message)
	for i := range v {
		v[i] = 1
	}
	for i, number := range [3]modular.Int{n.Secret, n.Hash, n.Entropy} {
		*(*[32]byte)(message[33+32*i:]) = number.Bytes()
	}
	for round := range byte(2) {
		message[32] = round
		*(*[32]byte)(key[:]) = hmac(len(message))
		*v = hmac(len(v))
	}
	*v = hmac(len(v))
	n.K = modular.FromBytes(v)
}
