package channel

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/splicing"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/recovery"
	"harborlane.example/spliced/internal/risk"
)

// Two things make a channel wait for its peer before it goes on chain. After any gap in running, the peer
// may have the answer ready, so it gets a Hearing. And a node that may have an old disk asks the peer
// first. journal/deadlines-after-a-gap.md has the reasons.
const (
	// hearingTime is what both ends have to converge after a cut.
	hearingTime = 60 * time.Second
	// hearingShare is the part of the blocks before a deadline that a Hearing may use: a quarter.
	hearingShare = 4
	// lateHearing is the blocks that it may take when the deadline has passed during the gap.
	lateHearing = 6

	// lastCall is what is left of a claim that waits for as long as it can. A hub may have many at once, and leaves claimLatest.
	lastCall = 6
	// worthTheRisk is the part of our balance from which claims do not wait so long: an eighth.
	worthTheRisk = 8

	// ample is the leeway of a wait that loses nothing.
	ample = hearingShare * recovery.Patience
)

// Hearing is the time that peers have to speak after a gap in our running.
type Hearing struct {
	// height is where the chain was when the gap ended.
	height int32
	until  time.Time
	// awaited says that a channel has put something off for it.
	awaited bool
	// spell counts our starts and wakes, and recheck is when a claim next needs a look in this one.
	spell   int
	recheck time.Time
	// Blind says that what the peers say cannot be checked against the chain just now.
	Blind bool
}

// Wake returns when the channels must Reconsider, or the zero time.
func (h *Hearing) Wake() (wake time.Time) {
	if h.awaited {
		wake = h.until
	}
	return group.Sooner(wake, h.recheck)
}

func (h *Hearing) began() time.Time { return h.until.Add(-hearingTime) }

func (env *Env) recheckBy(t time.Time) {
	if !t.Before(env.Now) {
		env.Hearing.recheck = group.Sooner(env.Hearing.recheck, t)
	}
}

// BeginSpell says that the node has started or woken.
func (env *Env) BeginSpell() {
	env.resume()
	env.Hearing.spell++
	if !env.Coordinator {
		env.recheckBy(env.Now)
	}
}

// resume begins a Hearing: the node has started, woken, or found that it is behind the chain.
func (env *Env) resume() {
	env.Hearing.height, env.Hearing.until = env.Tip, env.Now.Add(hearingTime)
}

// HearingEnds reports whether the channels must Reconsider now.
func (env *Env) HearingEnds() bool {
	h := &env.Hearing
	ends := h.awaited && !env.Now.Before(h.until)
	if ends {
		h.awaited = false
	}
	if !h.recheck.IsZero() && !env.Now.Before(h.recheck) {
		h.recheck, ends = time.Time{}, true
	}
	return ends
}

// Pass moves on to a block. news says that it was found while the node was running.
func (env *Env) Pass(height int32, news bool) {
	env.missed = 0
	if news {
		env.watched++
	} else {
		env.missed = max(0, height-env.Height)
	}
	// Blocks that keep coming in bunches must not put off for ever what is waiting already.
	if env.missed > 0 || env.Tip > height && !env.Hearing.awaited {
		env.resume()
	}
	env.Height = height
}

// Reconsider does what was put off for a Hearing, and reports whether the channel must be advanced.
func (c *Channel) Reconsider() (touched bool) {
	if c.Stage == active && len(c.commits.HTLCs()) > 0 {
		c.checkExpiries()
		return true
	}
	return c.Stage == onChain || !c.env.Coordinator && c.Splicer.Kind() == splicing.Standard
}

// hearsFirst reports whether going on chain must wait for the Hearing, given the leeway that there was
// when it began. The blocks that we have not read yet may have settled the matter too.
func (c *Channel) hearsFirst(leeway int64) bool {
	env, h := c.env, &c.env.Hearing
	blocks := leeway / hearingShare
	if leeway <= 0 {
		blocks = lateHearing
	}
	if env.Height < env.Tip && !env.Now.Before(h.until) {
		env.resume()
	}
	waits := env.Height < env.Tip || env.Now.Before(h.until) && int64(env.Height-h.height) < blocks
	h.awaited = h.awaited || waits
	return waits
}

// justResumed reports whether the peers have had no block and little time since a gap.
func (c *Channel) justResumed() bool {
	h := &c.env.Hearing
	return c.env.Height < c.env.Tip || c.env.Height <= h.height && c.env.Now.Before(h.until)
}

// leeway returns the blocks from the start of the Hearing until an overdue HTLC costs us money.
func (c *Channel) leeway(h *commitments.HTLC) int64 {
	left := int64(h.Expiry) - int64(c.env.Hearing.height)
	switch {
	case h.Incoming:
		return left
	case !htlc.IsForward(h.Origin):
		return ample
	}
	left = int64(c.env.forward(h).CommitmentBy() - c.env.Hearing.height)
	return min(left, max(1, left-claimAhead))
}

// forward returns the deadlines of an outgoing HTLC that is one. Formats 4 and 5 did not store its slack.
func (env *Env) forward(h *commitments.HTLC) risk.Forward {
	return risk.Forward{
		Timelock: risk.Timelock{Expiry: h.Expiry, Windowed: h.Windowed},
		Slack:    cmp.Or(htlc.Slack(h.Origin), int32(env.Policy.ExpiryDelta)),
	}
}

// due reports whether an HTLC must take the channel on chain now.
func (c *Channel) due(h *commitments.HTLC) bool {
	return c.overdue(h) && (c.cannotWait(h) || (!c.Guard.InDoubt() || c.urgent(h)) && !c.hearsFirst(c.leeway(h)))
}

// urgent reports whether an overdue HTLC is worth the risk of publishing a state that the peer has not confirmed.
func (c *Channel) urgent(h *commitments.HTLC) bool {
	// An HTLC that looks urgent in the middle of a catch-up may have expired long ago.
	switch tip := max(c.env.Height, c.env.Tip); {
	case h.Incoming:
		claim := recovery.Claim{Expired: tip >= int32(h.Expiry), LastCall: c.atLastCall(h), Costly: c.claimsAreLarge() || c.risesPast(h)}
		return c.Guard.RisksClaim(claim, c.env.watched)
	case htlc.IsForward(h.Origin):
		f := c.env.forward(h)
		return c.Guard.RisksForward(recovery.Forward{ToCommit: f.CommitmentBy() - tip, ToTimeOut: f.TimeoutBy() - tip}, c.env.watched)
	}
	return false
}

// atLastCall reports whether a claim has only the blocks left that it takes to enforce it.
func (c *Channel) atLastCall(h *commitments.HTLC) bool {
	left := c.blocksLeft(h)
	if c.Splicer.CandidateCount() > 0 {
		left -= spliceLead
	}
	return left <= lastCall || c.env.Coordinator && left <= claimLatest
}

// claimsAreLarge weighs what we could lose by waiting against what an old commitment would forfeit.
func (c *Channel) claimsAreLarge() bool {
	var claims ln.Msat
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil {
			claims += h.Amount
		}
	}
	return claims*worthTheRisk >= c.commits.Paid().Ours
}
