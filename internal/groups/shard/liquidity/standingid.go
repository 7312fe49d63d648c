package liquidity

import (
	"math/bits"

	"harborlane.example/spliced/internal/base/ln"
)

// A hub cannot see a payment's total, yet it must not pass on the first parts of one whose last will find no room. So an invoice
// writes its amount into the low bits of its standing order's id, in satoshis and rounded up by under 2%. Zero is no amount.
const (
	mantissaBits = 7
	amountBits   = mantissaBits + 5
	amountMask   = 1<<amountBits - 1
)

// withAmount returns the id that an invoice for an amount names.
func withAmount(order ln.ShortID, amount ln.Msat) ln.ShortID {
	sat := uint64(amount+999) / 1000
	shift := max(0, bits.Len64(sat)-mantissaBits)
	mantissa := (sat + 1<<shift - 1) >> shift
	if mantissa == 1<<mantissaBits {
		mantissa, shift = mantissa/2, shift+1
	}
	code := ln.ShortID(shift)<<mantissaBits | ln.ShortID(mantissa)
	if code > amountMask {
		code = 0
	}
	return standingID(order) | code
}

// standingID returns an id without its amount.
func standingID(named ln.ShortID) ln.ShortID { return named &^ amountMask }

// amountIn returns at least the amount that withAmount was given, or zero.
func amountIn(named ln.ShortID) ln.Msat {
	code := uint64(named & amountMask)
	return ln.Sat(code & (1<<mantissaBits - 1) << (code >> mantissaBits)).Msat()
}
