package rig

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/protocol/channel"
)

// onDisk asks a copy of a shard that has only its committed records, and sees no chain.
func (n *Node) onDisk(g *grouptest.Group) *grouptest.Group {
	cfg := n.shard
	cfg.Prefer, cfg.Learn, cfg.Recall, cfg.Routes = nil, nil, nil, nil
	cfg.Observer, cfg.Log, cfg.Chain = nil, nil, &view{Source: n.view.Source, node: &Node{Mute: true}, blindAt: &chain.Cursor{}}
	return grouptest.New(0).NewNode().Add(g.Env().Self(), func(env group.Env) group.App {
		for _, key := range g.Keys("") {
			env.Put([]byte(key), g.Committed(key))
		}
		return shard.Start(cfg)(env)
	})
}

// checkSaved finds a change that a channel has made and not stored.
func (n *Node) checkSaved(c *channel.Channel) {
	if n.world.T.Failed() {
		return
	}
	if err := c.CompareWithStore(); err != nil {
		n.world.T.Errorf("%s: %v", n.Name, err)
	}
	n.checkBurns(c)
	if n.OnSave != nil {
		n.OnSave(c)
	}
	if n.world.roomy && c.Opening.Unfunded() && c.Stored() && c.Local.MaxHTLCs < 483 {
		c.Local.MaxHTLCs, c.Remote.MaxHTLCs, c.Fees.Allowed = 483, 483, 0
	}
}

// checkSkipped finds a block that a channel was not given, and needed.
func (n *Node) checkSkipped(c *channel.Channel, b *chain.Block) {
	n.Skipped++
	if err := channel.CheckSkipped(c, b); err != nil && !n.world.T.Failed() {
		n.world.T.Errorf("%s: %v", n.Name, err)
	}
}

// checkLeaving holds the node to its promise on input signatures.
func (n *Node) checkLeaving(to *Node, message lnwire.Message) {
	m, ok := message.(*lnwire.TxSignatures)
	if !ok {
		return
	}
	disk := n.onDisk(n.ShardOf(to.ID[:]))
	defer disk.Stop()
	for _, c := range disk.Ask(&op.ListChannels{ID: m.ID}).(*op.Channels).Channels {
		held, ok := disk.Ask(&op.ReadCommitments{Channel: c.Alias}).(*op.Commitments)
		if ok && slices.ContainsFunc(held.Commitments, func(k op.Commitment) bool { return k.Funding.Hash == m.TxID }) {
			return
		}
	}
	n.world.T.Errorf("%s sent input signatures for %v with no commitment for it on disk", n.Name, m.TxID)
}
