package splicing

import (
	"cmp"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// session is what splicing keeps for one connection.
type session struct {
	negotiator negotiator
	// role is nil unless the channel takes part in settlements. It points to hub or member, which saves an allocation.
	role   role
	hub    hubSession
	member memberSession
	// announced is the funding that we last told the peer is locked.
	announced chainhash.Hash
	// onlineAt is the tip at which the channel came online.
	onlineAt int32
}

// role is the channel's end of settlements on one connection: a *memberSession or a *hubSession.
//
//sumtype:decl
type role interface {
	// receive takes the messages that only the other end sends.
	receive(m lnwire.Message) error
}

// roleAs returns the channel's role if it is online in that one, or nil.
func roleAs[R role](sp *Splicer) (r R) {
	if sp.host.Online() {
		r, _ = sp.session.role.(R)
	}
	return r
}

// BeginSession notes what the peer can do on a new connection.
func (sp *Splicer) BeginSession(conn *base.Conn) {
	peer := conn.Init
	sp.Withdraws = peer.Has(lnwire.Withdrawals)
	sp.Settles = sp.terms.Splices && peer.Has(lnwire.Settlements) && peer.Coordinator != sp.node.Coordinator
	// The round trip should be known when a standard splice is asked for. A hub splices in settlements, and would only add a ping
	// to each link of a crowd, whose handshakes are all too slow to serve as samples.
	if sp.terms.Splices && !sp.isHub() {
		conn.Link.RoundTrip()
	}
	sp.session = session{negotiator: negotiator{sp: sp}, hub: hubSession{sp: sp}, member: memberSession{sp: sp}, onlineAt: max(sp.node.Height, sp.node.Tip)}
	if sp.isHub() {
		sp.session.role = &sp.session.hub
	} else if sp.isMember() {
		sp.session.role = &sp.session.member
	}
}

// Greet adds to our channel_reestablish. ready says that we have sent channel_ready.
func (sp *Splicer) Greet(m *lnwire.ChannelReestablish, ready bool) {
	if sp.terms.Splices && ready {
		sp.session.announced = cmp.Or(sp.splice.locks().Sent, sp.host.Funding().OutPoint.Hash)
		m.FundingLocked = &lnwire.FundingRef{TxID: sp.session.announced}
	}
	sp.splice.greet(m)
}

// Reestablish takes the peer's channel_reestablish, and brings both ends to the same candidates.
func (sp *Splicer) Reestablish(m *lnwire.ChannelReestablish) {
	sp.session.negotiator.reestablish(m)
	if p := sp.part(); p != nil {
		p.reconcile(m)
	}
	if m.FundingLocked != nil {
		sp.splice.receiveLock(m.FundingLocked.TxID)
		sp.LockIfDue()
	}
	if p := sp.part(); p != nil {
		p.bury()
	}
}

// ForgetSession drops what outlives neither a connection nor a restart.
func (sp *Splicer) ForgetSession() { sp.splice.forgetSession() }

// receiveSettlement handles our extension's messages. Those that are out of date are ignored, since
// an abort or a dismissal can always cross them.
func (sp *Splicer) receiveSettlement(m lnwire.Message) error {
	sp.MemberHeard()
	p := sp.part()
	switch m := m.(type) {
	case *lnwire.AttemptSigned:
		if p.attempting() && p.attempt.attempt == m.Attempt {
			return p.receiveAttemptSigned(m)
		}
	case *lnwire.AttemptAbort:
		if e := roleAs[*memberSession](sp); e != nil {
			e.forgetCall(m.Attempt)
		}
		if p != nil {
			p.endAttempt(m.Attempt, peerAborted(base.ReadAbort(m.Code, m.Reason)))
		}
	case *lnwire.CandidateDead:
		if p != nil {
			p.receiveDeath(m.TxID)
		}
	default:
		return sp.session.role.receive(m)
	}
	return nil
}
