package risk

import (
	"math"
	"math/bits"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/feebump"
)

// Weights of the transactions that follow a commitment.
const (
	// LongCountsWeight allows for more than 252 inputs and outputs.
	LongCountsWeight ln.Weight = 2 * 2 * 4
	// BatchWeight is what a batch of HTLC transactions weighs besides them and its coins: its frame, and P2WPKH change.
	BatchWeight = bolt3.TxBaseWeight + LongCountsWeight + 4*(8+1+22)
	// BatchedWeight is the most that one of them adds.
	BatchedWeight = bolt3.SuccessWeight + bolt3.FixedKeysWeight - bolt3.TxBaseWeight
	// ClaimWeight is the most that it takes to claim one HTLC: a success on our own commitment, with a coin.
	ClaimWeight = BatchWeight + BatchedWeight + bolt3.KeyInputWeight
	// PenaltyWeight is a little more than that of the penalty on one output.
	PenaltyWeight ln.Weight = 650
	// childWeight is the most that the CPFP child of a commitment weighs with one coin. An anchor's script has 40 bytes.
	childWeight = bolt3.TxBaseWeight + bolt3.InputWeight + 1 + bolt3.SignatureWeight + 1 + 40 + bolt3.KeyInputWeight + bolt3.FundingOutputWeight
	// outputWeight is what an HTLC adds to a commitment.
	outputWeight = bolt3.FundingOutputWeight
)

// ClaimFee prices the claim of one HTLC, in either direction and on whichever commitment confirms.
func ClaimFee(market ln.FeeRate) ln.Sat { return market.Fee(ClaimWeight) }

// WorthClaiming reports whether an HTLC's budget pays for its claim. One that does not may be left to the peer.
func WorthClaiming(amount ln.Msat, market ln.FeeRate) bool {
	return ClaimFee(market) <= feebump.ClaimBudget(amount.Sat())
}

// WorthBatching is WorthClaiming for an HTLC that shares its coin and change with many others.
func WorthBatching(amount ln.Msat, market ln.FeeRate) bool {
	return market.Fee(BatchedWeight) <= feebump.ClaimBudget(amount.Sat())
}

// Marginal reports whether an HTLC is not WorthClaiming, but is worth more than its output and its claim. Successes
// share a coin. Timeouts cannot, if their expiries differ.
func Marginal(amount ln.Msat, offered bool, market ln.FeeRate) bool {
	weight := BatchedWeight
	if offered {
		weight = ClaimWeight
	}
	return !WorthClaiming(amount, market) && market.Fee(weight+outputWeight) < amount.Sat()
}

// Forfeit is what a cheat loses of its balance if it keeps all the bonded HTLCs that it may have had. Those have never
// come to more than half of that balance.
func Forfeit(balance ln.Msat, maxBonded ln.Sat) ln.Msat {
	return balance - min(maxBonded.Msat(), max(0, balance/2))
}

// Close is a commitment that has to be mined. Every price of a close comes from it.
type Close struct {
	// Outputs counts its HTLC outputs.
	Outputs int
	// Rate is what it pays by itself.
	Rate ln.FeeRate
	// Arrears is what an unconfirmed splice under it lacks of the market's rate.
	Arrears ln.Sat
}

// CloseOf describes a commitment by its weight and its fee.
func CloseOf(weight ln.Weight, fee ln.Sat) Close {
	return Close{Outputs: int(max(0, weight-bolt3.CommitmentWeight) / outputWeight), Rate: rateOf(fee, weight)}
}

func rateOf(fee ln.Sat, weight ln.Weight) ln.FeeRate {
	return ln.FeeRate(1000 * int64(fee) / int64(weight))
}

func (c Close) weight() ln.Weight { return bolt3.CommitmentWeight + ln.Weight(c.Outputs)*outputWeight }

// PackageWeight is that of the commitment and its CPFP child.
func (c Close) PackageWeight() ln.Weight { return c.weight() + childWeight }

// Cost is what its CPFP child must pay for the whole package to reach the market's rate.
func (c Close) Cost(market ln.FeeRate) ln.Sat {
	return max(0, market-c.Rate).Fee(c.weight()) + market.Fee(childWeight) + c.Arrears
}

// Added is how much of Cost a peer has brought about, with outputs and with a splice.
func (c Close) Added(market ln.FeeRate) ln.Sat {
	return max(0, market-c.Rate).Fee(ln.Weight(c.Outputs)*outputWeight) + c.Arrears
}

// outputsWithin is the inverse of Cost: the most outputs that a commitment which pays a rate may have, for a budget.
func outputsWithin(budget ln.Sat, rate, market ln.FeeRate) int {
	if rate >= market {
		return math.MaxUint16
	}
	left := budget - Close{Rate: rate}.Cost(market)
	return int(1000 * int64(left) / (int64(market-rate) * int64(outputWeight)))
}

// farReach, 1,000 sat/vB, is as good as no limit.
const farReach ln.FeeRate = 250_000

// Reach is the highest rate that the commitment can pay with no coin once it is revoked, or zero for no limit. It pays
// by itself, or with the penalty on its owner's balance as its child. An opener's balance has yet to pay the commitment's fee.
func (c Close) Reach(balance ln.Sat, opener bool) ln.FeeRate {
	if !opener {
		balance += bolt3.Cost(c.Rate, c.Outputs)
	}
	both := rateOf(max(0, balance-2*bolt3.AnchorAmount), c.weight()+PenaltyWeight)
	if both >= farReach {
		return 0
	}
	coarse := max(0, bits.Len64(uint64(both))-4) // so that it is seldom stored anew
	return max(c.Rate, both>>coarse<<coarse)
}

// ToClose is what the wallet should have to get a channel's commitment mined and its HTLCs claimed, at PlannedRate or in a dearer market.
// A close spends no more than is at stake.
func (l *Policy) ToClose(p *Position) ln.Sat {
	rate, outputs := max(p.Market, PlannedRate), p.Outputs.All()
	child := Close{Outputs: outputs, Rate: p.Lowest}.Cost(rate)
	claims := rate.Fee(BatchWeight + bolt3.KeyInputWeight + ln.Weight(outputs)*BatchedWeight)
	var stake ln.Msat
	for _, h := range p.HTLCs {
		if h.Output && h.admitted() {
			stake += h.Amount
		}
	}
	return min(min(child, l.MaxHeldUp)+claims, stake.Sat())
}
