// Package treasury has the rules by which a hub moves its own money into and out of its customers' channels. They take
// values and return amounts. The shard makes the splices.
package treasury

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// MinAmount is the least that a rule splices.
const MinAmount ln.Sat = 10_000

// retryAfter is how long a customer who has slept through a reclaim is left alone.
const retryAfter = 7 * 24 * time.Hour

// Rules are the operator's. The zero value does nothing.
type Rules struct {
	TopUps  []TopUp
	Reclaim Reclaim
	// FeeLimit is the most that one splice may cost.
	FeeLimit ln.Sat
}

// TopUp keeps a peer able to receive.
type TopUp struct {
	Peer ln.NodeID
	// Once our balance is Below, it is raised To, as far as the peer's channels stay within MaxCapacity.
	Below, To, MaxCapacity ln.Sat
}

// Amount takes sums over the peer's channels, and returns what to splice in, or zero.
func (t TopUp) Amount(local, capacity ln.Sat) ln.Sat {
	if amount := min(t.To-local, t.MaxCapacity-capacity); local < t.Below && amount >= MinAmount {
		return amount
	}
	return 0
}

// Reclaim takes our balance out of channels that nobody uses.
type Reclaim struct {
	// IdleFor is zero if the rule is off.
	IdleFor time.Duration
	// Keep stays in the channel. Less than Min is not worth a splice.
	Keep, Min ln.Sat
}

// Reclaimable returns what to splice out of a channel, or zero. The fee comes out of the balance too.
func (r *Rules) Reclaimable(now time.Time, lastUsed, lastTried op.UnixTime, local ln.Sat) ln.Sat {
	rule, amount := r.Reclaim, local-r.Reclaim.Keep-r.FeeLimit
	if rule.IdleFor == 0 || amount < rule.Min || lastUsed == 0 {
		return 0
	}
	if now.Sub(lastUsed.Time()) < rule.IdleFor || now.Sub(lastTried.Time()) < min(rule.IdleFor, retryAfter) {
		return 0
	}
	return amount
}
