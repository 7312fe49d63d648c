package risk

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/feebump"
)

// Outputs counts the HTLCs that have an output, by who offered them.
type Outputs struct{ Ours, Theirs int }

// All counts both sides'.
func (o Outputs) All() int { return o.Ours + o.Theirs }

// WithAllowed adds the outputs that the peer could yet add, and we could not refuse. A peer with no allowance is left
// room for as many again, so that it meets failed payments before it meets a refusal.
func (o Outputs) WithAllowed(allowed int) Outputs {
	if allowed == 0 {
		allowed = max(2*o.Theirs, o.Ours)
	}
	o.Theirs = max(o.Theirs, allowed)
	return o
}

// Commitments describes all of a channel's commitments that are unrevoked, or could be signed next.
type Commitments struct {
	// Market is our estimate of the feerate.
	Market ln.FeeRate
	// Opener says that we pay their fee.
	Opener bool
	// Capacity is what the limit on fees goes by.
	Capacity ln.Sat
	// Held is the rate of our own commitment, and Lowest and Highest bound those of all.
	Held, Lowest, Highest ln.FeeRate
	// Floor is the least that the peer could lower the rate to.
	Floor   ln.FeeRate
	Outputs Outputs
	// Allowed is how many outputs the peer may have on offer, or zero if it was given no allowance.
	Allowed int
}

// Position is all that decides what closing a channel would cost and save.
type Position struct {
	Commitments
	// Forwards says that HTLCs which we offer have a deadline too, since incoming ones may wait on them.
	Forwards bool
	// Coinless says that we keep no reserve, so that a close must pay its own way or make do with Coins.
	Coinless bool
	// Coins is what the wallet holds for this channel.
	Coins ln.Sat
	// DustLimit is that of our commitment.
	DustLimit ln.Sat
	HTLCs     []HTLC
	// Parents are the unconfirmed standard splices that a commitment could spend.
	Parents []Parent
	// SlowSettlement says that it could spend a settlement that pays far under the market.
	SlowSettlement bool
	// Rivals has the peer's, one for each funding.
	Rivals Rivals
}

// State is how far an HTLC has come.
type State uint8

// The states.
const (
	// Open is for an HTLC that is undecided.
	Open State = iota
	// Settled is for one whose preimage we have, until its removal is irrevocable.
	Settled
	// Arriving is for an incoming one that we have yet to admit.
	Arriving
	// Failed is for an incoming one that we have failed. Only its output still counts.
	Failed
)

// HTLC is one that some unrevoked commitment holds, or the next one will.
type HTLC struct {
	Amount ln.Msat
	// SuccessFee and TimeoutFee are those of its prepaid transactions, or zero.
	SuccessFee, TimeoutFee uint32
	State                  State
	Incoming               bool
	// Bonded says that its claim pays any fee out of the HTLC itself.
	Bonded bool
	// Dust says that one of the commitments has no output for it, and Output that one has.
	Dust, Output bool
	// Sound says that it was not Small when it was admitted. It is then not counted as small after a rise in fees,
	// since refusing others would not save it.
	Sound bool
	// Leaving says that we offered it, and the peer has settled it and signed for that. It can cost us nothing more,
	// and it shares no commitment with an HTLC that we offer from now on.
	Leaving bool
}

func (h *HTLC) admitted() bool { return h.State <= Settled }

// Parent is an unconfirmed splice. A close on it must pay what it lacks of the market's rate.
type Parent struct {
	Rate   ln.FeeRate
	Fee    ln.Sat
	Weight ln.Weight
	// Padded is the most that the peer could make it weigh with other witnesses, or zero if it cannot.
	Padded ln.Weight
	// Unvouched says that it spends coins of the peer's that may have any number of unconfirmed ancestors.
	Unvouched bool
}

func (p Parent) lacks(market ln.FeeRate) ln.Sat {
	if p.Rate >= market {
		return 0
	}
	return market.Fee(p.Weight) - p.Fee
}

// MayLack is the most that it could lack, whatever witnesses the peer gives it.
func (p Parent) MayLack(market ln.FeeRate) ln.Sat {
	if p.Padded == 0 {
		return p.lacks(market)
	}
	return market.Fee(max(p.Weight, p.Padded)) - p.Fee
}

// Rival is the worst of the commitments that one side has ever held on a funding. That side can put it in the mempool,
// where it keeps the other's commitment out, and the other must then get it mined.
type Rival struct {
	// Outputs is about the most that one has had, and Reach the least Close.Reach.
	Outputs int
	Reach   ln.FeeRate
	// Balance is what its owner would forfeit, before the HTLCs in flight.
	Balance ln.Msat
}

// Rivals are one side's.
type Rivals []Rival

