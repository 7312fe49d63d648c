package channel

import (
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const (
	// feeHeadroom is how many times its first fee a queued request keeps for a dearer market, within its limit.
	feeHeadroom = 4
	// A request fails if it still cannot be carried out hinderedBlocks after it first could not.
	hinderedBlocks = 144
	// A wallet that is short for now is asked again after waits that double, from each block on.
	firstRetry, lastRetry = time.Second, time.Minute
)

// errPassing marks a reason that a request may outlast.
var errPassing = errors.New("waiting")

// retry paces a request's calls on a wallet that is short for now.
type retry struct {
	height int32
	at     time.Time
	gap    time.Duration
}

func (t *retry) later(env *Env) {
	if t.height != env.Height {
		t.gap = 0
	}
	t.gap = min(max(2*t.gap, firstRetry), lastRetry)
	t.height, t.at = env.Height, env.Now.Add(t.gap)
}

func (t *retry) pending(env *Env) bool { return t.height == env.Height && env.Now.Before(t.at) }

// kept is what the request keeps from other uses while it is queued.
func (r *request) kept() ln.Sat {
	return max(r.Amount, -r.Amount) + min(r.FeeLimit, feeHeadroom*r.FirstFee)
}

// queued returns our request if no negotiation or candidate has fixed what it takes.
func (c *Channel) queued() *request {
	r, p, s := c.Request, c.Part, c.session
	if r == nil || p != nil && p.Planned && p.Request == r.ID || c.carries(anyCandidate) ||
		s != nil && s.negotiation != nil && s.negotiation.request == r.ID {
		return nil
	}
	return r
}

// queuedStake is the funding that a queued splice-out will need, or nil. Payments must fit it too.
func (c *Channel) queuedStake() *stake {
	r := c.queued()
	if r == nil || r.Amount > 0 {
		return nil
	}
	s := c.ownStake(-r.kept(), r.Mode == op.SpliceAuto)
	return &s
}

// reviewRequest fails a queued splice-out as soon as the payments that it waited for have taken its
// money. It returns when the wallet is to be asked again.
func (c *Channel) reviewRequest() (wake time.Time) {
	r := c.queued()
	if r == nil {
		return wake
	}
	if why := c.stuck(); why != "" {
		c.hinder(why)
	} else if r.Amount < 0 {
		if err := c.couldAfford(r.Amount, r.FirstFee, r.Mode == op.SpliceAuto); err != nil {
			c.failRequest(err.Error())
		}
	} else if r.retry.pending(c.env) {
		wake = r.retry.at
	}
	return wake
}

// failRequest ends the request, and takes it out of a settlement that was counting on it alone.
func (c *Channel) failRequest(reason string) {
	if p := c.Part; p != nil && p.Request == c.Request.ID && p.PeerRequest == 0 {
		c.leave(reason, true)
	}
	c.finishRequest(op.SpliceFailed, reason)
}

// hinder leaves the request queued for a reason that may pass, unless it has not for too long.
func (c *Channel) hinder(reason string) {
	r := c.Request
	switch {
	case r == nil || c.carries(anyCandidate):
	case r.Hindered == 0:
		r.Hindered, r.Reason = c.env.Height, reason
		c.changed()
	case c.env.Height >= r.Hindered+hinderedBlocks:
		c.finishRequest(op.SpliceFailed, fmt.Sprintf("after %d blocks: %s", hinderedBlocks, reason))
	default:
		c.requeue(reason)
	}
}
