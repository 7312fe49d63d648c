package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A node that has lost its state needs the peer's per-commitment point to spend an HTLC. BOLT 2 does not make the peer repeat
// it, and Core Lightning does not. So while a channel with another implementation has HTLCs, our backup with that peer has the points.
// No standard message repeats the basepoints either, which a recovered channel lacks, so it has those too.

// peerPoints are those of the commitments that the peer holds, or is signed next.
type peerPoints struct {
	Channel ln.ChannelID   `cbor:"1,keyasint"`
	Points  [2]curve.Point `cbor:"2,keyasint"`
	// These are what a spliced peer would send in close_details.
	HTLC    curve.Point `cbor:"3,keyasint"`
	Delayed curve.Point `cbor:"4,keyasint"`
	Delay   uint16      `cbor:"5,keyasint"`
	// Offers are the channel.OwnOffers.
	Offers []onchain.PeerReport `cbor:"6,keyasint,omitempty"`
	// Signed is the channel.OwnSigned.
	Signed onchain.SignedCommitment `cbor:"7,keyasint,omitzero"`
}

// give passes them to their channel, or to its recovered channel.
func (p *peerPoints) give(e *Channel) {
	channel.RecallPoints(e.Channel, p.Points)
	channel.RecallOffers(e.Channel, p.Offers)
	channel.RecallSigned(e.Channel, p.Signed)
	channel.RecallBasepoints(e.Channel, p.HTLC, p.Delayed, p.Delay)
}

// pointsOf returns a copy, or nil.
func (c *custody) pointsOf(id ln.ChannelID) *peerPoints {
	for _, p := range c.points {
		if p.value.Channel == id {
			return new(p.value)
		}
	}
	return nil
}

// maxPointed is how many channels' points fit in a blob, beside half of maxBackups.
const maxPointed = 160

// Up to maxOffering channels leave room for maxOffers each. The points of any more come first.
const maxOffering, maxOffers = 16, 16

// The maxSigning channels that have changed last leave room for the signatures of maxSigned HTLCs each.
const maxSigning, maxSigned = 4, 16

func (e *Channel) mayAddToBlob() bool {
	r := e.peer
	return e.isBackedUp && e.Online() && r.Conn().Init.Has(lnwire.ProvideStorage) && len(r.custody.held) <= maxBackups/2
}

// backUpPoints follows each advance of a channel.
func (s *peerStorage) backUpPoints(e *Channel) {
	r := e.peer
	if !e.Foreign || !e.HasHTLCs() || !e.mayAddToBlob() {
		return
	}
	now, c := peerPoints{e.ID, channel.PeerPoints(e.Channel), e.Remote.HTLC, e.Remote.Delayed, e.Remote.Delay, nil, channel.OwnSigned(e.Channel, maxSigned)}, &r.custody
	if len(c.points) < maxOffering {
		now.Offers = channel.OwnOffers(e.Channel, maxOffers)
	}
	held := c.pointsOf(e.ID)
	sameHTLCs := held != nil && slices.Equal(held.Offers, now.Offers) && held.Signed.Equal(&now.Signed)
	if sameHTLCs && held.Points == now.Points {
		return
	}
	c.points = append(slices.DeleteFunc(c.points, func(p *encoded[peerPoints]) bool { return p.value.Channel == e.ID }), encode(now))
	c.points = c.points[max(0, len(c.points)-maxPointed):]
	dropSigned(c.points[:max(0, len(c.points)-maxSigning)])
	if len(c.points) > maxOffering {
		dropOffers(c.points)
	}
	// After a revocation the peer holds only a commitment whose point it has already. The next is needed once we sign.
	c.changed = true
	c.due = c.due || !sameHTLCs || held.Points[1] != now.Points[0] || channel.AwaitsRevocation(e.Channel)
}

func dropSigned(all []*encoded[peerPoints]) {
	for i, p := range all {
		if len(p.value.Signed.Sigs) > 0 {
			less := p.value
			less.Signed = onchain.SignedCommitment{}
			all[i] = encode(less)
		}
	}
}

func dropOffers(all []*encoded[peerPoints]) {
	for i, p := range all {
		if len(p.value.Offers) > 0 {
			less := p.value
			less.Offers = nil
			all[i] = encode(less)
		}
	}
}

// writing puts a changed blob at the head of a write, so that the peer has a point before any signature that uses it.
func (s *peerStorage) writing(r *Peer) {
	if conn := r.Conn(); conn != nil && (r.custody.due || conn.Urgent()) {
		others := slices.DeleteFunc(conn.Out, func(m lnwire.Message) bool { return m.Type() == lnwire.TypePeerStorage })
		conn.Out = slices.Insert(others, 0, lnwire.Message(&lnwire.PeerStorage{Blob: s.sealBackups(r)}))
	}
}

// recallPoints gives the closing channels theirs, from a blob that the peer has returned.
func (s *peerStorage) recallPoints(r *Peer) {
	for _, p := range r.custody.points {
		if e := r.Find(p.value.Channel); e != nil {
			s.Touch(e)
			p.value.give(e)
		}
	}
}