// OutOfReach reports whether one could not pay a rate without a coin, and the most outputs that such a one has.
func (rivals Rivals) OutOfReach(rate ln.FeeRate) (outputs int, is bool) {
	for _, r := range rivals {
		if r.Reach != 0 && r.Reach < rate {
			outputs, is = max(outputs, r.Outputs), true
		}
	}
	return outputs, is
}

// spare is what their owner may pay out, and still forfeit the price of all their outputs but some free ones.
func (rivals Rivals) spare(market ln.FeeRate, free int) ln.Msat {
	spare := ln.MaxMoney.Msat()
	for _, r := range rivals {
		price := Close{Outputs: max(0, r.Outputs-free), Rate: ln.MinFeeRate}.Added(market)
		if price > 0 {
			spare = min(spare, r.Balance-price.Msat())
		}
	}
	return spare
}

// Arrears is the most that a close would have to pay for a parent that is what it seems.
func (p *Position) Arrears() (most ln.Sat) {
	for _, parent := range p.Parents {
		most = max(most, parent.lacks(p.Market))
	}
	return most
}

func (p *Position) parentMayLack(most ln.Sat) bool {
	return slices.ContainsFunc(p.Parents, func(parent Parent) bool { return parent.MayLack(p.Market) > most })
}

func (p *Position) parentUnvouched() bool {
	return slices.ContainsFunc(p.Parents, func(parent Parent) bool { return parent.Unvouched })
}

// Small reports whether nobody would claim an HTLC at the market's rate.
func (p *Position) Small(h HTLC) bool {
	return h.Dust || !WorthClaiming(h.Amount, p.Market) || h.Incoming && p.Underpaid(h)
}

// Underpaid reports whether an incoming HTLC's claim would need a coin that we may not have.
func (p *Position) Underpaid(h HTLC) bool {
	fee := ln.Sat(h.SuccessFee)
	if h.Bonded {
		fee = feebump.ClaimBudget(h.Amount.Sat())
	}
	return p.Coinless && fee < p.Market.Fee(bolt3.FixedKeys.SuccessWeight())
}

// CoinsNeeded is what a wallet must hold to get our commitment mined, or a larger rival, and then to claim an HTLC.
// A rival may pay next to nothing by itself.
func (p *Position) CoinsNeeded() ln.Sat {
	rival, _ := p.Rivals.OutOfReach(p.Market)
	return Close{Outputs: max(len(p.HTLCs), rival), Arrears: p.Arrears()}.Cost(p.Market) + p.Market.Fee(BatchedWeight)
}

// Backed reports whether the wallet holds that much for this channel.
func (p *Position) Backed() bool { return p.Coins >= p.CoinsNeeded() }

// Stuck reports whether our commitment pays under the market, and we have no coin to add.
func (p *Position) Stuck() bool { return p.Coinless && p.Held < p.Market && !p.Backed() }

// MayBePinned reports whether we would need a coin to get past a rival, and any splice under it.
func (p *Position) MayBePinned() bool {
	_, is := p.Rivals.OutOfReach(p.Market + rateOf(p.Arrears(), bolt3.CommitmentWeight))
	return p.Coinless && is
}

// LargestOnTrust is the largest HTLC that could not pay for its own claim, so that a slow commitment makes no difference.
func (p *Position) LargestOnTrust() ln.Msat {
	fee := p.Market.Fee(bolt3.FixedKeys.SuccessWeight())
	return (fee + max(fee, p.DustLimit)).Msat() - 1
}

// Stake adds up what some HTLCs could lose us in a close.
type Stake struct {
	// Total is the sum of them all, and Urgent that of those which a late close loses.
	Total, Incoming, Urgent ln.Msat
	// Small is the sum of those that nobody would claim, less any that are Leaving.
	Small ln.Msat
	// Prepaid is what the others' prepaid transactions pay beyond the price of a claim.
	Prepaid ln.Sat
}

// Admitted is the Stake of the HTLCs that we have offered or taken.
func (p *Position) Admitted() Stake { return p.stakeUpTo(Settled) }

// Pending also counts those that are Arriving.
func (p *Position) Pending() Stake { return p.stakeUpTo(Arriving) }

func (p *Position) stakeUpTo(last State) (s Stake) {
	for _, h := range p.HTLCs {
		if h.State <= last {
			s.add(p, h)
		}
	}
	return s
}

func (p *Position) hasDeadline(h HTLC) bool { return h.Incoming || p.Forwards }

func (s *Stake) add(p *Position, h HTLC) {
	s.Total += h.Amount
	if h.Incoming {
		s.Incoming += h.Amount
	}
	if p.hasDeadline(h) {
		s.Urgent += h.Amount
	}
	if h.Sound || !p.Small(h) {
		s.Prepaid += max(0, ln.Sat(max(h.SuccessFee, h.TimeoutFee))-ClaimFee(p.Market))
	} else if !h.Leaving {
		s.Small += h.Amount
	}
}
