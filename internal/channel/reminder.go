package channel

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/op"
)

// A connected peer has lockPatience to see the same blocks as we have. Then it is woken, and again
// after waits that double from firstReminder to lastReminder.
const (
	lockPatience                = 5 * time.Second
	firstReminder, lastReminder = 30 * time.Second, 24 * time.Hour
)

// reminder paces the wakes of a peer that a splice waits for.
type reminder struct {
	at  time.Time
	gap time.Duration
}

// remind wakes a peer without whose word a splice that the chain has decided cannot end, or one of ours begin.
func (c *Channel) remind() (wake time.Time) {
	if !c.env.Coordinator || !c.awaitsPeer() {
		c.reminder = nil
		return wake
	}
	if c.reminder == nil {
		c.reminder = &reminder{at: c.env.Now.Add(lockPatience)}
	}
	if r := c.reminder; !c.env.Now.Before(r.at) || r.gap == 0 && c.session == nil {
		c.raise(&events.Wake{Reason: op.WakeSplice})
		r.gap = min(max(2*r.gap, firstReminder), lastReminder)
		r.at = c.env.Now.Add(r.gap)
	}
	return c.reminder.at
}

func (c *Channel) awaitsPeer() bool {
	if c.splice.candidateCount() == 0 {
		return c.Request != nil && c.Request.Mode == op.SpliceNow && (!c.Online() || c.session.negotiator.abortSent)
	}
	return c.splice.locks().Sent != (chainhash.Hash{}) || c.part().announced(base.ByUs) || as[*standardSplice](c).unfinished() != nil && !c.Online()
}
