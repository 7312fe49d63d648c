package channel

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
)

// This file counts a channel's HTLCs toward the limit that all strangers share. See risk.Strangers.

const (
	// reserveFor is how long room is kept for incoming HTLCs that lack only the peer's revocation.
	reserveFor = 10 * time.Second
	// lossBlocks is how long after a close the HTLCs that it lost still count, so that a theft cannot simply be repeated.
	lossBlocks = 2016
)

// Strangers is the shard's side of the limit.
type Strangers interface {
	// Account returns nil for a peer that is outside the limit.
	Account(peer ln.NodeID, class risk.Class) *risk.Account
	// Await has a channel advanced at the lease's next Retry.
	Await(alias ln.ShortID)
}

// ErrAwaitsLease refuses a forward that should be offered again when its channel is next advanced.
var ErrAwaitsLease = op.Errorf(op.Busy, "too many payments wait for room within the limit on strangers")

// ErrStrangersFull refuses a forward that the limit has no room for.
var ErrStrangersFull = op.Errorf(op.Busy, "the payments in flight with strangers that have no claim window are at their limit")

// sharedStake is what one channel counts toward the limit of one class.
type sharedStake struct {
	account *risk.Account
	counted ln.Msat
}

// strangerStake is that for plain HTLCs. It is not stored.
type strangerStake struct {
	sharedStake
	// windowed and fees are kept up to date along with it.
	windowed payeeStake
	fees     closeFees
	// reserved is the part of counted that is for HTLCs which the peer's next revocation will commit.
	reserved   ln.Msat
	reservedAt time.Time
	// sawPlain says that an incoming HTLC with no window may have yet to be committed.
	sawPlain bool
}

// CountStake must be called for a channel that has been loaded, or whose peer has become named or unnamed.
func (c *Channel) CountStake() {
	s := &c.stranger
	s.recount(c, c.commits.LetIn)
	s.windowed.recount(c)
	arriving := plainArriving(c)
	s.sawPlain = arriving > 0
	if s.sawPlain && s.open(c) {
		s.account.Judge(min(arriving, s.account.Most())) // only to have the lease by the time that the peer is back
		s.fees.judge(c, s.fees.withArriving(c))
	}
}

// join reports whether the peer is within the limits, and finds its account.
func (s *sharedStake) join(c *Channel, class risk.Class) bool {
	var account *risk.Account
	if c.env.Strangers != nil {
		account = c.env.Strangers.Account(c.Peer, class)
	}
	if account != s.account {
		s.set(0)
		s.account = account
	}
	return account != nil
}

func (s *strangerStake) open(c *Channel) bool {
	limited := s.join(c, risk.Plain)
	if !limited {
		s.reserved, s.fees.reserved = 0, 0
		s.fees.count(c, risk.Claims{})
	}
	return limited
}

func (s *sharedStake) set(stake ln.Msat) {
	if stake != s.counted {
		s.account.Count(stake - s.counted)
		s.counted = stake
	}
}

// update follows every change to the channel. It costs nothing where every HTLC has a claim window and fits the quota.
func (s *strangerStake) update(c *Channel) {
	if s.windowed.counted > 0 || c.resolver() != nil {
		s.windowed.recount(c)
	}
	if s.counted+s.fees.counted > 0 || !c.Format.HasWindow() {
		s.recount(c, c.commits.LetIn)
	}
}

// recount leaves out the incoming HTLCs that do not match.
func (s *strangerStake) recount(c *Channel, match func(*commitments.HTLC) bool) {
	if s.counted+s.fees.counted == 0 && len(c.commits.HTLCs()) == 0 || !s.open(c) {
		return
	}
	if !c.isOpen() {
		s.reserved, s.fees.reserved = 0, 0
	}
	stake, claims := s.reserved, risk.Claims{}
	for _, h := range c.commits.HTLCs() {
		if h.Windowed || c.Gone() || !mayBeLost(c, h, match) {
			continue
		}
		stake += h.Amount
		if needsFees(c, h) {
			claims = claims.With(h.Amount, h.Incoming)
		}
	}
	s.set(stake)
	s.fees.count(c, claims)
}

// mayBeLost reports whether an HTLC could cost us its amount if the peer delayed a close, or has done so. An incoming
// one can until the peer has signed for its removal. A payment of our own cannot, since no other HTLC expires behind it.
func mayBeLost(c *Channel, h *commitments.HTLC, match func(*commitments.HTLC) bool) bool {
	r := c.resolver()
	switch {
	case c.Opening.void(): // There is no close to delay.
		return false
	// The close may stay on record for much longer, while our balance waits for its delay or for lower fees.
	case r != nil && c.env.Lasted(r.Progress.Height, lossBlocks) && c.env.BlocksLeft(h) < -bolt3.ClaimWindow:
		return false
	case h.Incoming && r == nil:
		return match(h)
	case h.Incoming:
		o := h.Outcome()
		return (match(h) || o != nil && o.Preimage != nil) && !r.monitor.Collected(h.ID, c.env.Height)
	case !htlc.IsForward(h.Origin):
		return false
	case r == nil:
		return h.Preimage == nil
	}
	return !r.monitor.Decided(h.ID, int32(h.Expiry)+htlc.Slack(h.Origin)-deadlines.GiveUpAhead, c.env.Height)
}

