package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
)

// Cluster is one machine's view of the replicas.
type Cluster struct {
	Self int
	// Founders is how many of the machines the node began with.
	Founders int
	Machines []Machine
	Groups   []replica.GroupStatus
	// Map says which shard has which slots, and Moves has those that are open.
	Map   *slot.Map
	Moves []move.Status
	// Unsettled says what is still to happen before a machine may be stopped, if anything is.
	Unsettled string
	// Replicas is how many each group should have, and Shortfall counts the groups that are not placed as they should be.
	Replicas  int
	Shortfall balance.Shortfall
}

// Machine is one process of the node.
type Machine struct {
	replica.Member
	Number    int
	Reachable bool
	// Holds and Leads count groups.
	Holds, Leads int
	// Unfit says why it should not lead, if it should not.
	Unfit string
	// Speed says whether it is slower than the others.
	Speed   balance.Verdict
	Version replica.Version
}

// members lets this machine's settings overrule where peers are sent.
func (n *Node) members() []replica.Member {
	all := n.cfg.Host.Members()
	for i, addr := range n.cfg.PeerAddrs[:min(len(n.cfg.PeerAddrs), len(all))] {
		all[i].Peer = addr
	}
	return all
}

// peerAddr returns where peers reach a machine, or nothing if this one has not heard of it yet.
func (n *Node) peerAddr(machine int) string {
	if all := n.members(); machine < len(all) {
		return all[machine].Peer
	}
	return ""
}

// peerAddrs returns the addresses that are worth giving to a peer.
func (n *Node) peerAddrs() (addrs []string) {
	for _, m := range n.members() {
		if !m.Drained && m.Peer != "" {
			addrs = append(addrs, m.Peer)
		}
	}
	return addrs
}

// door is the replica.Door of a node that has several machines.
type door struct{ *Node }

func (d door) Map() *slot.Map { return d.routes.firstHand(d.leadsHere) }

func (d door) Relist() {
	d.added.news.Ring()
	d.routes.review(d.leadsHere, d.cfg.Host.Maps)
	d.peers.Advertise(append(d.peerAddrs(), d.dnsNames()...))
	d.reviewHeirs()
}

func (d door) Wait() time.Duration { return d.admission.Wait(time.Now()) }

func (d door) Relocate() { d.peers.Relocate() }

func (d door) Connections() (open, most int) { return d.peers.Sockets() }

// Cluster asks no group, so it answers when there is no majority, which is when it is needed.
func (n *Node) Cluster() Cluster {
	host := n.cfg.Host
	c := Cluster{Self: host.Self(), Founders: host.Machines()}
	c.Groups = slices.DeleteFunc(host.Status(), func(g replica.GroupStatus) bool { return g.ID.Node != n.cfg.Tenant })
	c.Map, c.Moves = n.slots().Map, n.openMoves()
	c.Unsettled = cmp.Or(host.Unsettled(c.Groups), n.unsplit(&c), n.uncopied())
	placement := host.Placement()
	c.Replicas, c.Shortfall = placement.Wanted(), placement.Judge(c.Groups)
	for i, member := range n.members() {
		m := Machine{Member: member, Number: i, Reachable: host.Linked(i), Holds: replica.Held(c.Groups, i), Unfit: host.Unfit(i), Speed: host.Verdict(i)}
		m.Version = host.Version(i)
		for _, g := range c.Groups {
			if g.Leader == i {
				m.Leads++
			}
		}
		c.Machines = append(c.Machines, m)
	}
	return c
}

// date is the time of day by which invoices are made and judged. A Node that is only a front has no Host to ask.
// With an error it is only this machine's opinion.
func (n *Node) date() (time.Time, error) {
	switch host := n.cfg.Host; {
	case host == nil:
		return time.Now(), nil
	case host.DateUnknown():
		return host.Date(), op.Errorf(op.Unavailable, "the clocks of this node's machines differ, so it does not know the date")
	default:
		return host.Date(), nil
	}
}

// Meter counts this machine's elections and handovers.
func (n *Node) Meter() *core.Meter { return n.cfg.Host.Meter() }

// AddMachine gives a number to a machine that is yet to start. With both addresses of one that is
// listed and not running, it returns that one's, so a repeat is safe and a lost machine can be made anew.
func (n *Node) AddMachine(ctx context.Context, meshAddr, peerAddr, zone string) (machine int, err error) {
	for i, m := range n.Cluster().Machines {
		switch same := m.Mesh == meshAddr && m.Peer == peerAddr; {
		case !slices.ContainsFunc([]string{m.Mesh, m.Peer}, func(addr string) bool { return addr == meshAddr || addr == peerAddr }):
		case m.Reachable:
			return 0, op.Errorf(op.Conflict, "machine %d has one of these addresses, and is running", i)
		case !same && m.Needed(m.Holds):
			return 0, op.Errorf(op.Conflict, "machine %d is listed at %s and %s; give both, or neither", i, m.Mesh, m.Peer)
		}
	}
	return onceReported(ctx, func() (int, error) { return n.cfg.Host.AddMember(ctx, meshAddr, peerAddr, zone) })
}

// DrainMachine has all that a machine holds moved to the others, for good. It does not wait for that.
func (n *Node) DrainMachine(ctx context.Context, machine int) error {
	return n.cfg.Host.DrainMember(ctx, machine)
}

// SetReplicas has every group grow or shrink to so many replicas. It does not wait for that.
func (n *Node) SetReplicas(ctx context.Context, replicas int) error {
	return n.cfg.Host.SetReplicas(ctx, replicas)
}

// SetZones puts machines in zones, by their numbers. It does not wait for the replicas to move.
func (n *Node) SetZones(ctx context.Context, zones map[int]string) error {
	return n.cfg.Host.SetZones(ctx, zones)
}

// OverrideRestart lets the groups that wait for another machine's word on this one's disk go on
// without it, and counts them. It is the operator's way out when that machine is gone for good.
func (n *Node) OverrideRestart() (groups int) {
	for _, g := range n.Cluster().Groups {
		if n.cfg.Host.Override(g.ID) {
			groups++
		}
	}
	return groups
}
