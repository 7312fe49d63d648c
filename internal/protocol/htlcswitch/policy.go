package htlcswitch

import (
	"cmp"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A forward's fee and expiry delta are checked by the shard of the outgoing channel, since that channel may have a
// policy of its own. The check is made once, when the offer first reaches that shard.

// loadPolicies notes a change, if the settings differ from the last leader's.
func loadPolicies(env group.Env, configured ln.Policy, formerDelta uint16) htlc.Policies {
	key := []byte(keyspace.Policies)
	p := switchkit.Load[htlc.Policies](env, key)
	switch {
	case p == nil:
		p = &htlc.Policies{Current: configured}
		if formerDelta != 0 {
			p.Current.ExpiryDelta = formerDelta
			p.Change(configured, env.Now())
		}
	case p.Current == configured:
		return *p
	default:
		p.Change(configured, env.Now())
	}
	env.Put(key, codec.Marshal(p))
	return *p
}

// Reprice changes the node's fees while the shard runs.
func (sw *Switch) Reprice(policy, trampoline ln.Policy) {
	sw.cfg.Policy, sw.cfg.Trampoline = policy, trampoline
	sw.policies = loadPolicies(sw.env, policy, 0)
	sw.policies.StrictDelta = sw.cfg.StrictDelta
	sw.payer.Reprice(trampoline)
}

// Policies returns those of the node, which hold for a channel that has none of its own.
func (sw *Switch) Policies() *htlc.Policies { return &sw.policies }

// feeField tells the refusal of a fee from that of an expiry delta.
const feeField = "fee"

var (
	errLowFee     = &op.Error{Code: op.NoRoute, Field: feeField, Message: "the fee is too low"}
	errShortDelta = op.Errorf(op.NoRoute, "the expiry delta is too small")
)

// checkPolicy refuses a forward that leaves us too little fee or time.
func (sw *Switch) checkPolicy(o *htlc.Outgoing) *op.Error {
	slack := htlc.Slack(o.Origin)
	if o.Origin[0] != htlc.OriginForward || slack == 0 { // a release that stored no slack checked the offer before mailing it
		return nil
	}
	if !sw.cfg.Forwards || sw.shard.IsPlace(o.Channel) { // it is refused, or comes again under an alias
		return nil
	}
	channel := cmp.Or(sw.fallbackFor(o.Channel), o.Channel)
	p := sw.channels.OwnPolicies(channel)
	if p == nil {
		p = &sw.policies
	}
	switch f, now := switchkit.ReadForward(o.Origin), sw.env.Now(); {
	case f.Fee < p.LeastFee(f.Amount, now) && !channel.IsOrder(): // an order's payee pays
		return errLowFee
	case slack < int32(p.LeastExpiryDelta(now)):
		return errShortDelta
	}
	return nil
}

// fallbackFor returns the channel whose terms hold for a standing order, or zero for any other id.
func (sw *Switch) fallbackFor(id ln.ShortID) ln.ShortID {
	if !id.IsOrder() {
		return 0
	}
	return sw.channels.FallbackFor(id)
}

// carriesUpdate reports whether a failure is sent with a channel_update. BOLT 4 makes that optional, but lnd cannot read
// these without one, and then avoids the whole node. It can read temporary_channel_failure, which is too common to sign.
func carriesUpdate(code onion.Code) bool {
	return code == onion.FeeInsufficient || code == onion.IncorrectExpiry || code == onion.ExpiryTooSoon || code == onion.AmountBelowMinimum
}

// ownTerms returns the unsigned channel_update of a channel of this shard that has a policy of its own, or nil.
func (sw *Switch) ownTerms(channel ln.ShortID) *htlc.Terms {
	if channel == 0 {
		return nil
	}
	if named := sw.fallbackFor(channel); named != 0 { // The payer's shard would take it for an order whose payee pays.
		return cmp.Or(sw.channels.OwnTerms(named), sw.nodeTerms())
	}
	return sw.channels.OwnTerms(sw.aliasOf(channel))
}

// nodeTerms hold for a channel of any shard, so they allow for a claim window, name no limits on amounts, and leave the direction unset.
func (sw *Switch) nodeTerms() *htlc.Terms {
	terms := &htlc.Terms{Policy: sw.policies.Current, Min: 1, Max: ln.MaxMoney.Msat(), Timestamp: uint32(sw.env.Now().Unix())}
	terms.Policy.ExpiryDelta += bolt3.ClaimWindow
	return terms
}

// maxSignedUpdates bounds the signatures that are kept, so that a run of refusals for one channel needs only one.
const maxSignedUpdates = 1024

// updateFor signs a channel's terms under the id that the payer used. If it has none of its own, the node's will do.
func (sw *Switch) updateFor(channel ln.ShortID, terms *htlc.Terms) *lnwire.ChannelUpdate {
	if terms == nil {
		terms = sw.nodeTerms()
		if sw.IsPublic(channel) { // It must not replace that channel's own in anybody's graph.
			terms.Timestamp = 1
		}
		if channel.IsOrder() { // its payee pays
			terms.Policy.BaseFee, terms.Policy.FeePPM = 0, 0
		}
	}
	u := terms.Update(sw.cfg.Chain, channel)
	hash := u.SigHash()
	if sig, ok := sw.signedUpdates[hash]; ok {
		u.Signature = sig
		return u
	}
	b := sw.env.Curve()
	b.Sign(sw.shard.Key, hash, &u.Signature)
	b.Wait()
	if sw.signedUpdates == nil || len(sw.signedUpdates) >= maxSignedUpdates {
		sw.signedUpdates = map[[32]byte]curve.Signature{}
	}
	sw.signedUpdates[hash] = u.Signature
	return u
}
