package channel

import (
	"cmp"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// told is the last channel_update that we made for the peer.
type told struct {
	Terms `cbor:"1,keyasint"`
	// Round is the last commitment that we had signed. The peer has the update once it holds a later one.
	Round uint64 `cbor:"2,keyasint"`
}

// termsOf returns what payers should be told of a channel now.
func termsOf(c *Channel) Terms {
	policy, most := c.env.Policy, ln.Msat(min(uint64(c.Funding.Capacity.Msat()), c.Remote.MaxInFlight))
	if c.Routing != nil {
		policy = c.Routing.History.Current
	}
	format := c.Format
	if c.session != nil && !c.Routing.IsPublic() { // gossip must not follow each connection
		format = commitments.FormatFor(c.session.conn.Init)
	}
	return Terms{Policy: withWindow(policy, format), Min: min(max(1, c.Remote.MinHTLC), most), Max: most}
}

// announcePolicy keeps the peer's route hints for a private channel right.
func (s *session) announcePolicy() {
	c := s.c
	// The peer chooses the id. An update for that of a public channel of ours would pass for that channel's.
	if c.Opening.Unpaid() || c.Routing.IsPublic() || !c.Hint.Channel.IsAlias() && c.env.IsPublic(c.Hint.Channel) {
		return
	}
	if c.Routing != nil {
		c.Routing.applyPolicy()
	}
	terms := termsOf(c)
	if c.Told.Terms != terms {
		c.Told, s.told = told{Terms: terms, Round: c.commits.RemoteNumber()}, false
	}
	if !s.told && c.commits.AckedNumber() <= c.Told.Round {
		s.told = true
		c.send(ChannelUpdate(c.env.Curve, c.env.Ring, c.env.Chain, c.Hint.Channel, c.Peer, terms, c.env.Now))
	}
}

// GoesBy reports whether a channel_update with that id is about this channel. Zero stands for the ids that it lacks.
func (c *Channel) GoesBy(id ln.ShortID) bool {
	return id != 0 && (id == c.Alias || id == c.Hint.Channel || id == c.Opening.ShortID || id == c.Funding.ShortID)
}

// ReceivePolicy takes the peer's channel_update for an id that the channel GoesBy. The connection vouches
// for it, so its signature needs no check.
func (c *Channel) ReceivePolicy(m *lnwire.ChannelUpdate) {
	self := c.env.Ring.NodeID()
	peerIsSecond := string(c.Peer[:]) > string(self[:])
	if (m.ChannelFlags&lnwire.UpdateFromSecondNode != 0) == peerIsSecond {
		c.Hint.Policy = m.Policy
	}
}

// answerTo lets payments name the channel by a place in the chain, from now on. BOLT 2 forbids that
// when the channel's type has aliases, since it would let anyone probe for the funding output.
func (c *Channel) answerTo(id ln.ShortID) {
	if !c.Opening.Aliased {
		c.raise(&events.Placed{ShortID: id})
	}
}

// PolicyToward returns our terms for a forward to a peer.
func (env *Env) PolicyToward(peer *lnwire.Init) ln.Policy {
	return withWindow(env.Policy, commitments.FormatFor(peer))
}

// withWindow adds any claim window to the expiry delta. A payee can claim for as long as the window lasts, so the
// incoming HTLC must outlast that too.
func withWindow(policy ln.Policy, format commitments.Format) ln.Policy {
	policy.ExpiryDelta += uint16(risk.Window(format.HasWindow()))
	return policy
}

// ErrShortDelta refuses a forward that CoversDelta does not pass.
var ErrShortDelta = op.Errorf(op.NoRoute, "the payment's expiries leave too few blocks for the claim window")

// CoversDelta reports whether an offer to a peer leaves our delta and any window. Our own payments need none.
func (env *Env) CoversDelta(peer *lnwire.Init, o *htlc.Outgoing) bool {
	return env.coversDelta(nil, peer, o)
}

// coversDelta takes the policies of a channel that has its own.
func (env *Env) coversDelta(own *htlc.Policies, peer *lnwire.Init, o *htlc.Outgoing) bool {
	window := risk.Window(commitments.FormatFor(peer).HasWindow())
	// The switch has checked the delta without the window, by the policy of the day on which the forward came. A
	// relay's part names no channel, so it has been checked only against the node's.
	if !htlc.IsForward(o.Origin) || window == 0 && !htlc.IsPart(o.Origin) {
		return true
	}
	return htlc.Slack(o.Origin) >= env.leastSlack(own, peer)
}

func (env *Env) leastSlack(own *htlc.Policies, peer *lnwire.Init) int32 {
	return int32(cmp.Or(own, env.Policies).LeastExpiryDelta(env.Now)) + risk.Window(commitments.FormatFor(peer).HasWindow())
}
