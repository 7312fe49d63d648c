package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// A restored hub may have thousands of closes to compare with tens of thousands of payouts. In one Step that would cost the
// shard its leader, and the next would begin again. So each Act takes a slice.

// LostForward is a payout of a lost state, with the amounts that its payer's HTLC can have.
type LostForward struct {
	Preimage    ln.Preimage
	Hash        ln.Hash
	Paid        ln.Sat
	Least, Most ln.Sat
	From        Source
	// Booked says that the books have it as a loss already.
	Booked bool
}

// Work is counted in comparisons of amounts. A Step makes some 16,000 scripts, of about 2 µs each, and beyond that
// 32 for each close, so that none is starved.
const (
	scriptWork    = 256
	matchWork     = 16_384 * scriptWork
	leastMatching = 32 * scriptWork
)

// Matching shares that work among the closes of a shard.
type Matching struct {
	spent int
	// closes have asked in this Step, and earlier in the last one in which any did.
	closes, earlier int
}

// Renew begins a Step.
func (m *Matching) Renew() {
	if m.closes > 0 {
		*m = Matching{earlier: m.closes}
	}
}

// take goes through a close's share of some forwards. It returns how many that is, and those that it may hold with one of the amounts.
func (m *Matching) take(forwards []LostForward, mayHold func(Source) bool, amounts []ln.Sat) (taken int, fitting []ln.Preimage) {
	if len(forwards) == 0 || len(amounts) == 0 {
		return len(forwards), nil
	}
	slices.Sort(amounts)
	share, work := max(leastMatching, min(matchWork-m.spent, matchWork/max(1, m.earlier))), 0
	for ; taken < len(forwards) && work < share; taken, work = taken+1, work+1 {
		f := &forwards[taken]
		if !mayHold(f.From) {
			continue
		}
		if i, _ := slices.BinarySearch(amounts, f.Least); i < len(amounts) && amounts[i] <= f.Most {
			fitting, work = append(fitting, f.Preimage), work+scriptWork
		}
	}
	m.spent, m.closes = m.spent+work, m.closes+1
	return taken, fitting
}
