// Package hashes computes the short hashes of Bitcoin's scripts and Lightning's keys, without allocating.
// A forwarded payment takes over a hundred, of one to five blocks each.
package hashes

import (
	"crypto/sha256"
	"crypto/subtle"
)

// SHA256 is sha256.Sum256.
func SHA256(data []byte) (out [32]byte) {
	sum(&out, data, false)
	return out
}

// Double is SHA-256 applied twice.
func Double(data []byte) (out [32]byte) {
	sum(&out, data, true)
	return out
}

func librarySum(out *[32]byte, data []byte, twice bool) {
	*out = sha256.Sum256(data)
	if twice {
		*out = sha256.Sum256(out[:])
	}
}

// RIPEMD160 hashes a SHA-256 digest, which is all that Bitcoin ever gives it.
func RIPEMD160(digest [32]byte) (out [20]byte) {
	ripemd(&out, &digest)
	return out
}

// Hash160 is the RIPEMD-160 of data's SHA-256.
func Hash160(data []byte) [20]byte { return RIPEMD160(SHA256(data)) }

// onStack is how much HMAC hashes without allocating: enough for an onion.
const onStack = 1536

// HMAC returns the HMAC-SHA256 of the parts, joined. It panics if the key is longer than 64 bytes.
func HMAC(key []byte, parts ...[]byte) [32]byte {
	text := make([]byte, sha256.BlockSize, onStack)
	copy(text[:len(key):len(text)], key)
	subtle.XORBytes(text, text, innerPad[:])
	for _, part := range parts {
		text = append(text, part...)
	}
	inner, block := SHA256(text), text[:sha256.BlockSize]
	subtle.XORBytes(block, block, innerToOuterPad[:])
	return SHA256(append(block, inner[:]...))
}

var innerPad, innerToOuterPad = pad(0x36), pad(0x36 ^ 0x5c)

func pad(b byte) (block [sha256.BlockSize]byte) {
	for i := range block {
		block[i] = b
	}
	return block
}
