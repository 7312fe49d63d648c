// Package modular does arithmetic modulo secp256k1's two primes. No branch or address in it depends
// on a number's value.
package modular

import (
	"encoding/binary"
	"math/bits"
)

// Int is a 256-bit number. It is a struct because the compiler keeps no array in registers.
type Int struct{ w0, w1, w2, w3 uint64 }

// FromWords takes the lowest word first.
func FromWords(w0, w1, w2, w3 uint64) Int { return Int{w0, w1, w2, w3} }

// Words reverses FromWords.
func (a Int) Words() (w0, w1, w2, w3 uint64) { return a.w0, a.w1, a.w2, a.w3 }

// Small returns w as an Int.
func Small(w uint64) Int { return Int{w0: w} }

// FromBytes reads a big-endian number.
func FromBytes(b *[32]byte) Int {
	be := binary.BigEndian
	return Int{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b[:])}
}

// Bytes reverses FromBytes.
func (a Int) Bytes() (b [32]byte) {
	be := binary.BigEndian
	be.PutUint64(b[24:], a.w0)
	be.PutUint64(b[16:], a.w1)
	be.PutUint64(b[8:], a.w2)
	be.PutUint64(b[:], a.w3)
	return b
}

// Add returns a+b modulo 2^256, and the carry.
func (a Int) Add(b Int) (sum Int, carry uint64) {
	sum.w0, carry = bits.Add64(a.w0, b.w0, 0)
	sum.w1, carry = bits.Add64(a.w1, b.w1, carry)
	sum.w2, carry = bits.Add64(a.w2, b.w2, carry)
	sum.w3, carry = bits.Add64(a.w3, b.w3, carry)
	return
}

// Sub returns a-b modulo 2^256, and the borrow.
func (a Int) Sub(b Int) (difference Int, borrow uint64) {
	difference.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	difference.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	difference.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	difference.w3, borrow = bits.Sub64(a.w3, b.w3, borrow)
	return
}

// Mul returns the two halves of a·b.
func (a Int) Mul(b Int) (high, low Int) {
	low.w0, high = addRow(high, a, b.w0)
	low.w1, high = addRow(high, a, b.w1)
	low.w2, high = addRow(high, a, b.w2)
	low.w3, high = addRow(high, a, b.w3)
	return high, low
}

// MulLow returns the product of the lower halves of a and b.
func (a Int) MulLow(b Int) (product Int) {
	h00, l00 := bits.Mul64(a.w0, b.w0)
	h01, l01 := bits.Mul64(a.w0, b.w1)
	h10, l10 := bits.Mul64(a.w1, b.w0)
	h11, l11 := bits.Mul64(a.w1, b.w1)
	product, _ = Int{l00, h00, l11, h11}.Add(Int{0, l01, h01, 0})
	product, _ = product.Add(Int{0, l10, h10, 0})
	return product
}

// addRow returns the lowest word of t + a·word, and the rest.
func addRow(t, a Int, word uint64) (lowest uint64, rest Int) {
	h0, l0 := bits.Mul64(a.w0, word)
	h1, l1 := bits.Mul64(a.w1, word)
	h2, l2 := bits.Mul64(a.w2, word)
	h3, l3 := bits.Mul64(a.w3, word)
	t, carry := t.Add(Int{l0, l1, l2, l3})
	rest, _ = Int{t.w1, t.w2, t.w3, carry}.Add(Int{h0, h1, h2, h3})
	return t.w0, rest
}

// Shift returns the lowest n bits of a, and a without them. The count is from 1 to 63, and not secret.
func (a Int) Shift(n uint) (lowest uint64, rest Int) {
	down, up := n%64, -n%64
	return a.w0 << up >> up, Int{a.w0>>down | a.w1<<up, a.w1>>down | a.w2<<up, a.w2>>down | a.w3<<up, a.w3 >> down}
}

// Odd returns the lowest bit.
func (a Int) Odd() uint64 { return a.w0 & 1 }

// Zero returns 1 if a is zero, and 0 if not.
func (a Int) Zero() uint64 {
	_, borrow := bits.Sub64(a.w0|a.w1|a.w2|a.w3, 1, 0)
	return borrow
}

// Choose returns a if bit is 0, and b if it is 1.
func Choose(bit uint64, a, b Int) Int {
	mask := -bit
	return Int{a.w0 ^ mask&(a.w0^b.w0), a.w1 ^ mask&(a.w1^b.w1), a.w2 ^ mask&(a.w2^b.w2), a.w3 ^ mask&(a.w3^b.w3)}
}
