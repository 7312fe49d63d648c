package shard

import (
	"cmp"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
)

// publicChannels is the service that joins the channels' announcements to the node's, and to this machine's graph.
// It also sets the policies of single channels.
type publicChannels struct{ *host }

// start follows the loading of the channels. A machine's graph is not stored with them, so each leader gives it ours again.
func (s publicChannels) start(r *service.Registry) {
	service.Answer(r, s.setPolicy)
	if stored := s.env.Get([]byte(keyspace.NodeAnnouncement)); stored != nil {
		s.shared.NodeAnnouncement = codec.Stored[letters.NodeAnnounced](stored).Message()
	}
	s.repeatAll()
}

// nodeAnnounced takes the control group's letter.
func (s publicChannels) nodeAnnounced(m *letters.NodeAnnounced) {
	s.env.Put([]byte(keyspace.NodeAnnouncement), codec.Marshal(m))
	s.shared.NodeAnnouncement = m.Message()
	s.repeatAll()
}

func (s publicChannels) repeatAll() {
	for _, id := range s.Named.Routing() {
		if r := s.peers[id]; r != nil {
			for _, e := range s.table.UseAll(r) {
				s.publish(e.Routing.Gossip())
			}
		}
	}
}

func (s publicChannels) publish(messages []lnwire.Message) {
	if s.Announce != nil && len(messages) > 0 {
		s.env.After(func() { s.Announce(messages...) })
	}
}

// announced takes a channel's event.
func (s publicChannels) announced(e *entry, ev *events.Announced) {
	s.publish(ev.Messages)
	if ev.Fresh {
		s.tell(&letters.AnnounceNode{})
	}
	s.report(&op.ChannelAnnounced{Channel: e.Alias, Peer: e.Peer, ShortID: ev.Terms.PublicID, Policy: ev.Terms.Policy, Disabled: ev.Terms.Disabled})
}

func (s publicChannels) setPolicy(r *op.SetPolicy) any {
	e := s.table.Use(r.Channel)
	switch {
	case e == nil || !e.Stored() || e.Closed() || e.Recovers():
		return errNoSuchChannel()
	case !s.forwards():
		return op.Errorf(op.Unsupported, "this node does not forward")
	case r.Reset:
		channel.SetPolicy(e.Channel, nil)
		return e.View()
	}
	p := s.Policy
	if e.Routing != nil && e.Routing.Chosen != nil {
		p = *e.Routing.Chosen
	}
	channel.SetPolicy(e.Channel, &ln.Policy{
		BaseFee: *cmp.Or(r.BaseFee, &p.BaseFee), FeePPM: *cmp.Or(r.FeePPM, &p.FeePPM), ExpiryDelta: *cmp.Or(r.ExpiryDelta, &p.ExpiryDelta),
	})
	return e.View()
}

// census describes this shard's routing peers.
func (s publicChannels) census() (peers []op.RoutingPeer) {
	for _, id := range s.Named.Routing() {
		if !s.owns(id) {
			continue
		}
		p := op.RoutingPeer{ID: id}
		if r := s.peers[id]; r != nil {
			for _, e := range r.channels {
				if e.Listed() {
					p.Count(e.View())
				}
			}
		}
		peers = append(peers, p)
	}
	return peers
}
