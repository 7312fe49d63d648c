package lsps

import (
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
)

// Sale is a way to sell capacity. Its value is the weight that the seller pays to have mined.
type Sale ln.Weight

const (
	// FirstChannel is a funding transaction with one input and change.
	FirstChannel Sale = 4 * 153
	// Inbound is a settlement's header, and the hub's input and change. The buyer pays for moving the channel.
	Inbound Sale = 4 * 114
	// Arrival is the whole of a settlement with one member.
	Arrival Sale = 4 * 254
)

// reclaimWeight is the close or splice-out by which the seller gets its money back in the end.
const reclaimWeight ln.Weight = 4 * 170

// Cost is what the seller pays the miners at once.
func (s Sale) Cost(rate ln.FeeRate) ln.Sat { return rate.Fee(ln.Weight(s)) }

// Covered refuses a sale whose fee was agreed before the feerate rose, and no longer pays for its transaction.
func (s Sale) Covered(fee ln.Msat, rate ln.FeeRate) error {
	if cost := s.Cost(rate); cost.Msat() > fee {
		return fmt.Errorf("at this feerate the hub would pay the miners %d sat, and the price was %d", cost, fee.Sat())
	}
	return nil
}

// Quote prices a sale at a feerate. The fee is never less than the sale's Cost, a quarter more for fee bumps, and
// the cost of taking the money back. See journal/prices.md.
func (t *Terms) Quote(s Sale, rate ln.FeeRate) Quote {
	least := max(t.MinFee, (s.Cost(rate)*5/4 + rate.Fee(reclaimWeight)).Msat())
	return Quote{
		MinFee: Amount(least), FeePPM: t.FeePPM, MinLifetime: Lifetime, MaxDelay: maxDelay,
		MinPayment: Amount(least + 1), MaxPayment: Amount(t.MaxPayment),
	}
}

// Price is the least that buys that much inbound capacity at any feerate, in whole satoshis. A request does not say
// which quote it rests on, so the seller queues any that pays this, and carries it out only while it is Covered.
func (t *Terms) Price(inbound ln.Sat) (ln.Sat, error) {
	if t == nil {
		return 0, errors.New("we sell no inbound capacity")
	}
	q := t.Quote(Inbound, 0)
	fee, refusal := q.Fee(inbound.Msat())
	if refusal != nil {
		return 0, fmt.Errorf("we sell from %d to %d sat of inbound capacity", t.MinFee.Sat()+1, t.MaxPayment.Sat())
	}
	return RoundUp(fee), nil
}

// RoundUp turns a fee into what a splice can move.
func RoundUp(fee ln.Msat) ln.Sat { return (fee + 999).Sat() }
