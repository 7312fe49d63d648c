package rig

import "harborlane.example/spliced/internal/chain"

// walletView is the control group's view, which on a hub may come from another machine's server than a shard's.
type walletView struct{ *view }

func (v walletView) Tip() chain.Cursor {
	if at := v.node.walletAt; at != nil {
		return *at
	}
	return v.view.Tip()
}

func (v walletView) Next(after chain.Cursor, deliver func(*chain.Block)) {
	v.view.Next(after, func(b *chain.Block) {
		if n := v.node; n.walletAt != nil {
			n.walletMissed = append(n.walletMissed, func() { deliver(b) })
		} else {
			deliver(b)
		}
	})
}

// LagWallet keeps new blocks from the control group alone, until catchUp.
func (n *Node) LagWallet() (catchUp func()) {
	n.walletAt = new(n.view.Tip())
	return func() {
		missed := n.walletMissed
		n.walletAt, n.walletMissed = nil, nil
		for _, deliver := range missed {
			deliver()
		}
		n.world.Run()
	}
}
