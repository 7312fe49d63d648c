package channel

import (
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/closing"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/deadlines"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/channel/fees"
	"harborlane.example/spliced/internal/channel/pacing"
	"harborlane.example/spliced/internal/channel/quiesce"
	"harborlane.example/spliced/internal/channel/splicing"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/recovery"
)

// stage is where a channel is in its life.
type stage uint8

const (
	proposed   stage = iota // open_channel is sent; nothing is stored yet
	accepted                // the funding output is known
	created                 // funding_created is sent
	confirming              // both commitments are signed, and the channel is stored
	active                  // both have sent channel_ready
	onChain                 // it is being closed by a commitment or a closing transaction
	closed
	forgotten // it never held money, and leaves no record
)

// slowState is the stored state that payments do not change.
type slowState struct {
	Alias ln.ShortID   `cbor:"1,keyasint"`
	ID    ln.ChannelID `cbor:"2,keyasint"`
	Peer  ln.NodeID    `cbor:"3,keyasint"`
	Salt  [32]byte     `cbor:"4,keyasint"`
	Stage stage        `cbor:"5,keyasint"`
	// PaymentKey is what the peer's commitments pay us to.
	PaymentKey keys.PaymentKey `cbor:"6,keyasint,omitzero"`

	commitments.Terms `cbor:"7,keyasint"`
	Opening           opening `cbor:"8,keyasint"`
	// Hint is the peer's alias and policy for this channel.
	Hint ln.Hop `cbor:"9,keyasint"`
	Told told   `cbor:"10,keyasint"`
	// SplicedIn is what our own splices have added to the capacity, less what they have taken.
	SplicedIn ln.Sat `cbor:"18,keyasint,omitzero"`

	Funding *base.FundingOutput `cbor:"19,keyasint"`
	Retired []*retired          `cbor:"20,keyasint,omitzero"`
	// Serial numbers funding keys, requests and wallet tickets.
	Serial uint64 `cbor:"21,keyasint"`

	Purse   base.Purse    `cbor:"23,keyasint,omitzero"`
	Backing backing       `cbor:"24,keyasint,omitzero"`
	Closing closing.State `cbor:"25,keyasint,omitzero"`
	// Risks are the incoming HTLCs that we have failed while their forwards are undecided.
	Risks  []*op.Loss      `cbor:"30,keyasint,omitempty"`
	Lately recentLoss      `cbor:"31,keyasint,omitzero"`
	Doubts recovery.Doubts `cbor:"32,keyasint,omitzero"`
	Guard  recovery.Guard  `cbor:"40,keyasint"`

	splicing.State `cbor:"50,keyasint"`
	Fees           fees.State      `cbor:"51,keyasint,omitzero"`
	Deadlines      deadlines.State `cbor:"52,keyasint,omitzero"`
	// Resolution is nil until the channel goes on chain.
	Resolution *resolution `cbor:"53,keyasint,omitzero"`
}

// session is what a channel forgets when its connection ends.
type session struct {
	conn *Conn
	// live is set once the peer's channel_reestablish is handled.
	live bool
	// afterReset says that it is not the first on its connection.
	afterReset bool
	// owed is the number of the last commitment that we signed before this connection.
	owed uint64
	// repeating says that the peer's updates may be ones that it signed before this connection.
	repeating bool
	synced    bool
	batch     *batch
	// told says that our latest channel_update has been sent.
	told bool
}

// Channel is one channel. It is not safe for concurrent use.
type Channel struct {
	slowState
	commits   commitments.State
	pacer     pacing.Pacer
	rates     fees.Rates
	allowance fees.Allowance
	Splicer   splicing.Splicer
	watch     deadlines.Watch
	coop      closing.Cooperative
	pause     quiesce.Quiescer

	env     *Env
	keys    bolt3.Secrets
	session *session
	// firstFunding is where Funding points until a lock, so that a payment finds it in the cache.
	firstFunding base.FundingOutput
	dispute      *dispute
	stranger     strangerStake
	// heldJudgedAt is the height of withdrawHeld's last look.
	heldJudgedAt int32
	// resolver is set from the stage onChain.
	resolver *resolver
	greeting greeting
	// wake is what Advance last returned.
	wake    time.Time
	unsaved unsaved
	// savedSlow is for the slow state and the splice that the store has.
	savedSlow digests
	events    []events.Event
	// inline is what session and events usually point to. Each allocation of their own would be
	// another page for a payment to wait for.
	inline struct {
		session session
		events  [keptEvents]events.Event
	}
}

// secrets derives the channel's keys on first use, so that loading many channels costs little.
func (c *Channel) secrets() *bolt3.Secrets {
	if c.keys.Seed == [32]byte{} {
		c.keys = c.env.Ring.Channel(c.Peer, c.Salt, c.PaymentKey)
	}
	return &c.keys
}

func (c *Channel) serial() uint64 {
	c.Serial++
	return c.Serial
}

func (c *Channel) on() lnwire.On { return lnwire.On{ID: c.ID} }

// send queues messages if there is a connection. What matters is repeated after the next one.
func (c *Channel) send(messages ...lnwire.Message) {
	if c.session != nil {
		c.session.conn.Out = append(c.session.conn.Out, messages...)
	}
}

