package op

import "harborlane.example/spliced/internal/base/ln"

// Prices are the fees that an operator can change while a machine runs.
type Prices struct {
	Forwarding, Trampoline, Liquidity Price
}

// Price is a base fee and a proportional one. For liquidity, the base is the least fee.
type Price struct {
	Base ln.Msat
	PPM  uint32
}

// In returns a policy with these fees.
func (p Price) In(policy ln.Policy) ln.Policy {
	policy.BaseFee, policy.FeePPM = p.Base, p.PPM
	return policy
}

// TrampolineIn is In for a trampoline's policy, which stays zero on a node that does not relay.
func (p *Prices) TrampolineIn(policy ln.Policy) ln.Policy {
	if policy == (ln.Policy{}) {
		return policy
	}
	return p.Trampoline.In(policy)
}
