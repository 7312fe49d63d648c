// Package hashes computes the short hashes of Bitcoin's scripts and Lightning's keys, without allocating.
// A forwarded payment takes over a hundred, of one to five blocks each.
package hashes

import (
	"crypto/sha256"
	"crypto/subtle"
)

// SHA256 is sha256.Sum256.
func SHA256(data []byte) [32]byte { return sha256.Sum256(data) }

// Double is SHA-256 applied twice.
func Double(data []byte) [32]byte {
	sum := SHA256(data)
	return SHA256(sum[:])
}

// Hash160 is the RIPEMD-160 of data's SHA-256.
func Hash160(data []byte) [20]byte { return RIPEMD160(SHA256(data)) }

// HMAC returns the HMAC-SHA256 of the parts, joined. It panics if the key is longer than 64 bytes.
func HMAC(key []byte, parts ...[]byte) [32]byte {
	var outer [sha256.BlockSize + sha256.Size]byte
	block := outer[:sha256.BlockSize]
	copy(block[:len(key):len(block)], key)
	subtle.XORBytes(block, block, innerPad[:])
	inner := sha256.New()
	inner.Write(block)
	for _, part := range parts {
		inner.Write(part)
	}
	inner.Sum(block)
	subtle.XORBytes(block, block, innerToOuterPad[:])
	return SHA256(outer[:])
}

var innerPad, innerToOuterPad = pad(0x36), pad(0x36 ^ 0x5c)

func pad(b byte) (block [sha256.BlockSize]byte) {
	for i := range block {
		block[i] = b
	}
	return block
}
