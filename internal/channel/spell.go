package channel

import (
	"math/bits"
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/recovery"
)

// A phone runs in spells of seconds, so it may never see a Hearing end, or a block being found. While a claim
// is unanswered its channel stores how long the last spell was, and waits for only half of that in the next.
const (
	// briefAsk is long enough for a peer that can be reached to answer, and leastAsk is for spells shorter than that.
	briefAsk, leastAsk = 3 * time.Second, 500 * time.Millisecond
	// blindRecheck is the time between looks while a spell cannot count, for want of the chain.
	blindRecheck = 250 * time.Millisecond
)

// spell is the latest stretch of our running in which a claim went unanswered.
type spell struct {
	// Epoch is the Env's. A spell from before a restore says nothing of the peer today.
	Epoch uint64 `cbor:"1,keyasint"`
	// Since is the height of the first such spell, and Height that of this one.
	Since  int32 `cbor:"2,keyasint"`
	Height int32 `cbor:"3,keyasint"`
	// Lasted is rounded down to a power of two seconds, so that it costs few writes.
	Lasted time.Duration `cbor:"4,keyasint"`
}

// asking is a channel's part in the present spell.
type asking struct {
	number  int
	earlier *spell
}

// seeing reports whether the channels have been given the chain's present.
func (env *Env) seeing() bool { return env.Height >= env.Tip && !env.Hearing.Blind }

// unheeded reports whether the peer has had time to take an HTLC's preimage, and still can. One that we hold
// counts too while a rise calls for an early close, unless the disk may be old.
func (c *Channel) unheeded(h *commitments.HTLC) bool {
	claimed := h.Preimage != nil && c.env.Height >= h.ClaimedAt+settleGrace
	open := c.blocksLeft(h) > 0 || h.Windowed && c.Spell.sawDue(h, c.env.Trust.Epoch())
	return h.Incoming && open && (claimed || c.Rise.Bloated != 0 && !c.Guard.InDoubt())
}

// sawDue reports whether we were running, unanswered, when a claim fell due. If it has a window it can then still be
// enforced after its expiry. Any other HTLC that has expired is just what an old disk would show. It takes a nil spell.
func (s *spell) sawDue(h *commitments.HTLC, epoch uint64) bool {
	return s != nil && s.Epoch == epoch && s.Height >= int32(h.Expiry)-claimAhead
}

// noteSpell comes before any look at the deadlines.
func (c *Channel) noteSpell() {
	env, stored := c.env, &c.Spell
	switch {
	case env.Coordinator || !slices.ContainsFunc(c.commits.HTLCs(), c.unheeded):
		*stored, c.asking = nil, asking{}
		return
	case !env.seeing():
		env.recheckBy(env.Now.Add(blindRecheck))
		return
	case c.asking.number != env.Hearing.spell:
		c.asking = asking{number: env.Hearing.spell}
		now := &spell{Epoch: env.Trust.Epoch(), Since: env.Height}
		if before := *stored; before != nil && before.Epoch == env.Trust.Epoch() {
			c.asking.earlier, now.Since = before, before.Since
		}
		*stored = now
	}
	s, began := *stored, env.Hearing.began()
	s.Height = env.Height
	if seconds := min(env.Now.Sub(began), 3*hearingTime) / time.Second; seconds > 0 {
		s.Lasted = max(s.Lasted, time.Second<<(bits.Len(uint(seconds))-1))
	}
	if s.Lasted < 2*hearingTime {
		env.recheckBy(began.Add(max(time.Second, 2*s.Lasted)))
	}
}

// cannotWait reports whether an overdue claim must go on chain in this spell, since the next may come too late.
func (c *Channel) cannotWait(h *commitments.HTLC) bool {
	env, earlier, last := c.env, c.asking.earlier, c.atLastCall(h)
	if !c.unheeded(h) || env.Coordinator || !env.seeing() ||
		!last && (c.Guard.Restored() || earlier == nil || env.Height < earlier.Since+recovery.BriefWait) {
		return false
	}
	wait := hearingTime
	if earlier != nil {
		least := briefAsk
		if int64(h.Expiry)-int64(earlier.Height) <= claimAhead {
			least = leastAsk
		}
		wait = max(earlier.Lasted/2, least)
	}
	if last && !c.Guard.Restored() {
		wait = min(wait, briefAsk)
	}
	due := env.Hearing.began().Add(wait)
	if env.Now.Before(due) {
		env.recheckBy(due)
		return false
	}
	return true
}

// triedPeers reports whether this spell has lasted long enough for a peer to answer. If not, it asks for another look.
func (env *Env) triedPeers() bool {
	due := env.Hearing.began().Add(briefAsk)
	switch {
	case !env.seeing():
		env.recheckBy(env.Now.Add(blindRecheck))
	case env.Now.Before(due):
		env.recheckBy(due)
	default:
		return true
	}
	return false
}
