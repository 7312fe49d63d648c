package curve

import "crypto/sha256"

func hmacSum(key *[32]byte, message []byte) [32]byte {
	var block [64 + 97]byte
	copy(block[:], key[:])
	for i := range 64 {
		block[i] ^= 0x36
	}
	inner := sha256.Sum256(append(block[:64], message...))
	for i := range 64 {
		block[i] ^= 0x36 ^ 0x5c
	}
	return sha256.Sum256(append(block[:64], inner[:]...))
}

// firstNonce returns RFC 6979's first candidate for a secret and a reduced hash.
func firstNonce(secret, hash [32]byte) Scalar {
	var key, v [32]byte
	for i := range v {
		v[i] = 1
	}
	var seed [97]byte
	copy(seed[33:], secret[:])
	copy(seed[65:], hash[:])
	for round := range byte(2) {
		copy(seed[:], v[:])
		seed[32] = round
		key = hmacSum(&key, seed[:])
		v = hmacSum(&key, v[:])
	}
	return hmacSum(&key, v[:])
}
