package risk

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

// Policy bounds what a close of one channel cannot recover. Each end applies its limits to both directions
// together: the end that offers an HTLC keeps within them, and the other fails one that does not.
type Policy struct {
	// MaxSmall bounds the HTLCs that are not worth claiming.
	MaxSmall ln.Sat
	// A close that costs more than its HTLCs are worth is not made, and the peer can take them. So one of
	// those two sums stays within MaxHeldUp. It does not follow the capacity, since the peer chooses that.
	MaxHeldUp ln.Sat
	// MaxAtRisk is the most that may be in flight while a splice or a rival could hold up a close for good.
	// With more in flight, a splice may lack half of it.
	MaxAtRisk ln.Sat
	// The fees of a close may come to FeePercent of the capacity, or to MinFeeLimit if that is more.
	FeePercent  int64
	MinFeeLimit ln.Sat
	// MaxFixed is the largest max_accepted_htlcs for a peer that takes no allowance. It lasts as long as the channel.
	MaxFixed uint16
}

// Default is the Policy of a channel whose peer the operator has not named. Nothing may change it.
var Default = &Policy{MaxSmall: 100_000, MaxHeldUp: 200_000, MaxAtRisk: 100_000, FeePercent: FeePercent, MinFeeLimit: 100_000, MaxFixed: 30}

// Trusting returns the Policy for a peer that the operator trusts with an amount. It is never stricter than Default.
// The peer may add as many outputs as would cost half of that amount at PlannedRate.
func Trusting(amount ln.Sat) *Policy {
	if amount <= Default.MaxHeldUp {
		return Default
	}
	l := *Default
	l.MaxHeldUp, l.MaxSmall = amount, amount/2
	l.MaxFixed = max(l.MaxFixed, uint16(min(MaxHTLCs, amount/2/PlannedRate.Fee(outputWeight))))
	return &l
}

const (
	// FeePercent is that of Default.
	FeePercent = 15
	// MaxHTLCs is the most that BOLT 2 lets one end offer.
	MaxHTLCs = 483
	// PlannedRate, 100 sat/vB, is the market for which a limit that cannot change is chosen.
	PlannedRate ln.FeeRate = 25_000
	// FewOutputs are never refused, since a peer that takes no allowance cannot know our estimate of the market.
	FewOutputs = 8
)

// The reasons for which Admit refuses. Each follows the name of a channel.
var (
	ErrTooManySmall = errors.New("has too many small payments in flight")
	ErrTooManyFees  = errors.New("has as many payments in flight as a close could pay the fees for")
	ErrMayBePinned  = errors.New("has had so many payments in flight that its peer could hold up a close in this market")
	ErrCheapSplice  = errors.New("has a splice open that may pay far less than the market, and hold up a close")
	ErrNeedsCoin    = errors.New("could not get a close mined in this market without a coin")
)

// FeeLimit is the most that a commitment, its prepaid claims and a splice under it may pay in fees.
func (l *Policy) FeeLimit(c *Commitments) ln.Sat {
	return max(l.MinFeeLimit, c.Capacity*ln.Sat(l.FeePercent)/100)
}

// FeeRoom is how many outputs keep to FeeLimit at a rate.
func (l *Policy) FeeRoom(c *Commitments, rate ln.FeeRate) int {
	return max(1, int((l.FeeLimit(c)-bolt3.Cost(rate, 0))/rate.Fee(outputWeight)))
}

// CloseRoom is how many outputs a commitment that pays a rate may have, for its close to cost no more than MaxHeldUp.
// However high the market, that is the peer's few and one of ours.
func (l *Policy) CloseRoom(rate, market ln.FeeRate) int {
	return max(FewOutputs+1, outputsWithin(l.MaxHeldUp, rate, market))
}

// RoomLeft is what our own outputs leave the peer of CloseRoom. They may date from a day of lower fees.
func (l *Policy) RoomLeft(c *Commitments) int {
	return max(1, l.CloseRoom(c.Floor, c.Market)-c.Outputs.Ours)
}

// Allowance is the most outputs that the peer should have, if the commitment is heading for a rate.
func (l *Policy) Allowance(c *Commitments, rate ln.FeeRate) int {
	room := l.FeeRoom(c, rate)
	if c.Opener { // we pay for both sides' outputs
		room = max(1, min(room/2, room-c.Outputs.Ours))
	}
	return min(room, l.CloseRoom(c.Floor, c.Market)/2, l.RoomLeft(c))
}

// HoldsUp reports whether a commitment that pays a rate would be too expensive to get mined, with much at stake.
func (l *Policy) HoldsUp(p *Position, rate ln.FeeRate) bool {
	return p.Outputs.All() > l.CloseRoom(rate, p.Market) && l.MuchAtStake(p)
}

// MayHoldUp reports whether the peer could make a commitment that pays a rate too expensive to get mined.
func (l *Policy) MayHoldUp(c *Commitments, rate ln.FeeRate) bool {
	return c.Outputs.WithAllowed(c.Allowed).WithAllowed(FewOutputs).All() > l.CloseRoom(rate, c.Market)
}

