package rig

import "harborlane.example/spliced/internal/base/ln"

// SetFeeRate makes the node's estimate differ from the market. Zero ends that.
func (n *Node) SetFeeRate(rate ln.FeeRate) { n.estimate = rate }

func (v *view) FeeRate() ln.FeeRate {
	if v.node.estimate != 0 {
		return v.node.estimate
	}
	return v.Source.FeeRate()
}

// Estimate has a node take a rate for the market's, or with zero the true one again.
func (n *Node) Estimate(rate ln.FeeRate) { n.estimate = rate }

// Guess has a Watchful node keep a rate, as it does when no server has an estimate.
func (n *Node) Guess(rate ln.FeeRate) {
	n.estimate = rate
	n.view.lookout.Guess(true)
}
