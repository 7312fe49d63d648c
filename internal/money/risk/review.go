package risk

import "harborlane.example/spliced/internal/base/ln"

// HTLCs are admitted by the market of their day. A peer can keep them in flight for days, and wait for fees to rise.

// Assessment is what closing a channel would come to now.
type Assessment struct {
	// Cost is what a child pays for our commitment and a splice under it. If the peer could make us pay more for
	// a rival than it would forfeit by that, it is the difference.
	Cost ln.Sat
	// AtStake is the sum of the HTLCs that may be ours, have a deadline and are worth claiming.
	AtStake ln.Msat

	position *Position
}

// Assess prices a close at the Position's market.
func Assess(p *Position) Assessment { return AssessWith(p, p.Outputs.All()) }

// AssessWith is Assess for a commitment that has only some of the outputs.
func AssessWith(p *Position, outputs int) Assessment {
	a := Assessment{position: p}
	for _, h := range p.HTLCs {
		if h.admitted() && p.hasDeadline(h) && (h.Incoming || h.State == Open) && WorthClaiming(h.Amount, p.Market) {
			a.AtStake += h.Amount
		}
	}
	ours := Close{Outputs: outputs, Rate: p.Lowest, Arrears: p.Arrears()}
	child := Close{Rate: p.Market, Arrears: ours.Arrears}
	unforfeited := (p.Admitted().Incoming - p.Rivals.spare(p.Market, 0)).Sat()
	a.Cost = max(ours.Cost(p.Market), child.Cost(p.Market)+unforfeited)
	return a
}

// Action is what a channel should do about the market.
type Action uint8

// The actions, from the mildest.
const (
	// CarryOn says that a close is within its limits, or has little to save.
	CarryOn Action = iota
	// CloseSoon says that it is past them. The peer has a few blocks to end the HTLCs.
	CloseSoon
	// CloseNow says that a close can still be paid for, and could not after a rise of a half.
	CloseNow
	// GiveBack says that a close costs more than it saves, so that held payments must not be settled.
	GiveBack
)

// Review judges a channel whose market may have risen.
func (l *Policy) Review(a Assessment) Action {
	p := a.position
	outgrown := a.AtStake > l.MaxHeldUp.Msat() && l.bloated(p) || a.AtStake > l.MaxAtRisk.Msat() && p.parentMayLack(l.MaxAtRisk/2)
	switch {
	case !outgrown:
		return CarryOn
	case a.AtStake <= a.Cost.Msat():
		return GiveBack
	case a.AtStake <= (3 * a.Cost / 2).Msat():
		return CloseNow
	}
	return CloseSoon
}

// bloated reports whether the outputs of an unrevoked commitment, or of a rival, cost more than they may.
func (l *Policy) bloated(p *Position) bool {
	return p.Outputs.All() > l.CloseRoom(p.Lowest, p.Market) || p.Pending().Incoming > l.pinSpare(p.Rivals, p.Market)
}

// Races reports whether outputs or a splice have made a close expensive while it has much to save. Such a channel
// is closed to get ahead of a rise, so its child must have its whole budget at once, and not only near the deadline.
func (l *Policy) Races(c Close, market ln.FeeRate, saves ln.Sat) bool {
	return c.Added(market) > l.MaxAtRisk/2 && saves > l.MaxAtRisk
}

// RaceBudget is the most that such a child may pay.
func (l *Policy) RaceBudget(saves ln.Sat) ln.Sat { return min(saves, 4*l.MaxHeldUp) }

// Worth says how much of a settled payment its claim would leave us.
type Worth uint8

// The grades.
const (
	// Lost is for a payment whose output and claim would take all of it.
	Lost Worth = iota
	// Slipping is for one of which even a batched claim takes over half.
	Slipping
	// Batchable is for one that is worth claiming only together with others.
	Batchable
	// Claimable is for one that is WorthClaiming.
	Claimable
)

// WorthOf grades an incoming payment.
func WorthOf(amount ln.Msat, market ln.FeeRate) Worth {
	switch {
	case WorthClaiming(amount, market):
		return Claimable
	case !Marginal(amount, false, market):
		return Lost
	case WorthBatching(amount, market):
		return Batchable
	}
	return Slipping
}

// PiledUp reports whether the settled incoming payments whose grades are in a range come to more than MaxSmall.
func (l *Policy) PiledUp(p *Position, from, to Worth) bool {
	var sum ln.Msat
	for _, h := range p.HTLCs {
		if h.Incoming && h.State == Settled {
			if worth := WorthOf(h.Amount, p.Market); from <= worth && worth <= to {
				sum += h.Amount
			}
		}
	}
	return sum > l.MaxSmall.Msat()
}

// WorthClosingFor judges a settled payment alone, and then with the others.
func (l *Policy) WorthClosingFor(p *Position, amount ln.Msat) bool {
	worth := WorthOf(amount, p.Market)
	return worth == Claimable || worth != Lost && l.PiledUp(p, Slipping, Batchable)
}

// CannotWait reports whether a further rise would leave nothing of a settled payment. Either claims already take over half
// of many such ones, or a close is past its limits, or it will soon need a coin that we may not have. calm is the lowest
// market since a Coinless end has had Claimable payments PiledUp, or zero if it has none.
func (l *Policy) CannotWait(p *Position, amount ln.Msat, calm ln.FeeRate) bool {
	if WorthOf(amount, p.Market) == Slipping {
		return l.PiledUp(p, Slipping, Slipping)
	}
	expensive := l.bloated(p) && l.MuchAtStake(p) || p.parentMayLack(l.MaxAtRisk/2) || calm != 0 && p.nearlyOutrun(calm)
	return expensive && l.PiledUp(p, Claimable, Claimable)
}

// nearlyOutrun reports whether a close that has to pay its own way still does, and would not after a rise of a third.
// A small channel never has that margin, so the market must have begun to rise, unless its next step would be too much.
func (p *Position) nearlyOutrun(calm ln.FeeRate) bool {
	outrunAt := func(market ln.FeeRate) bool {
		_, rival := p.Rivals.OutOfReach(market)
		return p.Held < market || rival
	}
	if p.Held < p.Market || p.Backed() {
		return false
	}
	rising := 16*p.Market > 17*calm
	return rising && outrunAt(4*p.Market/3) || outrunAt(p.Market+max(p.Market/16, ln.SatPerVByte(1)))
}
