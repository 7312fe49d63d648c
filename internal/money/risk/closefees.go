package risk

import "harborlane.example/spliced/internal/base/ln"

// Claims are the HTLC outputs of one channel that a force-close would have to resolve in time.
type Claims struct {
	// Successes counts the incoming ones, and Timeouts the forwards that we have offered.
	Successes, Timeouts int
	Amount              ln.Msat
}

// With adds one.
func (c Claims) With(amount ln.Msat, incoming bool) Claims {
	if incoming {
		c.Successes++
	} else {
		c.Timeouts++
	}
	c.Amount += amount
	return c
}

// Fees is what the wallet must have to get the commitment and the claims mined at PlannedRate, or in a dearer market.
// Successes share a transaction. Each timeout may need its own, since their lock times differ. A close spends no more than is at stake.
func (c Claims) Fees(market ln.FeeRate) ln.Sat {
	weight := Close{Outputs: c.Successes + c.Timeouts}.PackageWeight() + ln.Weight(c.Timeouts)*ClaimWeight
	if c.Successes > 0 {
		weight += ClaimWeight + ln.Weight(c.Successes-1)*BatchedWeight
	}
	return min(max(market, PlannedRate).Fee(weight), c.Amount.Sat())
}

// OneClose is the most that a channel with one HTLC needs.
func OneClose(market ln.FeeRate) ln.Sat {
	return Claims{}.With(ln.MaxMoney.Msat(), true).Fees(market)
}
