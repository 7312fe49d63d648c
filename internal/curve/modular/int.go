// Package modular does arithmetic modulo secp256k1's two primes. No branch or address in it depends
// on a number's value.
package modular

import (
	"encoding/binary"
	"math/bits"
)

// Int is a 256-bit number, lowest word first.
type Int [4]uint64

// FromBytes reads a big-endian number.
func FromBytes(b *[32]byte) Int {
	be := binary.BigEndian
	return Int{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b[:])}
}

// Bytes reverses FromBytes.
func (a Int) Bytes() (b [32]byte) {
	for i, word := range a {
		binary.BigEndian.PutUint64(b[24-8*i:], word)
	}
	return b
}

// Add returns a+b modulo 2^256, and the carry.
func (a Int) Add(b Int) (sum Int, carry uint64) {
	s0, carry := bits.Add64(a[0], b[0], 0)
	s1, carry := bits.Add64(a[1], b[1], carry)
	s2, carry := bits.Add64(a[2], b[2], carry)
	s3, carry := bits.Add64(a[3], b[3], carry)
	return Int{s0, s1, s2, s3}, carry
}

// Sub returns a-b modulo 2^256, and the borrow.
func (a Int) Sub(b Int) (difference Int, borrow uint64) {
	d0, borrow := bits.Sub64(a[0], b[0], 0)
	d1, borrow := bits.Sub64(a[1], b[1], borrow)
	d2, borrow := bits.Sub64(a[2], b[2], borrow)
	d3, borrow := bits.Sub64(a[3], b[3], borrow)
	return Int{d0, d1, d2, d3}, borrow
}

// Mul returns the two halves of a·b.
func (a Int) Mul(b Int) (high, low Int) {
	var t0, t1, t2, t3 uint64
	for i, word := range b {
		low[i], t0, t1, t2, t3 = addRow(t0, t1, t2, t3, &a, word)
	}
	return Int{t0, t1, t2, t3}, low
}

// addRow returns t + a·word.
func addRow(t0, t1, t2, t3 uint64, a *Int, word uint64) (_, _, _, _, _ uint64) {
	h0, l0 := bits.Mul64(a[0], word)
	h1, l1 := bits.Mul64(a[1], word)
	h2, l2 := bits.Mul64(a[2], word)
	h3, l3 := bits.Mul64(a[3], word)
	l1, carry := bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t0, carry = bits.Add64(t0, l0, 0)
	t1, carry = bits.Add64(t1, l1, carry)
	t2, carry = bits.Add64(t2, l2, carry)
	t3, carry = bits.Add64(t3, l3, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	return t0, t1, t2, t3, h3
}

// Bits returns the n bits from position at on, where bits beyond the end are zero. The position is
// not secret.
func (a *Int) Bits(at, n uint) uint64 {
	word, shift := at/64, at%64
	b := a[word] >> shift
	if word < 3 {
		b |= a[word+1] << (64 - shift)
	}
	return b & (1<<n - 1)
}

// Zero returns 1 if a is zero, and 0 if not.
func (a Int) Zero() uint64 {
	_, borrow := bits.Sub64(a[0]|a[1]|a[2]|a[3], 1, 0)
	return borrow
}

// Choose returns a if bit is 0, and b if it is 1.
func Choose(bit uint64, a, b Int) Int {
	mask := -bit
	return Int{a[0] ^ mask&(a[0]^b[0]), a[1] ^ mask&(a[1]^b[1]), a[2] ^ mask&(a[2]^b[2]), a[3] ^ mask&(a[3]^b[3])}
}
