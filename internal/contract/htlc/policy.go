package htlc

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Payers learn a forwarding policy from an invoice's route hint or from gossip, and either may be out of date. So a former
// policy is honoured for a while, and after that a refusal tells the payer the present one. See journal/policy-changes.md.
const (
	// HintGrace is that time for a private channel: the longest that a common wallet's invoices last by default.
	HintGrace = 7 * 24 * time.Hour
	// GossipGrace is that time for a public channel, as BOLT 7 suggests.
	GossipGrace = 10 * time.Minute
)

// maxFormer bounds what a script that changes fees all day can add to each payment's work. The oldest go first.
const maxFormer = 16

// MaxOwnPolicy bounds the policy of a single channel. After a restore, a node has only the amounts by which to match the two
// HTLCs of a lost forward, so it must know how far they can differ.
var MaxOwnPolicy = ln.Policy{BaseFee: 10_000, FeePPM: 10_000, ExpiryDelta: 1008}

// Policies is the forwarding policy of a node or of a channel, with those that it has recently replaced.
type Policies struct {
	Current ln.Policy      `cbor:"1,keyasint,omitzero"`
	Former  []formerPolicy `cbor:"2,keyasint,omitempty"`
	// Grace is how long a former one is honoured. Zero means HintGrace.
	Grace time.Duration `cbor:"3,keyasint,omitzero"`
	// StrictDelta honours no former expiry delta. It comes from the settings.
	StrictDelta bool `cbor:"-"`
}

type formerPolicy struct {
	Policy   ln.Policy `cbor:"1,keyasint,omitzero"`
	Replaced time.Time `cbor:"2,keyasint,omitzero"`
}

// honours allows for a date that came from a clock which was far ahead.
func (p *Policies) honours(f formerPolicy, now time.Time) bool {
	return now.Sub(f.Replaced).Abs() < cmp.Or(p.Grace, HintGrace)
}

// Change replaces the current policy.
func (p *Policies) Change(next ln.Policy, now time.Time) {
	kept := slices.DeleteFunc(slices.Clone(p.Former), func(f formerPolicy) bool { return f.Policy == next || !p.honours(f, now) })
	kept = kept[max(0, len(kept)+1-maxFormer):]
	p.Current, p.Former = next, append(kept, formerPolicy{p.Current, now})
}

// GraceEnds is when the policy that was last replaced stops being honoured. It is zero if that has passed.
func (p *Policies) GraceEnds(now time.Time) time.Time {
	if n := len(p.Former); n > 0 && p.honours(p.Former[n-1], now) {
		return p.Former[n-1].Replaced.Add(cmp.Or(p.Grace, HintGrace))
	}
	return time.Time{}
}

// LeastFee is the lowest that any honoured policy asks.
func (p *Policies) LeastFee(amount ln.Msat, now time.Time) ln.Msat {
	least := p.Current.Fee(amount)
	for _, f := range p.Former {
		if p.honours(f, now) {
			least = min(least, f.Policy.Fee(amount))
		}
	}
	return least
}

// LeastExpiryDelta is the lowest that any honoured policy asks. A channel with the claim window adds that to it.
// It is never under half of the current one, since a delta is raised for safety and a thief would choose the lowest.
func (p *Policies) LeastExpiryDelta(now time.Time) uint16 {
	least := p.Current.ExpiryDelta
	if p.StrictDelta {
		return least
	}
	for _, f := range p.Former {
		if p.honours(f, now) {
			least = min(least, f.Policy.ExpiryDelta)
		}
	}
	return max(least, p.Current.ExpiryDelta-p.Current.ExpiryDelta/2)
}
