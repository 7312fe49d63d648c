package feebump

import "harborlane.example/spliced/internal/base/ln"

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

// ClaimBudget is the most that we pay in one transaction to recover an amount. It is half, because an
// HTLC may have to be fought for twice: with the anchor, and with its own claim.
func ClaimBudget(amount ln.Sat) ln.Sat { return amount / 2 }

// RefundBudget is for a transaction that spends our own coins only to invalidate another. It recovers nothing, so no
// wait makes it worth more than a small part of them.
func RefundBudget(amount ln.Sat, weight ln.Weight, waited int32) ln.Sat {
	return min(PatientFee(amount, weight, waited), max(CalmRate.Fee(weight), amount/spikeShare))
}

// WalletBudget is what related transactions of the wallet may cost in all, unless the operator asks for more: a tenth of
// what they pay out, and a hundredth of the change that waits with them.
func WalletBudget(paidOut, change ln.Sat) ln.Sat { return paidOut/10 + change/100 }

const (
	// sightingLife is the most blocks for which two sightings of a dear market vouch. What it did in a longer gap is unknown.
	sightingLife = 18
	// sightingGap spares a write in each block.
	sightingGap = 6
)

// Dear is a stretch in which the market has been over a PatientFee whenever we looked. The zero value is none.
type Dear struct {
	// Seen is the last sighting. Since is the first, moved forward by the blocks that nothing vouches for.
	Since, Seen int32
}

// See adds a sighting.
func (d Dear) See(height int32) Dear {
	gap := height - max(d.Since, d.Seen)
	switch {
	case d.Since == 0:
		return Dear{height, height}
	case gap < sightingGap:
		return d
	}
	return Dear{d.Since + max(0, gap-sightingLife), height}
}
