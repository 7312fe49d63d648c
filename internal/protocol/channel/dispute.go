package channel

import (
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// The cure for a message that one end refuses is to take back what is unsigned and re-establish the
// channel. BOLT 2 does that by ending the connection, which the peer's other channels share. With
// lnwire.Resets the channel does it alone. Either way a fault that comes back is tried ever less often.
const (
	firstReset, lastReset = time.Second, 30 * time.Second
	// Each try may cost a peer without resets its connection.
	firstHangUp, lastHangUp = 30 * time.Second, 10 * time.Minute
	// Core Lightning can sign wrongly after a pause, and that fault does not come back by itself.
	firstAfterPause = 4 * time.Second
	// mendedAfter is how long a channel must work for its faults to be forgotten.
	mendedAfter = 10 * time.Second
)

// dispute is a run of refusals by either end. It is not stored.
type dispute struct {
	reason string
	// The ends are counted apart, since both may refuse in the same try.
	ours, theirs int
	// pauses is how many had begun by the last refusal, and afterPause says that one began since the refusal before.
	pauses     int
	afterPause bool
	// at is when the last one was, or when the channel was re-established after it.
	at time.Time
	// conn is the connection on which the channel is sitting out, or nil. hello is what the peer has sent to end that.
	conn  *Conn
	hello *lnwire.ChannelReestablish
}

func (d *dispute) tries() int { return max(d.ours, d.theirs) }

// recent reports whether a dispute could still delay the next try. It takes nil.
func (d *dispute) recent(c *Channel) bool {
	return d != nil && c.env.Now.Sub(d.at).Abs() < 2*lastHangUp
}

// retryAt is when the channel may be re-established on a connection.
func (d *dispute) retryAt(conn *Conn) time.Time {
	first, last := firstReset, lastReset
	if !conn.Init.Has(lnwire.Resets) {
		first, last = firstHangUp, lastHangUp
		if d.afterPause {
			first = firstAfterPause
		}
	}
	if d.tries() < 2 {
		return d.at
	}
	return d.at.Add(min(first<<min(d.tries()-2, 10), last))
}

func (c *Channel) noteDispute(reason string) *dispute {
	if c.dispute == nil {
		c.dispute = new(dispute)
	}
	d := c.dispute
	d.reason, d.at, c.unsaved.view = reason, c.env.Now, true
	d.pauses, d.afterPause = c.pause.Begun(), c.pause.Begun() > d.pauses
	return d
}

// Receive handles one message. It returns why it refused the message, once it has told the peer.
func (c *Channel) Receive(m lnwire.Message) error {
	if err := c.BeginReceive(m); !c.Checking() {
		return err
	}
	c.env.Curve.Wait()
	return c.EndCheck()
}

// BeginReceive is Receive, but may leave the channel Checking.
func (c *Channel) BeginReceive(m lnwire.Message) error {
	hello, isHello := m.(*lnwire.ChannelReestablish)
	switch reset, isReset := m.(*lnwire.ChannelReset); {
	case isReset:
		// If we are not online, it has crossed our own.
		if c.Online() && c.Stored() && c.session.conn.Init.Has(lnwire.Resets) {
			c.noteDispute("the peer says: "+base.PeerText(reset.Reason)).theirs++
			c.sitOut()
		}
		return nil
	case c.dispute == nil || !c.offChain():
	case c.session == nil && isHello:
		c.dispute.hello = hello
	case c.session != nil && c.session.afterReset && !c.session.live && !isHello:
		return nil // from before the reset
	}
	var err error
	switch p := c.phase.(type) {
	case handshake, confirming, open:
		if c.session != nil {
			err = c.session.receive(m)
		}
	case *resolver:
		p.receive(m)
	case ended:
	}
	if err != nil {
		c.object(err.Error())
	}
	return err
}

// object refuses what the peer has sent.
func (c *Channel) object(reason string) {
	switch {
	case c.session == nil:
	case !c.Stored():
		c.send(&lnwire.Error{On: c.on(), Data: []byte(reason)})
		c.forget(op.Errorf(op.Rejected, "%s", reason))
	default:
		c.send(&lnwire.Warning{On: c.on(), Data: []byte(reason)})
		c.noteDispute(reason).ours++
		c.restart(reason)
	}
}

// restart takes the channel offline at both ends, and with it the connection if there is no other way.
func (c *Channel) restart(reason string) {
	if conn := c.session.conn; conn.Init.Has(lnwire.Resets) {
		c.send(&lnwire.ChannelReset{On: c.on(), Reason: reason})
		c.sitOut()
	} else {
		conn.HangUp = reason
		c.Disconnect()
	}
}

func (c *Channel) sitOut() {
	if c.dispute == nil {
		c.dispute = &dispute{at: c.env.Now}
	}
	c.dispute.conn, c.dispute.hello = c.session.conn, nil
	c.Disconnect()
}

// Warned takes the peer's warning. One without resets is about to hang up, and would again at each try.
func (c *Channel) Warned(m *lnwire.Warning) {
	if c.session == nil {
		return
	}
	reason := "the peer says: " + base.PeerText(m.Data)
	c.coop.Warned(reason)
	// Our stfu may only have crossed its signature. The tries of a splice are bounded by themselves.
	crossed := c.pause.Quiet() && !c.pause.PeerQuiet() && !c.Splicer.Signing()
	if !c.session.conn.Init.Has(lnwire.Resets) && !crossed && !c.Splicer.Warned(reason) {
		c.noteDispute(reason).theirs++
	}
}

// passingError is lnd's text for a fault of its own, such as being stopped. It asks for no close.
const passingError = "internal error"

// PeerErred takes the peer's error. If a channel is broken for good, the next connection or a deadline will show it.
func (c *Channel) PeerErred(m *lnwire.Error) {
	switch {
	case string(m.Data) != passingError || !c.Stored() || !c.offChain():
		c.PeerFailed(m)
	case c.session != nil:
		reason := "the peer says: " + passingError
		if c.Online() && !c.session.repeating {
			c.dispute = nil // it has worked since the last
		}
		c.noteDispute(reason).theirs++
		c.restart(reason)
	}
}

// Connect gives an offline channel a connection, and sends channel_reestablish unless a dispute has yet to cool
// or the channel awaits its look.
func (c *Channel) Connect(conn *Conn) {
	if c.awaitsLook() {
		c.dispute = &dispute{conn: conn}
		return
	}
	if d := c.dispute; d != nil {
		d.conn, d.hello = nil, nil
		if c.offChain() && !conn.Init.Has(lnwire.Resets) && c.env.Now.Before(d.retryAt(conn)) {
			d.conn = conn
			return
		}
	}
	c.greet(conn)
}

// advance re-establishes a channel that has sat out its time, and forgets faults that are over. It takes a nil dispute.
func (d *dispute) advance(c *Channel) (wake time.Time) {
	if d == nil || d.conn != nil && c.awaitsLook() {
		return wake
	}
	for d.conn != nil && d.conn.HangUp == "" {
		wake = d.retryAt(d.conn)
		if c.offChain() && c.env.Now.Before(wake) {
			return wake
		}
		d.comeBack(c)
	}
	if !c.Online() {
		return time.Time{}
	}
	wake = d.at.Add(mendedAfter)
	if c.env.Now.Before(wake) {
		return wake
	}
	c.dispute, c.unsaved.view = nil, true
	return time.Time{}
}

func (d *dispute) comeBack(c *Channel) {
	conn, hello := d.conn, d.hello
	d.conn, d.hello = nil, nil
	c.raise(&events.CameBack{})
	c.greet(conn)
	if c.session != nil {
		c.session.afterReset = true
	}
	if hello != nil {
		_ = c.Receive(hello) // it has dealt with any fault
	}
}

func (c *Channel) disputeAlarm() string {
	switch d, slow := c.dispute, c.coop.SlowCloseAlarm(); {
	case slow != "":
		return slow
	case !c.offChain() || c.Opening.Unproven():
	case c.session != nil && c.coop.FeeAlarm() != "":
		return c.coop.FeeAlarm()
	case d != nil && d.tries() > 1:
		return "the two ends keep disagreeing, so the channel is mostly offline; " + d.reason
	}
	return ""
}
