package splicing

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// A connected peer has lockPatience to see the same blocks as we have. Then it is woken, and again
// after waits that double from firstReminder to lastReminder.
const (
	lockPatience                = 5 * time.Second
	firstReminder, lastReminder = 30 * time.Second, 24 * time.Hour
)

// Reminder paces the wakes of a peer that something waits for. The next is due At.
type Reminder struct {
	At  time.Time
	gap time.Duration
}

// Due reports whether it is time for a wake, and if so counts it.
func (r *Reminder) Due(now time.Time) bool {
	if now.Before(r.At) {
		return false
	}
	r.gap = min(max(2*r.gap, firstReminder), lastReminder)
	r.At = now.Add(r.gap)
	return true
}

// remind wakes a peer without whose word a splice that the chain has decided cannot end, or one of ours begin.
func (sp *Splicer) remind() (wake time.Time) {
	if !sp.node.Coordinator || !sp.awaitsPeer() {
		sp.reminder = nil
		return wake
	}
	if sp.reminder == nil {
		sp.reminder = &Reminder{At: sp.node.Now.Add(lockPatience)}
	}
	r := sp.reminder
	if r.gap == 0 && sp.host.Conn() == nil {
		r.At = sp.node.Now
	}
	if r.Due(sp.node.Now) {
		sp.host.Raise(&events.Wake{Reason: op.WakeSplice})
	}
	return r.At
}

func (sp *Splicer) awaitsPeer() bool {
	if sp.splice.candidateCount() == 0 {
		if sp.Request.push().Amount > 0 {
			return !sp.host.Online()
		}
		return sp.Request != nil && sp.Request.Mode == op.SpliceNow && (!sp.host.Online() || sp.session.negotiator.abortSent)
	}
	if !sp.host.Online() && len(sp.heldUp()) > 0 {
		return true
	}
	return sp.splice.locks().Sent != (chainhash.Hash{}) || sp.part().announced(base.ByUs) || as[*standardSplice](sp).unfinished() != nil && !sp.host.Online()
}
