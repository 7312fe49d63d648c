package channel

import (
	"fmt"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
)

// phase is where a channel is in its life. It moves only forward, and may skip any:
//
//	handshake -> confirming -> open -> *resolver -> ended
//
// A cooperative close and a splice are no phases, since payments go on during much of both.
//
//sumtype:decl
type phase interface{ stage() stage }

// handshake lasts until both commitments are signed. Nothing is stored yet, so a disconnection ends the channel.
type handshake uint8

const (
	proposed handshake = iota // open_channel is sent
	accepted                  // the funding output is known
	created                   // funding_created is sent
)

// confirming waits for the funding transaction, and for both ends' channel_ready.
type confirming struct{}

// open carries payments and splices.
type open struct{}

// ended takes no more input, and is archived by the next Save.
type ended struct {
	// last is how it closed on chain, if it did. Its final View needs that.
	last *resolver
	// forgotten says that it never held money, and leaves no record.
	forgotten bool
}

// stage is how a phase is stored.
type stage uint8

const (
	stageHandshake  stage = 0
	stageConfirming stage = 3
	stageOpen       stage = 4
	stageOnChain    stage = 5
	stageEnded      stage = 6
)

func (handshake) stage() stage  { return stageHandshake }
func (confirming) stage() stage { return stageConfirming }
func (open) stage() stage       { return stageOpen }
func (*resolver) stage() stage  { return stageOnChain }
func (ended) stage() stage      { return stageEnded }

// phase is for a channel that is being decoded. A resolver gets the rest of its state from later rows.
func (s stage) phase(c *Channel) phase {
	switch s {
	case stageConfirming:
		return confirming{}
	case stageOpen:
		return open{}
	case stageOnChain:
		return &resolver{resolution: c.Resolution, c: c}
	}
	panic(fmt.Errorf("channel %v is stored at stage %d", c.Alias, s))
}

func (c *Channel) enter(p phase) { c.phase, c.Stage = p, p.stage() }

// goOnChain returns the new phase, which the caller must start.
func (c *Channel) goOnChain(state *resolution) *resolver {
	r := &resolver{resolution: state, c: c}
	c.Resolution = state
	c.enter(r)
	return r
}

// Stored reports whether the channel has got far enough to be listed.
func (c *Channel) Stored() bool {
	_, early := c.phase.(handshake)
	return !early
}

func (c *Channel) isOpen() bool {
	_, is := c.phase.(open)
	return is
}

func (c *Channel) onChain() bool {
	_, is := c.phase.(*resolver)
	return is
}

// Gone reports whether the channel needs no more input.
func (c *Channel) Gone() bool {
	_, is := c.phase.(ended)
	return is
}

// offChain reports whether the channel may still sign and revoke.
func (c *Channel) offChain() bool { return !c.onChain() && !c.Gone() }

func (c *Channel) forgotten() bool {
	p, _ := c.phase.(ended)
	return p.forgotten
}

// resolver is nil unless the channel is on chain, or has ended there.
func (c *Channel) resolver() *resolver {
	switch p := c.phase.(type) {
	case *resolver:
		return p
	case ended:
		return p.last
	case handshake, confirming, open:
	}
	return nil
}

func (open) advance(c *Channel) (wake time.Time) {
	c.Opening.post()
	wake = c.Splicer.FollowChain()
	c.Splicer.FailForbidden()
	if s := c.session; c.Online() {
		s.announcePolicy()
		splices := !s.movesToTowerKeys()
		if splices {
			c.Splicer.Prepare()
		}
		if len(c.delayed) > 0 {
			wake = group.Sooner(wake, c.releaseFailures())
		}
		held := s.sendUpdates()
		paused, sent := c.pause.Paused(), len(s.conn.Out)
		if splices {
			wake = group.Sooner(wake, c.Splicer.Advance())
		}
		// Ending a pause releases the removals that it held, and beginning one ends any lingering.
		if paused || c.pause.Paused() || len(s.conn.Out) != sent {
			held = s.sendUpdates()
		}
		wake = group.Sooner(wake, held)
		s.noteSynced()
		wake = group.Sooner(wake, c.Splicer.AwaitPeer())
	}
	wake = group.Sooner(wake, c.coop.Advance())
	if !c.isOpen() { // the close has failed it
		return wake
	}
	return group.Sooner(wake, c.Splicer.Review())
}

func (open) block(c *Channel, b *chain.Block) (touched bool) {
	c.forgetRetired(b.Height)
	c.Splicer.Block(b, c.Opening.Aliased)
	c.checkExpiries()
	announcing := c.Routing.IsPublic() && c.Routing.announcer().Block()
	return announcing || !c.isOpen() || c.Splicer.FollowsBlocks() || c.slowChanged() || c.commits.Changed() ||
		c.RegretsStaying() || c.Backing.spare(c) || c.watch.Rise.TooExpensive != 0 || c.coop.Outpriced()
}
