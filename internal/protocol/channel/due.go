package channel

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
	"harborlane.example/spliced/internal/protocol/channel/fees"
)

// Due says when a channel next needs attention if no input reaches it. Any input voids it.
// The zero value is the safe one: it asks for every block.
type Due struct {
	// Time is when the channel must be advanced, or zero.
	Time time.Time
	// Height is that of the first block that the channel must be given. It is zero unless the channel is idle.
	Height int32
	// ConfirmedAt is the height of its funding. It must be given a block that replaces that one, or an earlier one.
	ConfirmedAt int32
	// Estimate, unless it is zero, is the one for which its feerate was found good. Under another it must be given the next block.
	Estimate Estimate
}

// Idle reports whether the channel can do without the next block, provided that it spends no funding of the channel.
func (d Due) Idle() bool { return d.Height != 0 }

// Never is the Height of an idle channel that waits for none.
const Never = math.MaxInt32

// Estimate is the node's feerate estimate, with how far it can be trusted.
type Estimate struct {
	Rate               ln.FeeRate
	Guessing, Unpriced bool
}

// Estimate is never zero.
func (env *Env) Estimate() Estimate { return Estimate{env.Market(), env.Guessing, env.Unpriced} }

// Due holds after Advance and Save, and after a Block that has not asked for those.
//
// It knows no deadlines. A channel with anything under way asks for every block, and Block alone decides what to do.
func (c *Channel) Due() Due {
	due := Due{Time: c.wake}
	underWay := !c.isOpen() || !c.Opening.Posted || c.Opening.Unconfirmed() || c.Opening.Unpaid() || c.fundingReorged() || // opening, or on chain
		c.NeedsPeer() || !c.commits.Settled() || c.Backing.Until != 0 || c.Deadlines != (deadlines.State{}) || c.FeeUrgency() != fees.Optional || // payments and fees
		!c.Splicer.Idle() || c.pause.Paused() || c.Routing.Announcing() ||
		c.Closing.Wanted || c.Guard.Withholds() || c.Guard.Proved
	if underWay {
		return due
	}
	due.Height, due.ConfirmedAt = forgetAt(c.Retired), c.Funding.ConfirmedAt
	if c.Online() {
		due.Estimate = c.env.Estimate()
	}
	return due
}

// AppendFundings appends the outpoints whose spending concerns even an idle channel.
func (c *Channel) AppendFundings(list []wire.OutPoint) []wire.OutPoint {
	for _, f := range c.fundings() {
		list = append(list, f.OutPoint)
	}
	return list
}

// CheckSkipped gives a channel a block that its shard has kept from it, and returns an error if that does anything.
// Only tests and the simulator call it. The usual cure is to add the new kind of work to Due's underWay.
func CheckSkipped(c *Channel, b *chain.Block) error {
	type trace struct {
		events, messages int
		grace            base.GracePeriod
	}
	look := func() trace {
		t := trace{events: len(c.events), grace: c.env.Grace}
		if c.session != nil {
			t.messages = len(c.session.conn.Out)
		}
		return t
	}
	before := look()
	touched := c.Block(b)
	if touched || look() != before || !c.Due().Idle() {
		return fmt.Errorf("channel %v was taken for idle (see Channel.Due), but has work to do at block %d", c.Alias, b.Height)
	}
	return nil
}

// FeeUrgency says how soon the channel should be advanced to follow the feerate estimate.
func (c *Channel) FeeUrgency() fees.Urgency {
	if !c.isOpen() || !c.Online() {
		return fees.Optional
	}
	return c.rates.Urgency()
}

// CompareExposure puts first the channel that has more to lose by a low feerate: one with HTLCs, and then the cheaper.
func CompareExposure(a, b *Channel) int {
	return cmp.Or(cmp.Compare(min(1, len(b.commits.HTLCs())), min(1, len(a.commits.HTLCs()))), cmp.Compare(a.commits.Rate(), b.commits.Rate()))
}
