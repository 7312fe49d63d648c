// Package announce makes a channel known to the Lightning network, as in BOLT 7. It exchanges announcement_signatures
// with the peer for each funding, and keeps our channel_update current. See journal/public-channels.md.
package announce

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// State is what a public channel stores.
type State struct {
	// Theirs are the peer's latest signatures, until they have been used. Core Lightning sends them at the first confirmation.
	Theirs *half `cbor:"1,keyasint,omitzero"`
	// Proof is that of the latest funding to have been announced.
	Proof *proof `cbor:"2,keyasint,omitzero"`
	// Terms and Signature make up our latest channel_update.
	Terms     htlc.Terms      `cbor:"3,keyasint,omitzero"`
	Signature curve.Signature `cbor:"4,keyasint,omitzero"`
	// Repeats counts the blocks at which the announcement is yet to be repeated.
	Repeats uint8 `cbor:"5,keyasint,omitzero"`
	// OfflineSince is zero while the channel is online.
	OfflineSince time.Time `cbor:"6,keyasint,omitzero"`
	// Epoch is the node's when that update was signed. Under another, the network may have a later one whose record is lost.
	Epoch uint64 `cbor:"17,keyasint,omitzero"`

	session session
}

// session is what has been said on the present connection.
type session struct {
	// offered is the funding for which we have sent our signatures, and answered that for which we have answered the peer's.
	offered, answered ln.ShortID
	// asked says that the peer's channel_reestablish has asked for them.
	asked bool
	// told says that the peer has been sent our latest update. toldProof and toldNode are the announcements that it has been sent.
	told      bool
	toldProof *proof
	toldNode  *lnwire.NodeAnnouncement
}

// Announced returns the short channel id by which the network knows the channel, or zero.
func (s *State) Announced() ln.ShortID {
	if s.Proof == nil {
		return 0
	}
	return s.Proof.Ours.ShortID
}

// Host is what an Announcer asks of its channel.
type Host interface {
	base.Host
	FundingKey(index uint64) curve.Scalar
	// Listing describes the channel as it should be listed now.
	Listing() Listing
}

// Listing is what the network should be told of a channel.
type Listing struct {
	// Terms has the policy, the limits on amounts and the direction.
	Terms htlc.Terms
	// ShortID is that of the present funding.
	ShortID ln.ShortID
	// Closing says that the channel will take no more payments.
	Closing bool
}

// Announcer works on the State of a channel that is past channel_ready.
type Announcer struct {
	*State
	Host  Host
	Node  *base.Node
	Chain chainhash.Hash
	// Self is our node_announcement, or nil if there is none yet.
	Self *lnwire.NodeAnnouncement
	// Undated says that the clock may be far off, so that no update may be signed.
	Undated bool
}

// Advance sends all that is due. It returns when it must next be called, or the zero time.
func (a Announcer) Advance() (wake time.Time) {
	l := a.Host.Listing()
	proved := a.exchangeSignatures(l)
	updated, wake := a.update(l, proved)
	if (proved || updated) && a.Proof != nil {
		a.Host.Raise(&events.Announced{Messages: a.Gossip(), Fresh: proved, Terms: a.Terms})
	}
	if a.Host.Online() {
		a.tellPeer()
	}
	return wake
}

// Gossip lists our signed messages for the channel, in the order in which others can use them. There are none until it is announced.
func (a Announcer) Gossip() (messages []lnwire.Message) {
	if a.Proof == nil {
		return nil
	}
	messages = append(messages, a.announcement(a.Proof))
	if a.Terms.PublicID == a.Announced() {
		messages = append(messages, a.signedUpdate())
	}
	if a.Self != nil {
		messages = append(messages, a.Self)
	}
	return messages
}

// tellPeer keeps to the order of Gossip. The update also goes before there is an announcement, for the peer's route hints.
func (a Announcer) tellPeer() {
	s, conn := &a.session, a.Host.Conn()
	if s.toldProof != a.Proof {
		s.toldProof, s.told, s.toldNode = a.Proof, false, nil
		conn.Send(a.announcement(a.Proof))
	}
	if !s.told && a.Terms.Timestamp != 0 {
		s.told = true
		conn.Send(a.signedUpdate())
	}
	if a.Proof != nil && a.Self != nil && s.toldNode != a.Self {
		s.toldNode = a.Self
		conn.Send(a.Self)
	}
}

// FollowsBlocks reports whether the channel must be given every block.
func (a Announcer) FollowsBlocks() bool {
	return a.Repeats > 0 || a.Announced() != a.Host.Listing().ShortID
}

// Block reports whether the channel must be advanced. Core Lightning drops an update that comes before it has
// checked the announcement on chain, so the messages are repeated at the first blocks after it.
func (a Announcer) Block() bool {
	follows := a.FollowsBlocks()
	if a.Repeats > 0 {
		a.Repeats--
		a.session.toldProof = nil
	}
	return follows
}
