package sim

// renewAfter has the hub splice its channels every few payments, in one run of four. The others keep the default.
func (n *node) renewAfter() uint64 {
	if n == n.hub && n.has("renewals") && n.ring.NodeID()[6]%4 == 0 {
		return 10
	}
	return 0
}