func isPlainArriving(c *Channel, h *commitments.HTLC) bool {
	return h.Incoming && !h.Windowed && !c.commits.Committed(h)
}

func plainArriving(c *Channel) (sum ln.Msat) {
	for _, h := range c.commits.HTLCs() {
		if isPlainArriving(c, h) {
			sum += h.Amount
		}
	}
	return sum
}

// take counts a new incoming HTLC if it fits.
func (s *strangerStake) take(c *Channel, amount ln.Msat) risk.Verdict {
	if !s.open(c) {
		return risk.Fits
	}
	stake, fees := s.admit(c, amount, true)
	return max(stake, fees)
}

// admit counts a plain HTLC if both its amount and the fees of its close fit.
func (s *strangerStake) admit(c *Channel, amount ln.Msat, incoming bool) (stake, fees risk.Verdict) {
	claims := s.fees.with(c, amount, incoming)
	stake, fees = s.account.Judge(amount), s.fees.judge(c, claims)
	if stake == risk.Fits && fees == risk.Fits {
		s.set(s.counted + amount)
		s.fees.count(c, claims)
	}
	return stake, fees
}

func (s *sharedStake) add(amount ln.Msat) risk.Verdict {
	verdict := s.account.Judge(amount)
	if verdict == risk.Fits {
		s.set(s.counted + amount)
	}
	return verdict
}

// oversized reports whether an HTLC would not fit even with nothing else at stake, so that it must not be called busy.
func (s *strangerStake) oversized(c *Channel, add *commitments.Add) bool {
	return !add.Windowed && s.open(c) && add.Amount > s.account.Cap()
}

// admitOffer is the last check of an HTLC that we offer.
func (s *strangerStake) admitOffer(c *Channel, add *commitments.Add, origin []byte, inFlight ln.Msat) *op.Error {
	switch {
	case !htlc.IsForward(origin):
		return nil
	case add.Windowed:
		return s.windowed.admit(c, add, inFlight)
	case !s.open(c):
		return nil
	case s.oversized(c, add):
		return op.Errorf(op.InsufficientFunds, "a stranger with no claim window is forwarded at most %d msat, half of risk.stranger_limit_sat", s.account.Cap())
	}
	stake, fees := s.admit(c, add.Amount, false)
	if fees > stake {
		return refusalFor(c, fees, errWalletTooSmall)
	}
	return refusalFor(c, stake, ErrStrangersFull)
}

// refusalFor is nil for a forward that fits.
func refusalFor(c *Channel, verdict risk.Verdict, full *op.Error) *op.Error {
	switch verdict {
	case risk.Wait:
		c.env.Strangers.Await(c.Alias)
		return ErrAwaitsLease
	case risk.Full:
		return full
	default:
		return nil
	}
}

// reserve comes before our signature, and reports whether that may be sent. An incoming HTLC must be forwarded or
// failed in the Step that commits it, so this is its last chance to wait for a larger lease.
func (s *strangerStake) reserve(c *Channel) bool {
	if !s.sawPlain {
		return true
	}
	arriving := plainArriving(c)
	s.sawPlain = arriving > 0
	if arriving == 0 || !s.open(c) {
		return true
	}
	s.release(c, c.commits.LetIn)
	arriving = min(arriving, s.account.Most())
	claims := s.fees.withArriving(c)
	if max(s.account.Judge(arriving), s.fees.judge(c, claims)) == risk.Wait && !c.pause.Paused() {
		c.env.Strangers.Await(c.Alias)
		return false
	}
	s.reserved, s.reservedAt = min(arriving, s.account.Room()), c.env.Now
	s.set(s.counted + s.reserved)
	s.fees.reserve(c, claims)
	return true
}

// release ends a reservation, so that its HTLCs can take its place.
func (s *strangerStake) release(c *Channel, match func(*commitments.HTLC) bool) {
	s.reserved, s.fees.reserved = 0, 0
	if s.counted+s.fees.counted > 0 {
		s.recount(c, match)
	}
}

// expire keeps a peer from holding a reservation for good. It returns when it is next due, or the zero time.
func (s *strangerStake) expire(c *Channel) (wake time.Time) {
	if s.reserved+s.fees.reserved == 0 {
		return wake
	}
	if c.env.Now.Sub(s.reservedAt).Abs() < reserveFor {
		return s.reservedAt.Add(reserveFor)
	}
	s.release(c, c.commits.LetIn)
	return wake
}

// holdsLoss reports whether a close that is finished must stay loaded, for what it has lost.
func (s *strangerStake) holdsLoss(c *Channel) bool {
	return s.counted+s.windowed.counted > 0 && c.env.Height < c.Progress().Height+lossBlocks
}
