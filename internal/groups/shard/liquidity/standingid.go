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

// amountIn returns zero for no amount. Otherwise it is at least what withAmount was given, and at most what forParts was.
func amountIn(named ln.ShortID) ln.Msat {
	mantissa, shift := uint64(named&(1<<mantissaBits-1)), uint64(named&amountMask)>>mantissaBits
	if isForParts(named) && shift == 1 {
		return 0
	} else if isForParts(named) {
		mantissa = mantissa&^twinBit | topBit
	}
	return ln.Sat(mantissa << shift).Msat()
}

// A shifted mantissa has its top bit set. An id without it is for a payment that may need several channels, and then has
// the amount rounded down, or a shift of 1 for none. Its lowest bit only tells it from its twin. A hub of 0.6.0 reads a smaller amount.
const topBit, twinBit = 1 << (mantissaBits - 1), 1

// forParts is withAmount for such a payment.
func forParts(order ln.ShortID, amount ln.Msat) ln.ShortID {
	sat := uint64(amount.Sat())
	shift := bits.Len64(sat) - mantissaBits
	if shift <= 1 || shift > amountMask>>mantissaBits {
		return standingID(order) | 1<<mantissaBits
	}
	return standingID(order) | ln.ShortID(shift<<mantissaBits) | ln.ShortID(sat>>shift)&^(topBit|twinBit)
}

func isForParts(named ln.ShortID) bool {
	return named&amountMask>>mantissaBits > 0 && named&topBit == 0
}

// HintsTo returns the route hints of an invoice that names a standing order. One that may need parts names it twice, since
// a spliced payer splits only between several hints.
func HintsTo(standing ln.Hop) [][]ln.Hop {
	if !isForParts(standing.Channel) {
		return [][]ln.Hop{{standing}}
	}
	twin := standing
	twin.Channel |= twinBit
	return [][]ln.Hop{{standing}, {twin}}
}
