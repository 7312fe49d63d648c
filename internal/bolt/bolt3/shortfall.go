package bolt3

import "harborlane.example/spliced/internal/base/ln"

// Shortfall is what the opener's balance lacks to pay for a commitment at the least rate that relays.
// Updates that cross can bring that about. BOLT 3 takes it off the fee, which leaves a commitment that
// cannot be published. Here the other side's output makes it up.
func Shortfall(opener ln.Sat, untrimmed int) ln.Sat {
	return max(0, Cost(ln.MinFeeRate, untrimmed)-opener)
}
