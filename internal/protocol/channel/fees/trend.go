package fees

import "harborlane.example/spliced/internal/base/ln"

// climbBlocks is how long a rise of the estimate counts as recent.
const climbBlocks = 3

// Trend tells a market that is climbing from one that has jumped or is drifting. It only decides how large the steps
// are in which channels follow the market, so it is not stored. The zero value has seen nothing.
type Trend struct {
	// level is the estimate at the last rise, or the lowest since, and height that of the last rise.
	level  ln.FeeRate
	height int32
	rises  int
}

// Observe takes the present estimate. A rise counts once it comes to an eighth.
func (t *Trend) Observe(market ln.FeeRate, height int32) {
	if market < t.level || height >= t.height+climbBlocks {
		t.rises = 0
	}
	switch {
	case market < t.level || t.level == 0:
		t.level = market
	case 8*market >= 9*t.level:
		t.level, t.height, t.rises = market, height, t.rises+1
	}
}

// Climbing reports whether the estimate has recently risen twice in a row.
func (t *Trend) Climbing() bool { return t.rises >= 2 }
