package channel

import (
	"harborlane.example/spliced/internal/lnwire"
)

// sendAbort ends the pause at once: whatever we send next reaches the peer after the abort.
func (c *Channel) sendAbort(reason string) {
	c.send(&lnwire.TxAbort{On: c.on(), Data: []byte(reason)})
	c.session.abortSent = true
	c.resume()
}

func (c *Channel) abortNegotiation(reason string) {
	if c.session != nil && c.session.negotiation != nil {
		c.sendAbort(reason)
	}
}

// failNegotiation aborts for a reason that would only come up again.
func (c *Channel) failNegotiation(reason string) {
	ours := c.session.negotiation.initiator
	c.abortNegotiation(reason)
	if ours {
		c.giveUp(reason)
	}
}

func (c *Channel) receiveAbort(m *lnwire.TxAbort) {
	s := c.session
	if s.abortSent {
		s.abortSent = false
		return
	}
	k := c.unfinished()
	if s.attempt != nil || k == nil && !s.pause.peerQuiet {
		// Nothing is open, so this is a repeat or comes from a peer that is ahead of us in giving up.
		if !s.abortEchoed {
			s.abortEchoed = true
			c.send(&lnwire.TxAbort{On: c.on()})
		}
		return
	}
	refused := s.negotiation != nil && s.negotiation.initiator
	c.send(&lnwire.TxAbort{On: c.on()})
	// Once our input signatures are out, the peer can publish whatever it says here.
	c.drop(func(other *candidate) bool { return other == k && !k.Signed })
	c.resume()
	if reason := "the peer aborted: " + peerText(m.Data); refused && string(m.Data) != outOfTime {
		c.giveUp(reason)
	} else {
		c.requeue(reason)
	}
}
