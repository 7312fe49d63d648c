package announce

import (
	"bytes"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	// Depth is the confirmations that BOLT 7 asks of a funding before it is announced.
	Depth = 6
	// repeats is at how many blocks a new announcement is sent again.
	repeats = 2
)

// half is one end's signatures on a channel_announcement.
type half struct {
	ShortID ln.ShortID      `cbor:"1,keyasint"`
	Node    curve.Signature `cbor:"2,keyasint"`
	Funding curve.Signature `cbor:"3,keyasint"`
}

// proof is a channel_announcement, less what the channel always knows. It outlives its funding after a splice.
type proof struct {
	Ours     half        `cbor:"1,keyasint"`
	Theirs   half        `cbor:"2,keyasint"`
	OurKey   curve.Point `cbor:"3,keyasint"`
	TheirKey curve.Point `cbor:"4,keyasint"`
	Capacity ln.Sat      `cbor:"5,keyasint"`
}

// IsSecond reports whether BOLT 7 lists a node after its peer.
func IsSecond(node, peer ln.NodeID) bool { return bytes.Compare(node[:], peer[:]) > 0 }

func (a Announcer) announcement(p *proof) *lnwire.ChannelAnnouncement {
	self, peer := a.Node.Ring.NodeID(), a.Host.Peer()
	us, them := 0, 1
	if IsSecond(self, peer) {
		us, them = 1, 0
	}
	m := &lnwire.ChannelAnnouncement{Chain: a.Chain, ShortID: p.Ours.ShortID}
	m.Nodes[us], m.FundingKeys[us], m.NodeSignatures[us], m.FundingSignatures[us] = self, p.OurKey, p.Ours.Node, p.Ours.Funding
	m.Nodes[them], m.FundingKeys[them], m.NodeSignatures[them], m.FundingSignatures[them] = peer, p.TheirKey, p.Theirs.Node, p.Theirs.Funding
	return m
}

// sign returns our half of the proof for the present funding, and the hash that both halves sign.
func (a Announcer) sign(id ln.ShortID) (*proof, [32]byte) {
	f := a.Host.Funding()
	p := &proof{Ours: half{ShortID: id}, OurKey: f.LocalKey, TheirKey: f.RemoteKey, Capacity: f.Capacity}
	hash := a.announcement(p).SigHash()
	a.Node.Curve.Sign(a.Node.Ring.NodeKey(), hash, &p.Ours.Node)
	a.Node.Curve.Sign(a.Host.FundingKey(f.KeyIndex), hash, &p.Ours.Funding)
	a.Node.Curve.Wait()
	return p, hash
}

// Greet begins a connection, and asks in our channel_reestablish for the signatures that we lack.
func (a Announcer) Greet(m *lnwire.ChannelReestablish) {
	a.session = session{}
	locked, id := m.FundingLocked, a.Host.Listing().ShortID
	if locked == nil {
		return
	}
	have := a.Announced() == id || a.Theirs != nil && a.Theirs.ShortID == id
	if !have || locked.TxID != a.Host.Funding().OutPoint.Hash {
		locked.Retransmit |= lnwire.RetransmitAnnouncement
	}
}

// Reestablish takes the peer's channel_reestablish. lnd may have asked already, by repeating its signatures.
func (a Announcer) Reestablish(m *lnwire.ChannelReestablish) {
	if m.FundingLocked != nil && m.FundingLocked.Retransmit&lnwire.RetransmitAnnouncement != 0 {
		a.session.asked = true
	}
}

// Receive keeps the peer's signatures until their funding is ours and deep enough. Ones for a funding that is already
// announced mean that the peer lacks ours. Those are answered once on a connection, so that two ends cannot answer each other for ever.
func (a Announcer) Receive(m *lnwire.AnnouncementSignatures) {
	s := &a.session
	switch {
	case m.ShortID != a.Announced():
		a.Theirs = &half{ShortID: m.ShortID, Node: m.NodeSignature, Funding: m.FundingSignature}
	case s.answered != m.ShortID:
		s.answered, s.asked = m.ShortID, true
	}
}

// exchangeSignatures reports whether it has completed a new announcement.
func (a Announcer) exchangeSignatures(l Listing) bool {
	if l.Closing || chain.Depth(a.Host.Funding().ConfirmedAt, a.Node.Height) < Depth {
		return false
	}
	s := &a.session
	send := a.Host.Online() && (s.asked || a.Announced() != l.ShortID && s.offered != l.ShortID)
	// A proof is completed only online, so that the peer has been sent our half at least once.
	complete := a.Host.Online() && a.Theirs != nil && a.Theirs.ShortID == l.ShortID
	if !send && !complete {
		return false
	}
	p, hash := a.sign(l.ShortID)
	if send {
		s.offered, s.asked = l.ShortID, false
		a.Host.Conn().Send(&lnwire.AnnouncementSignatures{On: a.Host.On(), ShortID: l.ShortID, NodeSignature: p.Ours.Node, FundingSignature: p.Ours.Funding})
	}
	if !complete {
		return false
	}
	p.Theirs, a.Theirs = *a.Theirs, nil
	if !a.Node.Verify(a.Host.Peer(), hash, p.Theirs.Node) || !a.Node.Verify(p.TheirKey, hash, p.Theirs.Funding) {
		a.Host.Conn().Send(&lnwire.Warning{On: a.Host.On(), Data: []byte("announcement_signatures has a wrong signature")})
		return false
	}
	a.Proof, a.Repeats = p, repeats
	return true
}
