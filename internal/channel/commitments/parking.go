package commitments

import (
	"cmp"
	"math/bits"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/ln"
)

// The peer can park any commitment that we have ever signed in the mempool, where it keeps ours out. We must then get that one mined.
const (
	// penaltyWeight is a little more than that of the penalty on one output.
	penaltyWeight ln.Weight = 600
	// farReach, 1,000 sat/vB, is as good as no limit.
	farReach ln.FeeRate = 250_000
)

// reach is the highest rate that a revoked commitment can pay with no coin: by itself, or with the penalty on its
// owner's balance as its child. That balance has yet to pay the commitment's fee if its owner is the opener.
func reach(rate ln.FeeRate, balance ln.Sat, outputs int, opener bool) ln.FeeRate {
	if !opener {
		balance += bolt3.Cost(rate, outputs)
	}
	weight := bolt3.CommitmentWeight + ln.Weight(outputs)*bolt3.FundingOutputWeight + penaltyWeight
	both := ln.FeeRate(1000 * int64(max(0, balance-2*bolt3.AnchorAmount)) / int64(weight))
	if both >= farReach {
		return 0
	}
	coarse := max(0, bits.Len64(uint64(both))-4) // so that it is seldom stored anew
	return max(rate, both>>coarse<<coarse)
}

func shorter(a, b ln.FeeRate) ln.FeeRate { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// OursOutOfReach is the peer's OutOfReach.
func (s *State) OursOutOfReach(rate ln.FeeRate) bool {
	for f := range s.fundings {
		if shorter(f.LocalReach, rate) < rate {
			return true
		}
	}
	return false
}

// OutOfReach reports whether a commitment of the peer's could not pay a rate without a coin. outputs is about the most that one has had.
func (s *State) OutOfReach(rate ln.FeeRate) (outputs int, is bool) {
	for f := range s.fundings {
		if shorter(f.RemoteReach, rate) < rate {
			outputs, is = max(outputs, f.RemotePeak), true
		}
	}
	return outputs, is
}

// ParkingSpare is how much more the peer may pay us, besides the HTLCs that match, and still forfeit what
// the outputs of its largest commitment could lack of the market's rate, but for the first free ones.
func (s *State) ParkingSpare(match func(*HTLC) bool, market ln.FeeRate, free int) ln.Msat {
	spare := ln.MaxMoney.Msat()
	for f := range s.fundings {
		if keeps := parkingBond(f.RemotePeak, market, free); keeps > 0 {
			spare = min(spare, s.peerKeeps(match)+(f.Stake.RemoteDelta-keeps).Msat())
		}
	}
	return spare
}

// OurParkingSpare is the peer's ParkingSpare, if it sees the same market.
func (s *State) OurParkingSpare(r *Room, market ln.FeeRate, free int) ln.Msat {
	spare := ln.MaxMoney.Msat()
	for f := range s.fundings {
		if keeps := parkingBond(f.LocalPeak, market, free); keeps > 0 {
			spare = min(spare, r.ours+(f.Stake.LocalDelta-keeps).Msat())
		}
	}
	return spare
}

func parkingBond(outputs int, market ln.FeeRate, free int) ln.Sat {
	return (market - ln.MinFeeRate).Fee(ln.Weight(max(0, outputs-free)) * bolt3.FundingOutputWeight)
}