// PaidFor is how many outputs count toward FeeLimit. An opener pays for those that the peer could yet add.
func (c *Commitments) PaidFor() int {
	if c.Opener {
		return c.Outputs.WithAllowed(c.Allowed).All()
	}
	return c.Outputs.All()
}

// MuchAtStake reports whether we have admitted more than a close that comes too late may lose.
func (l *Policy) MuchAtStake(p *Position) bool { return p.Admitted().Total > l.MaxHeldUp.Msat() }

// pinSpare is what the owner of some rivals may pay out while much is at stake.
func (l *Policy) pinSpare(rivals Rivals, market ln.FeeRate) ln.Msat {
	return rivals.spare(market, l.CloseRoom(ln.MinFeeRate, market))
}

// MaxArrears is the most that a splice may lack with over MaxAtRisk in flight. With no coin, only what our commitment
// pays over the market can lift it.
func (l *Policy) MaxArrears(p *Position) ln.Sat {
	if p.Coinless {
		return min(l.MaxAtRisk/2, max(0, p.Lowest-p.Market).Fee(bolt3.CommitmentWeight))
	}
	return l.MaxAtRisk / 2
}

// Admit returns a Stake with one more HTLC, or says which limit that would pass. The HTLC's output must be
// counted in the Position already. However high the market, a channel has room for one payment.
func (l *Policy) Admit(p *Position, before Stake, h HTLC) (Stake, error) {
	s := before
	s.add(p, h)
	much := s.Total > l.MaxHeldUp.Msat()
	switch {
	case h.Incoming && l.needsCoin(p, s, h):
		return before, ErrNeedsCoin
	case s.Small > before.Small && s.Small > max(l.MaxSmall, 2*ClaimFee(p.Market)).Msat():
		return before, ErrTooManySmall
	case much && l.MayHoldUp(&p.Commitments, p.Floor):
		return before, ErrTooManyFees
	case much && s.Incoming > l.pinSpare(p.Rivals, p.Market):
		return before, ErrMayBePinned
	case !h.Output:
		return s, nil
	}
	// A commitment that pays less than the market leaves the rest to its child.
	fee, arrears, limit := bolt3.Cost(max(p.Highest, p.Market), p.PaidFor()), p.Arrears(), l.FeeLimit(&p.Commitments)
	switch {
	case arrears > limit || l.behindSplice(p, s, h):
		return before, ErrCheapSplice
	case p.Outputs.All() > 1 && fee+arrears+s.Prepaid > limit, s.Prepaid > max(limit, ClaimFee(p.Market)):
		return before, ErrTooManyFees
	}
	return s, nil
}

// needsCoin reports whether a close would not be mined in time for an incoming HTLC. The peer can keep our commitment
// out of the mempool with one of its own, so those count too if much is at stake.
func (l *Policy) needsCoin(p *Position, s Stake, h HTLC) bool {
	if !p.Coinless || h.Amount <= p.LargestOnTrust() {
		return false
	}
	return p.Stuck() || s.Incoming > l.MaxAtRisk.Msat() && (p.Lowest < p.Market || p.MayBePinned()) && !p.Backed()
}

// behindSplice reports whether the newest HTLC is too much beside an open splice. One with no deadline of ours is
// judged as the peer will judge it.
func (l *Policy) behindSplice(p *Position, s Stake, h HTLC) bool {
	if !p.hasDeadline(h) {
		return s.Total > l.MaxAtRisk.Msat() && (p.parentUnvouched() || p.parentMayLack(l.MaxAtRisk/2))
	}
	return s.Urgent > l.MaxAtRisk.Msat() && (p.parentUnvouched() || p.parentMayLack(l.MaxArrears(p)) || p.SlowSettlement)
}

// Receivable is the most that Admit takes from the peer, as far as its rivals and our lack of a coin go.
// pricedOut says that the opener cannot raise our commitment to the market.
func (l *Policy) Receivable(p *Position, pricedOut bool) ln.Msat {
	s := p.Pending()
	most := l.pastRivals(p, s, p.Rivals, s.Incoming)
	switch {
	case p.Backed():
	case pricedOut:
		return min(most, p.LargestOnTrust())
	case p.MayBePinned():
		return min(most, max(l.MaxAtRisk.Msat(), p.LargestOnTrust()))
	}
	return most
}

// Sendable is the most that a peer with this Policy takes from us, in view of our own rivals.
func (l *Policy) Sendable(p *Position, ours Rivals) ln.Msat {
	s := p.Pending()
	return l.pastRivals(p, s, ours, s.Total-s.Incoming)
}

// Offerable is the most that Admit lets us offer, as far as a close that is held up goes. The offer's output must be counted in the Position.
func (l *Policy) Offerable(p *Position) ln.Msat {
	s := p.Pending()
	if l.MayHoldUp(&p.Commitments, p.Floor) || s.Incoming > l.pinSpare(p.Rivals, p.Market) {
		return max(0, l.MaxHeldUp.Msat()-s.Total)
	}
	return ln.MaxMoney.Msat()
}

func (l *Policy) pastRivals(p *Position, s Stake, rivals Rivals, paying ln.Msat) ln.Msat {
	return max(0, l.MaxHeldUp.Msat()-s.Total, l.pinSpare(rivals, p.Market)-paying)
}
