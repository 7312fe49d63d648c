package route

import (
	"math"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// halfLife is how long it takes for half of what a payment showed to be forgotten.
	halfLife = time.Hour
	// untried is the chance that a channel works at all, before it has carried a part.
	untried = 0.95
	// leastChance keeps what other payments showed from ruling a channel out: it may be all that a payee has, and may have been refilled.
	leastChance = 1e-4
)

// seconds is a Unix time. Zero means never.
type seconds uint32

func secondsOf(t time.Time) seconds { return seconds(max(1, t.Unix())) }

// liquidity is what is believed of one direction: its balance is anywhere from low to high, with equal likelihood.
type liquidity struct {
	capacity, low, high ln.Msat
	reliability         float32 // the chance that it forwards what it has the balance for
	learnedAt           seconds
}

func unknownLiquidity(capacity ln.Msat) liquidity {
	return liquidity{capacity: capacity, high: capacity, reliability: untried}
}

func knownLiquidity(balance ln.Msat) liquidity {
	return liquidity{capacity: balance, low: balance, high: balance, reliability: 1}
}

// at returns the belief after it has drifted back toward ignorance.
func (l *liquidity) at(now seconds) liquidity {
	drifted := *l
	drifted.learnedAt = now
	if l.learnedAt != 0 && now > l.learnedAt {
		kept := math.Exp2(-float64(now-l.learnedAt) / halfLife.Seconds())
		drifted.low = ln.Msat(float64(l.low) * kept)
		drifted.high = l.capacity - ln.Msat(float64(l.capacity-l.high)*kept)
		drifted.reliability = untried + (l.reliability-untried)*float32(kept)
	}
	return drifted
}

// chance is the probability that the direction forwards amount.
func (l *liquidity) chance(amount ln.Msat, now seconds) float64 {
	if l.learnedAt != 0 {
		drifted := l.at(now)
		l = &drifted
	}
	p := float64(l.reliability)
	if amount > l.low {
		p *= float64(l.high+1-amount) / float64(l.high+1-l.low)
	}
	if p < leastChance {
		return leastChance
	}
	return p
}

func (l *liquidity) carried(amount ln.Msat) {
	amount = min(amount, l.capacity)
	if amount > l.high { // It has been refilled.
		l.high = l.capacity
	}
	l.low, l.reliability = max(l.low, amount), 1
}

func (l *liquidity) refused(amount ln.Msat) {
	if amount <= l.low { // It has been drained.
		l.low = 0
	}
	l.high = max(0, min(l.high, amount-1))
}

func (l *liquidity) spent(amount ln.Msat) {
	l.low, l.high = max(0, l.low-amount), max(0, l.high-amount)
}

// limit lowers the capacity, which no search exceeds. It is only for a payment's own copy of an edge.
func (l *liquidity) limit(most ln.Msat) {
	l.capacity = max(0, min(l.capacity, most))
	l.low, l.high = min(l.low, l.capacity), min(l.high, l.capacity)
}
