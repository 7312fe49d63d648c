package rig

import "harborlane.example/spliced/internal/ln"

// SetFeeRate makes the node's estimate differ from the market. Zero ends that.
func (n *Node) SetFeeRate(rate ln.FeeRate) { n.estimate = rate }

func (v *view) FeeRate() ln.FeeRate {
	if v.node.estimate != 0 {
		return v.node.estimate
	}
	return v.Source.FeeRate()
}
