package settlement

import (
	"cmp"
	"math"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Fees says what the hub spends to get a settlement confirmed. The zero value sets no limit, and
// bumps only on command.
type Fees struct {
	// Budget is the most that one settlement may cost the hub, besides its own splices.
	Budget ln.Sat
	// Deadline is the blocks within which a settlement should confirm, from its first broadcast.
	Deadline int32
}

func (s *settlement) overBudget(cost ln.Sat) bool { return s.Budget != 0 && cost > s.Budget }

// unkept is the most that a bump may bring the hub's cost to, and leave the money that the wallet keeps for queued splices and debts.
// The wallet already counts what the newest transaction and its child pay as gone.
func (s *settlement) unkept() ln.Sat {
	most, _ := s.c.Wallet.ForBumps()
	if len(s.Released) > 0 {
		most += s.standing().HubFee + s.standing().Child.Fee
	}
	return min(most, ln.MaxMoney)
}

// limit is the most that bumps may cost the hub under a budget.
func (s *settlement) limit(budget ln.Sat) ln.Sat { return min(cmp.Or(budget, ln.MaxMoney), s.unkept()) }

// affordable returns the highest rate to which a cost to the hub can bring the newest transaction.
func (s *settlement) affordable(cost ln.Sat, method op.BumpMethod) ln.FeeRate {
	if cost == ln.MaxMoney {
		return math.MaxInt64
	}
	d := s.newestOrExpected()
	weight := d.Weight
	if method == op.BumpChild {
		weight += s.childWeight(len(s.ChildCoins) + 2) // the change may need one more coin
	} else if cost+d.Fee-d.HubFee < s.outbid(weight) {
		return d.FeeRate
	}
	return feebump.Bid{Fee: cost + d.Fee - d.HubFee, Weight: weight}.Rate()
}

// newestOrExpected stands in for the newest transaction until there is one. A member that has yet to answer is taken to bring a coin and change.
func (s *settlement) newestOrExpected() *draft {
	if len(s.Released) > 0 {
		return s.standing()
	}
	var parts ln.Weight
	for _, m := range s.present() {
		if m.Part != nil {
			parts += m.Part.Weight()
		} else {
			parts += splice.ChannelWeight + bolt3.KeyInputWeight + bolt3.FundingOutputWeight
		}
	}
	own := bolt3.TxBaseWeight + wallet.InputsWeight(max(1, len(s.Coins))) + bolt3.FundingOutputWeight
	return &draft{Weight: parts + own, Fee: s.Quoted.Fee(parts + own), HubFee: s.Quoted.Fee(own)}
}

// checkBudget refuses a bump that would cost more than the budget that it brings, or else the settlement's, or than the wallet can spare.
func (s *settlement) checkBudget(r *op.BumpSettlement) *op.Error {
	budget := cmp.Or(r.FeeBudget, s.Budget, ln.MaxMoney)
	if most := s.affordable(budget, r.Method); r.FeeRate > most {
		err := op.Errorf(op.InsufficientFunds, "a budget of %d sat reaches %.2f sat/vB; give a larger one", budget, math.Floor(most.SatPerVByte()*100)/100)
		err.Field = "fee_budget_sat"
		return err
	}
	if r.FeeRate > s.affordable(s.unkept(), r.Method) {
		return op.Errorf(op.InsufficientFunds, "the bump needs money that is kept for queued splices or owed to peers; deposit more")
	}
	return nil
}

// chase bumps a settlement that a new block has left out. It follows the market and, from half way
// to the deadline, adds half with each block. It uses a child, which pauses no channel.
func (s *settlement) chase(b *chain.Block) (changed bool) {
	// A block that we have yet to read may hold it.
	if s.c.Fees.Deadline == 0 || s.Phase != watching || b.Height < s.c.present() || b.Height <= s.ReleasedAt ||
		s.confirmed() != nil || s.standing().Fate.ConflictAt != 0 {
		return false
	}
	least := splice.ReplacingFeeRate(s.highest())
	rate := s.c.Chain.FeeRate()
	// A full block that pays less than the settlement has left it out for another reason than its fee. Each needless
	// bump would cost twice, since any later replacement must outbid it.
	if b.Price == 0 || b.Price >= s.highest() {
		rate = feebump.SettlementRate(s.highest(), least, rate, b.Height-s.ReleasedAt, s.c.Fees.Deadline, b.Price != 0)
	}
	rate = min(rate, s.affordable(s.limit(s.Budget), op.BumpChild))
	if rate < least {
		return false
	}
	s.ChildRate, s.ChildDue = rate, true
	return true
}

// present is where a wait begins: past the blocks that a syncing server has yet to give.
func (c *Coordinator) present() int32 { return chain.Present(c.Chain, c.Env.Now()) }
