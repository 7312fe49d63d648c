package splicing

import (
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/splice"
)

const (
	// feeHeadroom is how many times its first fee a queued request keeps for a dearer market, within its limit.
	feeHeadroom = 4
	// A request fails if it still cannot be carried out hinderedBlocks after it first could not.
	hinderedBlocks = 144
	// A wallet that is short for now is asked again after waits that double, from each block on.
	firstRetry, lastRetry = time.Second, time.Minute
	// A peer that refuses is asked again in that way quickRefusals times, and then once in a block, or in slowRetry.
	quickRefusals, slowRetry = 3, time.Hour
)

// retry paces a request's calls on a wallet that is short for now.
type retry struct {
	height int32
	at     time.Time
	gap    time.Duration
}

func (t *retry) later(node *base.Node) {
	if t.height != node.Height {
		t.gap = 0
	}
	t.gap = min(max(2*t.gap, firstRetry), lastRetry)
	t.height, t.at = node.Height, node.Now.Add(t.gap)
}

func (t *retry) pending(node *base.Node) bool {
	return t.height == node.Height && node.Now.Before(t.at)
}

func (r *request) awaitsPrice() bool {
	return r.sp.node.Unpriced && r.Mode == op.SpliceNow && r.FeeRate == 0
}

// kept is what the request keeps from other uses while it is queued.
func (r *request) kept() ln.Sat {
	kept := max(r.Amount, -r.Amount) + min(r.FeeLimit, feeHeadroom*r.FirstFee)
	if r.draws() { // It may get a settlement of its own.
		kept += splice.MinHubChange
	}
	return kept
}

// earmark has the wallet keep a splice-in's money. It keeps none for a rule, which asks without knowing what the
// wallet holds, and again after each failure. That could stop all openings and withdrawals for good.
func (r *request) earmark() {
	kept := r.sp.keptForQueue()
	if r.Amount > 0 && !r.ByRule {
		kept += r.kept()
	}
	if kept > 0 {
		r.sp.host.Raise(&events.Earmark{Amount: kept})
	}
}

// followDraw lifts a draw's earmark for just as long as the transaction that the wallet counts has its money. The wallet cannot see that.
func (r *request) followDraw() {
	if !r.draws() || r.Sale != nil || r.drawn == nil && r.Status != op.SplicePending && !r.carriedBy(func(is Standing) bool { return is.signed }) {
		return
	}
	drawn := false
	for k, is := range r.sp.Candidates {
		fate := k.fate(r.sp.node)
		drawn = drawn || k.Request == r.ID && is.signed && fate.ConflictAt == 0 && (fate.ConfirmedAt != 0 || !as[*hubSplice](r.sp).superseded())
	}
	switch {
	case r.drawn != nil && *r.drawn == drawn:
	case drawn:
		r.sp.host.Raise(&events.Earmark{Amount: r.sp.keptForQueue()})
	default:
		r.earmark()
	}
	r.drawn = &drawn
}

// queued reports whether no negotiation or candidate has fixed what the request takes.
func (r *request) queued() bool { return r != nil && !r.sp.splice.fixes(r.ID) && !r.carried() }

// queuedStake is the funding that the splice-outs will need while any is queued or in a standard negotiation, or nil. Payments must fit it too.
func (sp *Splicer) queuedStake() *stake {
	for r := range sp.unfinished {
		if r.Amount <= 0 && (r.queued() || as[*standardSplice](sp).holds(r.ID) && !r.carried()) {
			return new(sp.ownStake(-sp.promised(), sp.Request.Mode == op.SpliceAuto))
		}
	}
	return nil
}

// review fails a queued splice-out as soon as the payments that it waited for have taken its
// money. It returns when the wallet is to be asked again.
func (r *request) review() (wake time.Time) {
	if !r.queued() {
		return wake
	}
	sp := r.sp
	if r.Cancelling {
		r.finish(op.SpliceCancelled, "")
	} else if r.Sale.withdrawn(sp) {
		r.finish(op.SpliceCancelled, "the member no longer wants it")
	} else if r.Clears && sp.splice.candidateCount() == 0 {
		r.finish(op.SpliceCancelled, clearedWithout)
	} else if why := sp.Stuck(); why != "" {
		r.hinder(why)
	} else if e := roleAs[*memberSession](sp); e != nil && e.behind == r.ID {
		r.hinder(behindHub)
	} else if r.Amount < 0 {
		if err := sp.couldAfford(r.Amount, r.FirstFee, r.Mode == op.SpliceAuto); err != nil {
			r.fail(err.Error())
		}
	} else if r.retry.pending(sp.node) {
		wake = r.retry.at
	}
	if r.rest.pending(sp.node) {
		wake = group.Sooner(wake, r.rest.at)
	}
	if r.awaitsPrice() {
		wake = group.Sooner(wake, sp.node.Now.Add(base.PriceRetry))
	}
	return wake
}

// refused has a standard splice wait for another try. The peer may only be a block behind, or busy.
func (r *request) refused(reason string) {
	if r == nil {
		return
	}
	node := r.sp.node
	r.Tries, r.refusals = 0, r.refusals+1
	if r.rest.later(node); r.refusals > quickRefusals {
		r.rest.at = node.Now.Add(slowRetry)
	}
	r.hinder(reason)
}

// waitForBlock hinders a standard splice, whose next try is in the next block, or in slowRetry.
func (r *request) waitForBlock(reason string) {
	node := r.sp.node
	r.rest = retry{height: node.Height, at: node.Now.Add(slowRetry)}
	r.hinder(reason)
}

// fail ends the request, and takes it out of a settlement that was counting on it alone.
func (r *request) fail(reason string) {
	p, h := r.sp.part(), as[*hubSplice](r.sp)
	if p != nil && p.holds(r.ID) && (h == nil || h.PeerRequest == 0) {
		p.leave(errors.New(reason))
	}
	r.finish(op.SpliceFailed, reason)
}

// hinder leaves the request queued for a reason that may pass, unless it has not for too long.
func (r *request) hinder(reason string) {
	switch {
	case r == nil || r.carried():
	case r.Hindered == 0:
		r.Hindered, r.Reason = r.sp.node.Height, reason
	case r.sp.node.Height >= r.Hindered+hinderedBlocks:
		r.finish(op.SpliceFailed, fmt.Sprintf("after %d blocks: %s", hinderedBlocks, reason))
	default:
		r.requeue(reason)
	}
}

// waitsFor says what keeps a request from beginning, if that is the state of its channel.
func (r *request) waitsFor() string {
	switch sp := r.sp; {
	case r != sp.Request || !r.queued() || sp.host.Condition().Status != op.ChannelOpen:
	case sp.host.Condition().Unconfirmed:
		return "waiting for the channel's funding to have 3 confirmations"
	case sp.splice.candidateCount() > 0:
		return behindEarlier
	}
	return ""
}

const behindEarlier = "waiting for the channel's earlier splice"
