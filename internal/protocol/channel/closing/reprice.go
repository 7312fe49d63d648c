package closing

// A close to an address has no output of ours for a child to spend. But the fee is negotiated afresh whenever the channel
// is re-established, at the opener's estimate, and a higher one replaces the transaction.

// repriceAfter is how many blocks may leave such a close out.
const repriceAfter = 3

// Outpriced reports whether the market has left the close behind, by enough for a replacement to relay.
func (c *Cooperative) Outpriced() bool {
	if c.Payout == nil || c.phase != feeAgreed || c.Forced || c.host.Standing().Spent || c.node.Height < c.node.Tip {
		return false
	}
	market, _ := c.fees()
	return c.node.Height >= c.agreedAt+repriceAfter && market >= c.Fee+c.leastFee()
}
