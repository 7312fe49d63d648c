package node

import "harborlane.example/spliced/internal/contract/group"

// expectingPeers tells the front door each time that this machine of a cluster takes over a shard.
func (n *Node) expectingPeers(start group.Start) group.Start {
	if !n.clustered {
		return start
	}
	return func(env group.Env) group.App {
		n.peers.TookOver()
		return start(env)
	}
}
