package channel

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/closing"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/fees"
	"harborlane.example/spliced/internal/protocol/channel/pacing"
	"harborlane.example/spliced/internal/protocol/channel/quiesce"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// slowState is the stored state that payments do not change.
type slowState struct {
	Alias ln.ShortID   `cbor:"1,keyasint"`
	ID    ln.ChannelID `cbor:"2,keyasint"`
	Peer  ln.NodeID    `cbor:"3,keyasint"`
	Salt  [32]byte     `cbor:"4,keyasint"`
	// Stage is the stored tag of the phase. Only enter writes it, and only decoding reads it.
	Stage stage `cbor:"5,keyasint"`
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
	// EarlierHTLCs counts those from before the last lock.
	EarlierHTLCs uint64 `cbor:"70,keyasint,omitzero"`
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
	Routing    *Routing    `cbor:"60,keyasint,omitzero"`
}

// Channel is one channel. It is not safe for concurrent use.
type Channel struct {
	slowState
	phase phase

	commits   commitments.State
	pacer     pacing.Pacer
	rates     fees.Rates
	allowance fees.Allowance
	Splicer   splicing.Splicer
	watch     deadlines.Watch
	coop      closing.Cooperative
	pause     quiesce.Quiescer

	env *Env
	// limits follow the settings, and are not stored. The channel takes lower ones as it would a rise in fees.
	limits  *risk.Policy
	keys    bolt3.Secrets
	session *session
	// firstFunding is where Funding points until a lock, so that a payment finds it in the cache.
	firstFunding base.FundingOutput
	dispute      *dispute
	stranger     strangerStake
	// heldJudgedAt is the height of withdrawHeld's last look.
	heldJudgedAt int32
	// failedDelayed has the hashes of our last HTLCs that failed with a delayed refund.
	failedDelayed []ln.Hash
	greeting      greeting
	tower         towerState
	// wake is what Advance last returned.
	wake time.Time
	// turn is when it may end the HTLCs that a Step had no room for, or zero.
	turn    time.Time
	unsaved unsaved
	// savedSlow is for the slow state and the splice that the store has.
	savedSlow digests
	hasFeeRow bool
	// savedActivity is what the store has of Activity.
	Activity, savedActivity Activity
	events                  []events.Event
	// inline is what session and events usually point to. Each allocation of their own would be
	// another page for a payment to wait for.
	inline struct {
		session session
		events  [keptEvents]events.Event
	}
	// delayed are the failures of blinded HTLCs that wait to be sent.
	delayed []delayedFailure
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

// Advance does all that the channel's inputs so far have made possible. It returns the time at
// which it must be called again even without input, or the zero time.
func (c *Channel) Advance() (wake time.Time) {
	c.resumeTurn()
	c.Splicer.EndOverduePause()
	retry := c.dispute.advance(c)
	if c.phase == (confirming{}) {
		c.Opening.advance()
	}
	c.failWithoutCommitment()
	switch p := c.phase.(type) {
	case confirming:
		wake = c.coop.Advance()
	case open:
		wake = p.advance(c)
	case handshake, *resolver, ended:
	}
	c.Splicer.AnnounceRequest()
	c.Backing.returnSpare(c)
	retry = group.Sooner(retry, c.askWalletAgain())
	if r, ok := c.phase.(*resolver); ok { // also if it has only just gone on chain
		wake = r.advance()
	}
	c.withdrawHeld()
	wake = group.Sooner(wake, c.stranger.expire(c))
	wake = group.Sooner(wake, c.coop.WatchForStaleClose())
	wake = group.Sooner(wake, c.Routing.advance())
	c.Splicer.Conclude()
	if c.session == nil {
		c.releaseConn()
	}
	c.wake = group.Sooner(group.Sooner(wake, retry), c.turn)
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
	return c.offChain() && c.Splicer.Open()
}
