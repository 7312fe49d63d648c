package channel

import (
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
)

// session is a channel on one connection. It speaks BOLT 2's updates and commitments, and is forgotten when that ends.
type session struct {
	c    *Channel
	conn *Conn
	// live is set once the peer's channel_reestablish is handled.
	live bool
	// hearsFirst says that ours is sent only in answer to that.
	hearsFirst bool
	// afterReset says that it is not the first on its connection.
	afterReset bool
	// owed is the number of the last commitment that we signed before this connection.
	owed uint64
	// firstOffer is the id of our first HTLC on this connection.
	firstOffer uint64
	// repeating says that the peer's updates may be ones that it signed before this connection.
	repeating bool
	synced    bool
	batch     *batch
	// told says that our latest channel_update has been sent.
	told bool
	// noticed has the incoming HTLCs whose preimage has been sent in a notice, until they are removed.
	noticed []uint64
}

// receive returns an error for a message that it refuses. The session must then end.
func (s *session) receive(m lnwire.Message) error {
	c := s.c
	switch _, signature := m.(*lnwire.CommitmentSigned); {
	case m.Type() == lnwire.TypePaidHTLCs: // it is repeated when we have seen the close too
		return nil
	case c.Guard.Interrupted() || signature && s.live && !c.Guard.MayRevoke():
		c.Guard.Interrupt()
		return nil
	case m.Type() == lnwire.TypePreimageNotice:
		s.receiveNotice(m.(*lnwire.PreimageNotice))
		return nil
	case s.batch != nil && !signature:
		return fmt.Errorf("%v inside a batch", m.Type())
	case !c.Stored():
		return c.Opening.receive(m)
	}
	switch m := m.(type) {
	case *lnwire.ChannelReestablish:
		return s.receiveReestablish(m)
	case *lnwire.ChannelReady: // some nodes send it before their channel_reestablish
		return c.Opening.receiveReady(m)
	case *lnwire.AnnouncementSignatures: // lnd sends it by another queue than the channel's messages
		if c.Routing.IsPublic() {
			c.Routing.announcer().Receive(m)
		}
		return nil
	}
	if !s.live {
		return fmt.Errorf("%v before channel_reestablish", m.Type())
	}
	switch m := m.(type) {
	case *lnwire.Shutdown:
		return c.coop.ReceiveShutdown(m)
	case *lnwire.ClosingSigned:
		return c.coop.ReceiveClosingSigned(m)
	}
	if !c.isOpen() {
		return fmt.Errorf("%v before channel_ready", m.Type())
	}
	c.Splicer.LockIfDue()
	return s.receiveOpen(m)
}

func (s *session) receiveOpen(m lnwire.Message) error {
	c := s.c
	switch m := m.(type) {
	case *lnwire.UpdateAddHTLC:
		return s.receiveAdd(m)
	case *lnwire.UpdateAddShort:
		return s.receiveAdd(&m.UpdateAddHTLC)
	case *lnwire.UpdateFulfillHTLC:
		return s.receiveFulfill(m)
	case *lnwire.UpdateFailHTLC:
		return s.receiveRemoval(m.HTLC, Outcome{Reason: append([]byte{}, htlc.BoundReason(m.Reason)...)})
	case *lnwire.UpdateFailMalformedHTLC:
		if m.Code&badOnion == 0 {
			return errors.New("update_fail_malformed_htlc without the BADONION bit")
		}
		return s.receiveRemoval(m.HTLC, Outcome{Malformed: m.Code, OnionHash: m.OnionHash})
	case *lnwire.UpdateFee:
		if err := s.mayUpdate(); err != nil {
			return err
		}
		return c.rates.ReceiveFee(m, s.repeating)
	case *lnwire.FeeEstimate:
		c.rates.ReceiveEstimate(m.Estimate)
		return nil
	case *lnwire.Allowance:
		return c.allowance.Receive(m)
	case *lnwire.AllowanceAck:
		return c.allowance.ReceiveAck()
	case *lnwire.Hurry:
		c.pacer.ReceiveHurry()
		return nil
	case *lnwire.StartBatch:
		return s.receiveStartBatch(m)
	case *lnwire.CommitmentSigned:
		return s.receiveCommitmentSigned(m)
	case *lnwire.RevokeAndAck:
		c.pacer.EndRound()
		return c.commits.Revoke(m.Secret, m.NextPoint)
	}
	return c.Splicer.Receive(m)
}
