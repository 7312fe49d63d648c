package rig

import "harborlane.example/spliced/internal/chain"

// groupView is the view of the control group or of the shards, which on a hub may come from different machines' servers.
type groupView struct {
	*view
	at     *chain.Cursor
	missed []func()
}

func (v *groupView) Tip() chain.Cursor {
	if v.at != nil {
		return *v.at
	}
	return v.view.Tip()
}

func (v *groupView) Next(after chain.Cursor, deliver func(*chain.Block)) {
	v.view.Next(after, func(b *chain.Block) {
		if v.at != nil {
			v.missed = append(v.missed, func() { deliver(b) })
		} else {
			deliver(b)
		}
	})
}

func (v *groupView) lag() (catchUp func()) {
	v.at = new(v.view.Tip())
	return func() {
		missed := v.missed
		v.at, v.missed = nil, nil
		for _, deliver := range missed {
			deliver()
		}
		v.node.world.Run()
	}
}

// LagWallet keeps new blocks from the control group alone, until catchUp.
func (n *Node) LagWallet() (catchUp func()) { return n.walletView.lag() }

// LagShards keeps them from the shards alone.
func (n *Node) LagShards() (catchUp func()) { return n.shardView.lag() }
