package channel

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/announce"
)

// Routing is the state of a channel that is public, or has ever had a forwarding policy of its own. Most channels have
// none, so its exported methods accept nil.
type Routing struct {
	// Chosen is the operator's policy for this channel. With none it follows the node's.
	Chosen *ln.Policy `cbor:"1,keyasint,omitzero"`
	// History has the policy that is in force.
	History htlc.Policies `cbor:"2,keyasint"`
	// Public is nil for a private channel.
	Public *announce.State `cbor:"3,keyasint,omitzero"`

	c *Channel
}

// makePublic is for a channel that is being opened.
func makePublic(c *Channel) {
	c.Routing = &Routing{History: htlc.Policies{Current: c.env.Policy, Grace: htlc.GossipGrace}, Public: new(announce.State), c: c}
}

// SetPolicy gives a channel a forwarding policy of its own. With nil it follows the node's again.
func SetPolicy(c *Channel, policy *ln.Policy) {
	if c.Routing == nil {
		c.Routing = &Routing{History: *c.env.Policies, c: c}
	}
	c.Routing.Chosen = policy
	c.Routing.applyPolicy()
}

// IsPublic reports whether the channel is announced, or will be.
func (r *Routing) IsPublic() bool { return r != nil && r.Public != nil }

// Announcing reports whether a public channel's latest funding is not yet well known to the network.
func (r *Routing) Announcing() bool { return r.IsPublic() && r.announcer().FollowsBlocks() }

// Policies is nil if the node's hold.
func (r *Routing) Policies() *htlc.Policies {
	if r == nil {
		return nil
	}
	return &r.History
}

// Terms returns what a refused payer should be told, or nil if the node's policy says it all.
func (r *Routing) Terms() *htlc.Terms {
	if r == nil {
		return nil
	}
	if r.Public != nil && r.Public.Terms.Timestamp != 0 {
		return new(r.Public.Terms)
	}
	terms := (*host)(r.c).Listing().Terms
	terms.Timestamp = uint32(r.c.env.Now.Unix())
	return &terms
}

// Gossip lists our announcements for the channel.
func (r *Routing) Gossip() []lnwire.Message {
	if !r.IsPublic() {
		return nil
	}
	return r.announcer().Gossip()
}

func (r *Routing) announcer() announce.Announcer {
	env := r.c.env
	return announce.Announcer{
		State: r.Public, Host: (*host)(r.c), Node: &env.Node, Chain: env.Chain, Self: env.NodeAnnouncement,
		Undated: env.DateUnknown != nil && env.DateUnknown(),
	}
}

func (r *Routing) wanted() ln.Policy { return *cmp.Or(r.Chosen, &r.c.env.Policy) }

// policyWaits returns until when the wanted policy must wait, or the zero time. Other nodes drop updates that come too
// often, so an announced channel changes its policy only once the grace of the last change is over.
func (r *Routing) policyWaits() (until time.Time) {
	if r.wanted() == r.History.Current || r.Public == nil || r.Public.Announced() == 0 {
		return until
	}
	return r.History.GraceEnds(r.c.env.Now)
}

func (r *Routing) applyPolicy() (wake time.Time) {
	wake = r.policyWaits()
	if wake.IsZero() && r.wanted() != r.History.Current {
		r.History.Change(r.wanted(), r.c.env.Now)
	}
	return wake
}

func (r *Routing) advance() (wake time.Time) {
	if r == nil || r.c.Gone() {
		return wake
	}
	wake = r.applyPolicy()
	if o := &r.c.Opening; r.Public == nil || !o.ReadySent || !o.ReadyGot {
		return wake
	}
	return group.Sooner(wake, r.announcer().Advance())
}

func (r *Routing) describe(v *op.Channel) {
	if r == nil {
		return
	}
	v.Routing = &op.Routing{Policy: r.History.Current, Chosen: r.Chosen, ChangeAt: r.policyWaits()}
	if p := r.Public; p != nil {
		v.Routing.Public, v.Routing.Announced, v.Routing.Disabled = true, p.Announced(), p.Terms.Disabled
	}
}

// Listing is for package announce.
func (h *host) Listing() announce.Listing {
	c := (*Channel)(h)
	t := termsOf(c)
	return announce.Listing{
		Terms:   htlc.Terms{Policy: t.Policy, Min: t.Min, Max: t.Max, Second: announce.IsSecond(c.env.Ring.NodeID(), c.Peer)},
		ShortID: cmp.Or(c.Funding.ShortID, c.Opening.ShortID), Closing: c.Closing.Wanted || !c.offChain(),
	}
}
