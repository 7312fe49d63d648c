package htlcswitch

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onion"
)

// An invoice's route hint keeps the policy of the day on which it was written. So a former policy is honoured for
// a while, and after that a refusal tells the payer the present one. See journal/policy-changes.md.

// PolicyGrace is how long a former policy is honoured: the longest that a common wallet's invoices last by default.
const PolicyGrace = 7 * 24 * time.Hour

// policies is the stored history of the node's forwarding policy.
type policies struct {
	Current ln.Policy      `cbor:"1,keyasint,omitzero"`
	Former  []formerPolicy `cbor:"2,keyasint,omitzero"`
}

type formerPolicy struct {
	Policy   ln.Policy `cbor:"1,keyasint,omitzero"`
	Replaced time.Time `cbor:"2,keyasint,omitzero"`
}

// honoured allows for a date that came from a clock which was far ahead.
func (f formerPolicy) honoured(now time.Time) bool { return now.Sub(f.Replaced).Abs() < PolicyGrace }

// loadPolicies notes a change, if the settings differ from the last leader's.
func loadPolicies(env group.Env, configured ln.Policy) policies {
	key := []byte(keyspace.Policies)
	p := load[policies](env, key)
	switch {
	case p == nil:
		p = new(policies)
	case p.Current == configured:
		return *p
	default:
		p.Former = slices.DeleteFunc(p.Former, func(f formerPolicy) bool { return f.Policy == configured || !f.honoured(env.Now()) })
		p.Former = append(p.Former, formerPolicy{p.Current, env.Now()})
	}
	p.Current = configured
	env.Put(key, codec.Marshal(p))
	return *p
}

// leastFee is the lowest that any honoured policy asks.
func (sw *Switch) leastFee(amount ln.Msat) ln.Msat {
	least := sw.policies.Current.Fee(amount)
	for _, f := range sw.policies.Former {
		if f.honoured(sw.env.Now()) {
			least = min(least, f.Policy.Fee(amount))
		}
	}
	return least
}

// LeastExpiryDelta is the lowest that any honoured policy asks. A channel with the claim window adds that to it.
func (sw *Switch) LeastExpiryDelta() uint16 {
	least := sw.policies.Current.ExpiryDelta
	for _, f := range sw.policies.Former {
		if f.honoured(sw.env.Now()) {
			least = min(least, f.Policy.ExpiryDelta)
		}
	}
	return least
}

// carriesUpdate reports whether a failure is sent with a channel_update. BOLT 4 makes that optional, but lnd cannot read
// these without one, and then avoids the whole node. It can read temporary_channel_failure, which is too common to sign.
func carriesUpdate(code onion.Code) bool {
	return code == onion.FeeInsufficient || code == onion.IncorrectExpiry || code == onion.ExpiryTooSoon || code == onion.AmountBelowMinimum
}

// updateFor states terms that will do for a channel. It may live on another shard, so they allow for a claim
// window, name no limits on amounts, and leave the direction unset.
func (sw *Switch) updateFor(channel ln.ShortID) *lnwire.ChannelUpdate {
	u := &lnwire.ChannelUpdate{
		Chain: sw.cfg.Chain, ShortID: channel, Timestamp: uint32(sw.env.Now().Unix()),
		MessageFlags: lnwire.UpdateMustBeOne | lnwire.UpdateDontForward,
		Policy:       sw.policies.Current, HTLCMinimum: 1, HTLCMaximum: uint64(ln.MaxMoney.Msat()),
	}
	u.Policy.ExpiryDelta += bolt3.ClaimWindow
	if channel.IsOrder() { // its payee pays
		u.Policy.BaseFee, u.Policy.FeePPM = 0, 0
	}
	b := sw.env.Curve()
	b.Sign(sw.key, u.SigHash(), &u.Signature)
	b.Wait()
	return u
}
