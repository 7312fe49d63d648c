package channel

import (
	"errors"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// beginSession notes what the peer can do on a new connection.
func (c *Channel) beginSession(conn *Conn) {
	c.noteWake()
	peer := conn.Init
	c.Fees.Prepays, c.SharesFee = c.Fees.Prepays || peer.Has(lnwire.PrepaidClaims), peer.Has(lnwire.SharedFee)
	c.Splices, c.Foreign = peer.Has(lnwire.Splice) && peer.Has(lnwire.Quiesce), base.Foreign(peer)
	c.Upgrade(commitments.FormatFor(peer), c.Stored())
	c.Splicer.BeginSession(conn)
	c.pacer.BeginSession()
	c.coop.BeginSession()
	c.rates.BeginSession()
	c.allowance.BeginSession()
	in := &c.inline
	in.session = session{c: c, conn: conn, owed: c.commits.RemoteNumber(), firstOffer: c.commits.NextOutgoing()}
	c.session = &in.session
}

// greet starts a session, and sends channel_reestablish.
func (c *Channel) greet(conn *Conn) {
	c.greeting = greeting{}
	if !c.offChain() {
		if r := c.resolver(); r != nil {
			c.greeting.conn, r.telling = conn, telling{}
			r.greet()
		}
		return
	}
	if c.Opening.GivenUp != "" {
		c.greeting.conn = conn
		return // Core Lightning hangs up on a channel that it does not know, so it could never stay connected
	}
	c.beginSession(conn)
	c.session.hearsFirst = c.Splicer.HearsFirst()
	if !c.session.hearsFirst {
		c.sendReestablish()
	}
}

func (c *Channel) sendReestablish() {
	m := c.numbers()
	m.Estimate = c.rates.TellEstimate()
	m.Allowance = c.allowance.Greet(c.Routing.IsPublic())
	c.Splicer.Greet(m, c.Opening.ReadySent)
	if c.Routing.IsPublic() {
		c.Routing.announcer().Greet(m)
	}
	c.send(m)
}

// numbers returns the part of channel_reestablish that compares histories.
func (c *Channel) numbers() *lnwire.ChannelReestablish {
	point, _ := c.commits.LocalPoints()
	m := &lnwire.ChannelReestablish{On: c.on(), NextCommitment: c.commits.LocalNumber() + 1, NextRevocation: c.commits.AckedNumber(), MyCurrentPoint: point}
	m.Awaiting = c.Settles && c.commits.AwaitsRevocation()
	if c.commits.AckedNumber() > 0 {
		m.YourLastSecret, _ = c.commits.Revocations().Secret(c.commits.AckedNumber() - 1)
	}
	return m
}

// Disconnect ends the channel's connection, if it has one.
func (c *Channel) Disconnect() {
	if !c.Stored() {
		c.forget(op.Errorf(op.PeerOffline, "the peer disconnected"))
	} else if c.session != nil {
		c.coop.HungUp()
		c.Guard.Disconnected()
		c.Splicer.Resume()
		c.session, c.unsaved.view = nil, true
		c.forgetSession()
	}
}

// releaseConn lets go of a connection that has ended, which would keep its socket and buffers in memory for as long
// as the peer is away. Disconnect cannot do that, since its callers may still be using the session.
func (c *Channel) releaseConn() {
	c.inline.session = session{}
	if d := c.dispute; d != nil && d.conn.Ended() {
		d.conn, d.hello = nil, nil
	}
	if c.greeting.conn.Ended() {
		c.greeting.conn = nil
	}
}

// forgetSession drops what does not outlive a connection. A restart does the same, so the two need
// no separate thought.
func (c *Channel) forgetSession() {
	c.commits.Rewind()
	c.Splicer.ForgetSession()
}

// errBehind is returned when the peer proves that we have lost state.
var errBehind = errors.New("our state is older than the peer's: waiting for the peer to close")

// errUnsigned is what an old disk looks like before the peer has a revocation to prove it with.
var errUnsigned = errors.New("the peer claims a commitment that we have no record of signing")

// errPeerBehind is also how a peer looks that has forgotten the channel, because it closed long ago.
var errPeerBehind = errors.New("the peer's state is older than ours")

var errWrongSecret = errors.New("channel_reestablish has the wrong per-commitment secret")

// checkNumbers compares histories. After an error the two sides can never agree again.
func (c *Channel) checkNumbers(m *lnwire.ChannelReestablish) error {
	var secret curve.Scalar
	if n := m.NextRevocation; n > 0 && n <= bolt3.MaxNumber {
		secret = c.commits.Secret(n - 1)
	}
	least := c.commits.AckedNumber() + 1
	if m.NextFunding != nil && c.commits.AckedNumber() > 0 {
		least-- // how early drafts of splicing asked for the splice's commitment_signed
	}
	switch {
	case m.YourLastSecret != secret || m.NextRevocation > bolt3.MaxNumber:
		return errWrongSecret
	case m.NextRevocation > c.commits.LocalNumber():
		return errBehind
	case m.NextCommitment > c.commits.RemoteNumber()+1:
		return errUnsigned
	case c.onChain() && m.Awaiting && m.NextRevocation == c.commits.LocalNumber():
		return errUnsigned // a state that we have lost may have taken its commitment, and sent our secret
	case m.NextRevocation+1 < c.commits.LocalNumber() || m.NextCommitment < least:
		return errPeerBehind
	}
	return nil
}

func (s *session) receiveReestablish(m *lnwire.ChannelReestablish) error {
	c := s.c
	if s.live {
		return errors.New("a second channel_reestablish")
	}
	err := c.checkNumbers(m)
	if s.hearsFirst {
		if err == nil {
			c.Splicer.HearFirst(m)
		}
		c.sendReestablish()
	}
	c.weigh(err)
	if err != nil {
		if errors.Is(err, errPeerBehind) && c.Closing.Signed() {
			c.freeze() // it has seen that close mined, and forgotten the channel
		} else {
			c.failIfFunded(err.Error())
		}
		if r := c.resolver(); r != nil {
			r.hear(m, err)
		}
		return nil
	}
	if err := c.CheckPeer(s.conn.Init); err != nil {
		return err
	}
	s.live, s.repeating, c.unsaved.view = true, true, true
	c.rates.Reestablish(m)
	c.allowance.Reestablish(m, c.Settles)
	if c.dispute != nil {
		c.dispute.at = c.env.Now
	}
	c.Splicer.MemberHeard()
	if c.Opening.ReadySent && c.commits.LocalNumber() == 0 && m.NextCommitment == 1 && c.Splicer.CandidateCount()+len(c.Retired) == 0 {
		c.Opening.sendReady()
	}
	if c.isOpen() {
		s.announcePolicy()
	}

	// Fundings come first, so that what is sent again is signed for those that are open now.
	c.Splicer.Reestablish(m)
	if c.Routing.IsPublic() {
		c.Routing.announcer().Reestablish(m)
	}

	revoke := m.NextRevocation < c.commits.LocalNumber()
	if revoke && !c.commits.RevokedLast() {
		s.sendRevocation()
	}
	switch lost := c.commits.AwaitsRevocation() && m.NextCommitment <= c.commits.RemoteNumber(); {
	case lost && !revoke && c.coop.DefersRepeat():
	case lost:
		s.repeatSigned()
	}
	if revoke && c.commits.RevokedLast() {
		s.sendRevocation()
	}
	return nil
}

// noteSynced notices when the last connection's unfinished business is done.
func (s *session) noteSynced() {
	c := s.c
	if c.session != nil && !s.synced && c.commits.AckedNumber() >= s.owed && !c.Splicer.Signing() {
		s.synced, c.unsaved.view = true, true
	}
}
