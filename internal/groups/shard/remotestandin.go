package shard

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// The chain does not show whose channel a lost close was, so its stand-in may be on another shard than its peer. It
// needs that peer's backup, basepoints and preimages to collect HTLCs. So the two shards pass their talk on by mail.

// maxStandInBacklog keeps a peer's repeats out of a congested link. It says the same again on its next connection.
const maxStandInBacklog = 8192

// toStandIn goes from a peer's shard to the other slots that may have the stand-in for one of its lost channels.
type toStandIn struct {
	Slots slot.Set    `cbor:"1,keyasint"`
	Peer  ln.NodeID   `cbor:"2,keyasint"`
	Lost  lostChannel `cbor:"3,keyasint"`
	// Message is empty, or what the peer has said about the close.
	Message []byte `cbor:"4,keyasint,omitempty"`
}

func (l *toStandIn) Addressees(*slot.Directory) slot.Set { return l.Slots }

func (l *toStandIn) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	part := *l
	part.Slots = l.Slots.Intersect(slots)
	return &part
}

// fromStandIn has a stand-in's message for its peer.
type fromStandIn struct {
	Peer    ln.NodeID `cbor:"1,keyasint"`
	Message []byte    `cbor:"2,keyasint"`
}

func (l *fromStandIn) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfKey(l.Peer[:]), true }

func init() { codec.Register(codec.Messages{710: &toStandIn{}, 711: &fromStandIn{}}) }

// remoteStandIns is both ends of that.
type remoteStandIns struct{ *lostChannels }

func (s remoteStandIns) start(r *service.Registry) {
	service.OnEvent(r, s.hear)
	service.OnEvent(r, func(l *fromStandIn) {
		if r := s.peers[l.Peer]; r != nil {
			r.tellAboutClose(mailedMessage(l.Message))
			s.flush(r)
		}
	})
}

func mailedMessage(data []byte) lnwire.ChannelMessage {
	m, err := lnwire.Decode(data)
	if err != nil {
		panic(fmt.Errorf("a message that another shard has encoded: %w", err))
	}
	return m.(lnwire.ChannelMessage)
}

// introduce sends the backups of a peer's lost channels.
func (s remoteStandIns) introduce(channels []*lostChannel) {
	for _, lost := range channels {
		s.mail(lost, nil)
	}
}

// passOn takes a message for a channel that is not here, and reports whether its stand-in may be elsewhere.
func (s remoteStandIns) passOn(r *remote, m lnwire.ChannelMessage) bool {
	if s.search == nil || !describesClose(m) {
		return false
	}
	channels := s.search.leads.lost(r.id)
	i := slices.IndexFunc(channels, func(lost *lostChannel) bool { return lost.Backup.ID == m.Channel() })
	return i >= 0 && s.mail(channels[i], lnwire.Encode(nil, m))
}

func (s remoteStandIns) mail(lost *lostChannel, message []byte) (elsewhere bool) {
	if lost.Backup.PaymentKey == keys.ByPeer { // Such a close is found by its peer's shard alone.
		return false
	}
	letter := &toStandIn{Slots: s.claims.others(lost.Backup.PaymentKey), Peer: lost.peer, Lost: *lost, Message: message}
	for shard, part := range s.slots.Divide(letter) {
		if s.box.Backlog(shard) < maxStandInBacklog {
			s.box.Send(shard, part)
		}
	}
	return len(letter.Slots) > 0
}

func (s remoteStandIns) hear(l *toStandIn) {
	if s.search == nil {
		return
	}
	l.Lost.peer = l.Peer
	if unknown := s.peers[ln.NodeID{}]; unknown != nil {
		for _, e := range slices.Clone(unknown.channels) {
			s.identify(e, &l.Lost)
		}
	}
	holder := s.peers[s.holderOf(l.Peer)]
	if holder == nil || len(l.Message) == 0 {
		return
	}
	m := mailedMessage(l.Message)
	if e := standInFor(holder, m); e != nil && e.Peer == l.Peer {
		s.table.Touch(e)
		if err := e.Receive(m); err != nil {
			s.Log.Debug("refused a message", "peer", l.Peer, "channel", e.Alias, "type", m.Type(), "reason", err)
		}
	}
}

// tellPeer sends what a closing channel has to say.
func (s remoteStandIns) tellPeer(e *entry, m lnwire.Message) {
	if e.remote.id == e.Peer {
		e.remote.tellAboutClose(m)
	} else {
		s.box.Send(s.slots.OwnerOfKey(e.Peer[:]), &fromStandIn{Peer: e.Peer, Message: lnwire.Encode(nil, m)})
	}
}

func (r *remote) tellAboutClose(m lnwire.Message) {
	if conn := r.conn; conn != nil && conn.Init.Has(lnwire.Settlements) {
		conn.Out = append(conn.Out, m)
	}
}
