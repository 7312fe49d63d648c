// Package ln holds the amounts and identifiers that every other package shares.
package ln

// Sat is an amount in satoshis. It is signed because a splice can take money out.
type Sat int64

// Msat is an amount in thousandths of a satoshi.
type Msat int64

// MaxMoney is the most bitcoin that can exist. Amounts from outside are checked against it, so
// sums of them cannot overflow.
const MaxMoney Sat = 21_000_000 * 100_000_000

// Msat converts exactly.
func (s Sat) Msat() Msat { return Msat(s) * 1000 }

// Sat rounds toward zero.
func (m Msat) Sat() Sat { return Sat(m / 1000) }

// Weight is a transaction size in weight units.
type Weight int64

// FeeRate is a fee in satoshis per 1,000 weight units.
type FeeRate int64

// MinFeeRate is the least that relays: 1 sat/vB, allowing for rounding.
const MinFeeRate FeeRate = 253

// SatPerVByte converts from the unit that people use.
func SatPerVByte(rate float64) FeeRate { return FeeRate(rate*250 + 0.5) }

// SatPerVByte converts to the unit that people use.
func (r FeeRate) SatPerVByte() float64 { return float64(r) / 250 }

// Fee rounds up, so that the transaction pays at least the rate.
func (r FeeRate) Fee(w Weight) Sat { return Sat((int64(r)*int64(w) + 999) / 1000) }
