package shard

import (
	"slices"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
)

// A node that has lost its state needs the peer's per-commitment point to spend an HTLC. BOLT 2 does not make the peer repeat
// it, and Core Lightning does not. So while a channel with another implementation has HTLCs, our backup with that peer has the points.
// No standard message repeats the basepoints either, which a stand-in lacks, so it has those too.

// peerPoints are those of the commitments that the peer holds, or is signed next.
type peerPoints struct {
	Channel ln.ChannelID   `cbor:"1,keyasint"`
	Points  [2]curve.Point `cbor:"2,keyasint"`
	// These are what a spliced peer would send in close_details.
	HTLC    curve.Point `cbor:"3,keyasint"`
	Delayed curve.Point `cbor:"4,keyasint"`
	Delay   uint16      `cbor:"5,keyasint"`
	// Offers are the channel.OwnOffers.
	Offers []onchain.Testimony `cbor:"6,keyasint,omitempty"`
	// Signed is the channel.OwnSigned.
	Signed onchain.SignedCommitment `cbor:"7,keyasint,omitzero"`
}

// give passes them to their channel, or to its stand-in.
func (p *peerPoints) give(e *entry) {
	channel.RecallPoints(e.Channel, p.Points)
	channel.RecallOffers(e.Channel, p.Offers)
	channel.RecallSigned(e.Channel, p.Signed)
	channel.RecallBasepoints(e.Channel, p.HTLC, p.Delayed, p.Delay)
}

// pointedBlob is what a blob holds if it has any, or a keyHint. It came with format 8. Any other holds only the list of Backups.
type pointedBlob struct {
	Backups []onchain.Backup `cbor:"1,keyasint"`
	Points  []peerPoints     `cbor:"2,keyasint"`
	Hints   []keyHint        `cbor:"3,keyasint,omitempty"`
	Untold  []untold         `cbor:"4,keyasint,omitempty"`
}

func (c *custody) encode() []byte {
	if len(c.points)+len(c.hints)+len(c.untold) == 0 {
		return codec.Marshal(c.held)
	}
	if plain := codec.Marshal(&pointedBlob{c.held, c.points, c.hints, c.untold}); len(plain) <= roomyBlob {
		return plain
	}
	points := slices.Clone(c.points)
	for i := range points {
		points[i].Signed = onchain.SignedCommitment{}
	}
	return codec.Marshal(&pointedBlob{c.held, points, c.hints, nil})
}

// roomyBlob is the size past which a blob goes without signatures and preimages. The limits on the rest leave no room for them.
const roomyBlob = 32 << 10

func (c *custody) decode(plain []byte) (ok bool) {
	var blob pointedBlob
	if codec.Unmarshal(plain, &blob.Backups) != nil && codec.Unmarshal(plain, &blob) != nil {
		return false
	}
	c.held, c.points, c.hints, c.untold = blob.Backups, blob.Points, blob.Hints, blob.Untold
	return true
}

// pointsOf returns a copy, or nil.
func (c *custody) pointsOf(id ln.ChannelID) *peerPoints {
	for _, p := range c.points {
		if p.Channel == id {
			return &p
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

func (e *entry) mayAddToBlob() bool {
	r := e.remote
	return e.isBackedUp && e.Online() && r.conn.Init.Has(lnwire.ProvideStorage) && format.Active() >= 8 && len(r.custody.held) <= maxBackups/2
}

// backUpPoints follows each advance of a channel.
func (s *peerStorage) backUpPoints(e *entry) {
	r := e.remote
	if !e.Foreign || !e.HasHTLCs() || !e.mayAddToBlob() {
		return
	}
	now, c := peerPoints{e.ID, channel.PeerPoints(e.Channel), e.Remote.HTLC, e.Remote.Delayed, e.Remote.Delay, nil, channel.OwnSigned(e.Channel, maxSigned)}, &r.custody
	if len(c.points) < maxOffering {
		now.Offers = channel.OwnOffers(e.Channel, maxOffers)
	}
	if held := c.pointsOf(e.ID); held != nil && held.Points == now.Points && slices.Equal(held.Offers, now.Offers) && held.Signed.Equal(&now.Signed) {
		return
	}
	c.points = append(slices.DeleteFunc(c.points, func(p peerPoints) bool { return p.Channel == e.ID }), now)
	c.points = c.points[max(0, len(c.points)-maxPointed):]
	for i := range len(c.points) - maxSigning {
		c.points[i].Signed = onchain.SignedCommitment{}
	}
	if len(c.points) > maxOffering {
		for i := range c.points {
			c.points[i].Offers = nil
		}
	}
	r.conn.Out = append(r.conn.Out, &lnwire.PeerStorage{Blob: s.sealBackups(r)})
}

// recallPoints gives the closing channels theirs, from a blob that the peer has returned.
func (s *peerStorage) recallPoints(r *remote) {
	for _, p := range r.custody.points {
		if e := r.find(p.Channel); e != nil {
			s.table.Touch(e)
			p.give(e)
		}
	}
}
