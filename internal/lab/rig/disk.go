package rig

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Disk is a copy of all that a node has stored.
type Disk []grouptest.Disk

// Backup copies the node's committed records.
func (n *Node) Backup() (d Disk) {
	for _, g := range n.Groups {
		d = append(d, g.Disk())
	}
	return d
}

// Restore cuts the node's connections and restarts it from a Backup.
func (n *Node) Restore(d Disk) {
	n.Stop()
	for _, x := range n.world.wires {
		if x.From(n).from == n {
			x.Cut()
			x.From(n).sealed = nil
		}
	}
	d = slices.Concat(d, make(Disk, len(n.Groups))) // A group that was added since gets an empty one.
	n.routing.slots = slot.Founding(n.Shards)
	for i, g := range n.Groups {
		g.SetDisk(d[i])
	}
	n.Restart()
}

// SetBirth changes the height from which the node looks for its money, as of its next start.
func (n *Node) SetBirth(birth int32) { n.shard.Birth = birth }

// RestoreSeed restarts the node with an empty disk, to look for its money from that height.
func (n *Node) RestoreSeed(birth int32) {
	n.SetBirth(birth)
	n.Restore(make(Disk, len(n.Groups)))
}

// BeginLate restarts the node with an empty disk, as a new one that was made at that height and has never run.
func (n *Node) BeginLate(made int32) {
	n.shard.FirstHeight, n.shard.MayBeCopy = made, true
	n.Restore(make(Disk, len(n.Groups)))
}

// RestoreCopy is Restore by copying files, which the node can tell from a restart.
func (n *Node) RestoreCopy(d Disk) {
	n.shard.Disk.Imprint++
	n.Restore(d)
}

// GiveVault restarts a phone as one that has a vault, though it ships nothing.
func (n *Node) GiveVault() {
	wires := n.connected()
	n.shard.Disk.Vaulted = true
	n.Crash()
	reconnect(wires)
}

// ResumeOpen is RestoreCopy for a phone whose vault had that state as open.
func (n *Node) ResumeOpen(d Disk) {
	restored := true
	n.shard.Disk.Vaulted, n.shard.Vault = true, func() (news recovery.VaultNews) {
		news.Restored, restored = restored, false
		return news
	}
	n.RestoreCopy(d)
}

// RollBack is RestoreCopy on hosts that have kept their freshness marks, so that the node knows its disks to be stale.
func (n *Node) RollBack(d Disk) {
	if n.Alone {
		n.shard.Disk.Rollback++
		n.RestoreCopy(d)
		return
	}
	for _, g := range n.Groups {
		g.Rollbacks++
	}
	n.Override(d)
}

// Recover is the operator's order to go on after a RollBack.
func (n *Node) Recover() (sum op.Recovery) {
	for _, g := range n.Groups {
		call := g.Call(&op.Recover{})
		n.world.Run()
		sum.Add(Answer[op.Recovery](n.world, call))
	}
	return sum
}

// OverrideOne is Override for one group, while the others keep what they have.
func (n *Node) OverrideOne(g *grouptest.Group, d Disk) {
	now, i := n.Backup(), slices.Index(n.Groups, g)
	now[i] = d[i]
	g.Overrides++
	n.Restore(now)
}

// Override is Restore for a cluster whose operator has had it go on from those records.
func (n *Node) Override(d Disk) {
	for _, g := range n.Groups {
		g.Overrides++
	}
	n.Restore(d)
}

// Overrule is Override for those groups, or for all, where that has taken the operator's word. A move to new hosts takes none.
func (n *Node) Overrule(d Disk, groups ...*grouptest.Group) {
	now := n.Backup()
	for i, g := range n.Groups {
		if len(groups) == 0 || slices.Contains(groups, g) {
			now[i] = d[i]
			g.Overrides++
			g.Overrulings++
		}
	}
	n.Restore(now)
}

// Tamper rewrites the records of the node's channels, as an earlier release could have left them, and restarts it.
func (n *Node) Tamper(edit func(*channel.Channel)) {
	n.shard.Saved = func(c *channel.Channel) {
		edit(c)
		c.Save()
	}
	n.Restore(n.Backup())
	n.world.Run()
	n.shard.Saved = n.checkSaved
	n.Restore(n.Backup())
}

// SetPolicy changes what the node charges to forward, as of its next start.
func (n *Node) SetPolicy(p ln.Policy) { n.shard.Policy = p }

// SetAlone changes Options.Alone, as of the node's next start.
func (n *Node) SetAlone(alone bool) { n.Alone, n.shard.Disk.Alone = alone, alone }

// StopSelling turns the node's sales off from its next start.
func (n *Node) StopSelling() { n.Sell, n.shard.Sell = nil, nil }

// SetAcceptance changes the node's rules for channels, as of its next start.
func (n *Node) SetAcceptance(a channel.Acceptance) { n.Accept, n.shard.Accept = a, a }
