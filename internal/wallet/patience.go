package wallet

import "harborlane.example/spliced/internal/ln"

const (
	// CalmRate, 10 sat/vB, is what fees can be expected to come back to.
	CalmRate ln.FeeRate = 2500
	// spikeRate, 50 sat/vB, is where a spike begins.
	spikeRate ln.FeeRate = 12_500
	// spikeShare is the part of the money moved that makes a lower rate a spike too.
	spikeShare = 20
	// spikeBlocks is how long a spike is taken to last.
	spikeBlocks = 144
)

// PatientFee is the most that a transaction with no deadline pays to move an amount. It waits out a spike. A market
// that stays dear is no spike, so the limit doubles for each day waited, up to half of the amount.
func PatientFee(amount ln.Sat, weight ln.Weight, waited int32) ln.Sat {
	fee := max(CalmRate.Fee(weight), min(amount/spikeShare, spikeRate.Fee(weight)))
	for ; waited >= spikeBlocks && fee < amount; waited -= spikeBlocks {
		fee *= 2
	}
	return min(fee, amount/2)
}