// Online reports whether the channel is re-established on a connection.
func (c *Channel) Online() bool { return c.session != nil && c.session.live }

// Gone reports whether the channel needs no more input.
func (c *Channel) Gone() bool { return c.Stage >= closed }

// receive returns an error for a message that it refuses. The session must then end.
func (c *Channel) receive(m lnwire.Message) error {
	s := c.session
	switch _, signature := m.(*lnwire.CommitmentSigned); {
	case c.Stage == onChain:
		c.resolver.receive(m)
		return nil
	case s == nil || c.Gone() || m.Type() == lnwire.TypePaidHTLCs: // it is repeated when we have seen the close too
		return nil
	case c.Guard.Interrupted() || signature && s.live && !c.Guard.MayRevoke():
		c.Guard.Interrupt()
		return nil
	case s.batch != nil && !signature:
		return fmt.Errorf("%v inside a batch", m.Type())
	case c.Stage < confirming:
		return c.Opening.receive(m)
	}
	switch m := m.(type) {
	case *lnwire.ChannelReestablish:
		return c.receiveReestablish(m)
	case *lnwire.ChannelReady: // some nodes send it before their channel_reestablish
		return c.Opening.receiveReady(m)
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
	if c.Stage != active {
		return fmt.Errorf("%v before channel_ready", m.Type())
	}
	c.Splicer.LockIfDue()
	return c.receiveActive(m)
}

func (c *Channel) receiveActive(m lnwire.Message) error {
	switch m := m.(type) {
	case *lnwire.UpdateAddHTLC:
		return c.receiveAdd(m)
	case *lnwire.UpdateAddShort:
		return c.receiveAdd(&m.UpdateAddHTLC)
	case *lnwire.UpdateFulfillHTLC:
		return c.receiveRemoval(m.HTLC, Outcome{Preimage: &m.Preimage})
	case *lnwire.UpdateFailHTLC:
		return c.receiveRemoval(m.HTLC, Outcome{Reason: append([]byte{}, htlc.BoundReason(m.Reason)...)})
	case *lnwire.UpdateFailMalformedHTLC:
		if m.Code&badOnion == 0 {
			return errors.New("update_fail_malformed_htlc without the BADONION bit")
		}
		return c.receiveRemoval(m.HTLC, Outcome{Malformed: m.Code, OnionHash: m.OnionHash})
	case *lnwire.UpdateFee:
		if err := c.mayUpdate(); err != nil {
			return err
		}
		return c.rates.ReceiveFee(m, c.session.repeating)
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
		return c.receiveStartBatch(m)
	case *lnwire.CommitmentSigned:
		return c.receiveCommitmentSigned(m)
	case *lnwire.RevokeAndAck:
		c.pacer.EndRound()
		return c.commits.Revoke(m.Secret, m.NextPoint)
	}
	return c.Splicer.Receive(m)
}

// Advance does all that the channel's inputs so far have made possible. It returns the time at
// which it must be called again even without input, or the zero time.
func (c *Channel) Advance() (wake time.Time) {
	c.Splicer.EndOverduePause()
	retry := c.advanceDispute()
	if c.Stage == confirming {
		c.Opening.advance()
	}
	c.failWithoutCommitment()
	if c.Stage == active {
		wake = c.Splicer.FollowChain()
	}
	if c.Stage == active && c.Online() {
		c.announcePolicy()
		c.Splicer.Prepare()
		c.sendUpdates()
		wake = group.Sooner(wake, c.Splicer.Advance())
		// Ending a pause releases the removals that it held.
		wake = group.Sooner(wake, c.sendUpdates())
		c.noteSynced()
		wake = group.Sooner(wake, c.Splicer.AwaitPeer())
	}
	if c.Stage == confirming || c.Stage == active {
		wake = group.Sooner(wake, c.coop.Advance())
	}
	if c.Stage == active {
		wake = group.Sooner(wake, c.Splicer.Review())
	}
	c.Splicer.AnnounceRequest()
	c.returnBacking()
	if c.Stage == onChain {
		wake = c.resolver.advance()
	}
	c.withdrawHeld()
	wake = group.Sooner(wake, c.stranger.expire(c))
	wake = group.Sooner(wake, c.coop.WatchForStaleClose())
	c.Splicer.Conclude()
	if c.session == nil {
		c.releaseConn()
	}
	c.wake = group.Sooner(wake, retry)
	return c.wake
}

// keptEvents is the room that a channel has for its events.
const keptEvents = 4

func (c *Channel) raise(event events.Event) {
	if c.events == nil {
		c.events = c.inline.events[:0]
	}
	c.events = append(c.events, event)
}

// Drain hands over what the channel has raised. What act makes it raise waits for the next call.
func (c *Channel) Drain(act func(events.Event)) {
	raised := len(c.events)
	if raised == 0 {
		return
	}
	for i := range raised {
		act(c.events[i])
	}
	later := c.events[raised:]
	c.events = append(c.inline.events[:0], later...)
	clear(c.inline.events[min(len(later), keptEvents):])
}

// Paused reports whether the channel refuses new payments for a splice.
func (c *Channel) Paused() bool { return c.pause.Paused() }

// Splicing reports whether a settlement or a candidate is open.
func (c *Channel) Splicing() bool {
	return c.Stage < onChain && c.Splicer.Open()
}
