package hashes

import "encoding/binary"

//go:generate go run ./gen

// RIPEMD160 hashes a SHA-256 digest, which is all that Bitcoin ever gives it.
func RIPEMD160(digest [32]byte) (sum [20]byte) {
	var words [8]uint32
	for i := range words {
		words[i] = binary.LittleEndian.Uint32(digest[4*i:])
	}
	state := [5]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0}
	ripemdBlock(&state, &words)
	for i, word := range state {
		binary.LittleEndian.PutUint32(sum[4*i:], word)
	}
	return sum
}
