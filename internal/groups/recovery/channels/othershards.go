package channels

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// The chain does not show whose channel a lost close was, so its recovered channel may be on another shard than its peer. It
// needs that peer's backup, basepoints and preimages to collect HTLCs. So the two shards pass their talk on by mail.

// maxCloseBacklog keeps a peer's repeats out of a congested link. It says the same again on its next connection.
const maxCloseBacklog = 8192

// toRecovered goes from a peer's shard to the other slots that may have recovered one of its lost channels.
type toRecovered struct {
	Slots slot.Set    `cbor:"1,keyasint"`
	Peer  ln.NodeID   `cbor:"2,keyasint"`
	Lost  lostChannel `cbor:"3,keyasint"`
	// Message is empty, or what the peer has said about the close.
	Message []byte `cbor:"4,keyasint,omitempty"`
}

func (l *toRecovered) Addressees(*slot.Directory) slot.Set { return l.Slots }

func (l *toRecovered) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	part := *l
	part.Slots = l.Slots.Intersect(slots)
	return &part
}

// fromRecovered has a recovered channel's message for its peer.
type fromRecovered struct {
	Peer    ln.NodeID `cbor:"1,keyasint"`
	Message []byte    `cbor:"2,keyasint"`
}

func (l *fromRecovered) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return d.OfKey(l.Peer[:]), true
}

func init() { codec.Register(codec.Messages{710: &toRecovered{}, 711: &fromRecovered{}}) }

// otherShards is both ends of that.
type otherShards struct{ *lostChannels }

func (s otherShards) start(r *service.Registry) {
	service.OnEvent(r, s.hear)
	service.OnEvent(r, func(l *fromRecovered) {
		if r := s.Peer(l.Peer); r != nil {
			r.tellAboutClose(mailedMessage(l.Message))
			s.Flush(r)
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
func (s otherShards) introduce(channels []*lostChannel) {
	for _, lost := range channels {
		s.mail(lost, nil)
	}
}

// passOn takes a message for a channel that is not here, and reports whether its recovered channel may be elsewhere.
func (s otherShards) passOn(r *Peer, m lnwire.ChannelMessage) bool {
	if s.search == nil || !describesClose(m) {
		return false
	}
	channels := s.search.leads.lost(r.id)
	i := slices.IndexFunc(channels, func(lost *lostChannel) bool { return lost.Backup.ID == m.Channel() })
	return i >= 0 && s.mail(channels[i], lnwire.Encode(nil, m))
}

func (s otherShards) mail(lost *lostChannel, message []byte) (elsewhere bool) {
	if lost.Backup.PaymentKey == keys.ByPeer { // Such a close is found by its peer's shard alone.
		return false
	}
	letter := &toRecovered{Slots: s.claims.others(lost.Backup.PaymentKey), Peer: lost.peer, Lost: *lost, Message: message}
	for shard, part := range s.Slots.Divide(letter) {
		if s.Box.Backlog(shard) < maxCloseBacklog {
			s.Box.Send(shard, part)
		}
	}
	return len(letter.Slots) > 0
}

func (s otherShards) hear(l *toRecovered) {
	if s.search == nil {
		return
	}
	l.Lost.peer = l.Peer
	if unknown := s.Peer(ln.NodeID{}); unknown != nil {
		for _, e := range unknown.Channels() {
			s.identify(e, &l.Lost)
		}
	}
	holder := s.Peer(s.HolderOf(l.Peer))
	if holder == nil || len(l.Message) == 0 {
		return
	}
	m := mailedMessage(l.Message)
	if e := recoveredFor(holder, m); e != nil && e.Peer == l.Peer {
		s.Touch(e)
		if err := e.Receive(m); err != nil {
			s.Log.Debug("refused a message", "peer", l.Peer, "channel", e.Alias, "type", m.Type(), "reason", err)
		}
	}
}

// tellPeer sends what a closing channel has to say.
func (s otherShards) tellPeer(e *Channel, m lnwire.Message) {
	if e.peer.id == e.Peer {
		e.peer.tellAboutClose(m)
	} else {
		s.Box.Send(s.Slots.OwnerOfKey(e.Peer[:]), &fromRecovered{Peer: e.Peer, Message: lnwire.Encode(nil, m)})
	}
}

func (r *Peer) tellAboutClose(m lnwire.Message) {
	if conn := r.Conn(); conn != nil && conn.Init.Has(lnwire.Settlements) {
		conn.Out = append(conn.Out, m)
	}
}
