package sim

import "harborlane.example/spliced/internal/groups/shard/admission"

// admission gives each of the hub's shards a low limit on payments in flight, in one run of four. In half of those, nobody asks.
func (n *node) admission() *admission.Controller {
	draw := n.ring.NodeID()[7]
	if n != n.hub || !n.has("overload") || draw%4 != 0 {
		return nil
	}
	limit := 2 << (draw / 4 % 8)
	if draw/32%2 == 0 {
		return admission.FixedLine(limit)
	}
	return admission.Fixed(limit)
}
