package drive

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const everything = rig.Mesh | rig.Peers | rig.Blocks

// victim is one machine of a node, with the faults that can be done to it.
type victim struct {
	client
	node    *rig.Node
	machine int
}

func (v victim) process() *rig.Process { return v.node.Machines[v.machine] }

// next returns the hub's machine after this one.
func (v victim) next() victim {
	return victim{v.fork(""), v.node, (v.machine + 1) % len(v.node.Machines)}
}

// outage lasts from less than an election to longer than the pause of a splice.
func (v victim) outage() { sleep(v.ctx, v.between(100*time.Millisecond, 5*time.Second)) }

// during records that a fault is in force while f runs.
func (v victim) during(kind string, f func()) {
	fault := record.Fault{Start: v.now(), Kind: kind, Node: v.node.Name, Machine: v.machine}
	f()
	fault.End = v.now()
	v.note(func(r *record.Record) { r.Faults = append(r.Faults, fault) })
}

func (v victim) down(kind string, signal syscall.Signal, meanwhile func()) {
	v.process().Stop(signal)
	v.during(kind, meanwhile)
	v.must(v.process().Start())
}

func (v victim) kill()    { v.down("kill", syscall.SIGKILL, v.outage) }
func (v victim) bounce()  { v.down("kill", syscall.SIGKILL, func() {}) }
func (v victim) restart() { v.down("restart", syscall.SIGTERM, func() {}) }

func (v victim) freeze() {
	v.process().Freeze()
	defer v.process().Thaw()
	v.during("freeze", v.outage)
}

func (v victim) cut(kind string, cut rig.Cut, meanwhile func()) {
	cut.Around, cut.Reset = v.process(), !cut.Deaf && v.chance(0.4)
	defer v.rig.Network.Cut(cut)()
	v.during(kind, meanwhile)
}

// isolate may leave a machine its peers and its chain, so that it could do harm if it went on leading.
func (v victim) isolate() {
	v.cut(record.Isolate, rig.Cut{Routes: pick(v.client, []rig.Route{rig.Mesh, rig.Mesh, everything})}, v.outage)
}

func (v victim) deafen() {
	v.cut("deafen", rig.Cut{Routes: rig.Mesh | rig.Peers, Deaf: true}, v.outage)
}
func (v victim) cutPeers() { v.cut("cut peers", rig.Cut{Routes: rig.Peers}, v.outage) }
func (v victim) cutChain() { v.cut("cut chain", rig.Cut{Routes: rig.Blocks}, v.outage) }

func (v victim) cutLink() {
	v.cut("cut link", rig.Cut{Routes: rig.Mesh, Other: v.next().process()}, v.outage)
}

// together runs faults at the same time.
func together(faults ...func()) {
	var running sync.WaitGroup
	for _, f := range faults {
		running.Go(f)
	}
	running.Wait()
}

func (v victim) killHub()   { together(v.next().kill, v.next().next().kill, v.kill) }
func (v victim) freezeTwo() { together(v.next().freeze, v.freeze) }

// backup copies the machine's disk. An old backup is one from before any payment.
func (v victim) backup(name string) string {
	path, err := v.process().Backup(name)
	v.must(err)
	return path
}

func (v victim) replaceDisk(kind, backup string) {
	v.down(kind, syscall.SIGKILL, func() { v.must(v.process().ReplaceDisk(backup)) })
}

// badDisk gives the machine an empty disk or a backup, and returns once it says it has caught up.
// In the hardest case it loses what only it and one other machine hold, and that one is down while
// the two that lack it can talk.
func (v victim) badDisk(kind, backup string, hardest bool) {
	if hardest {
		witness, laggard := v.next(), v.next().next()
		laggard.cut(record.Isolate, rig.Cut{Routes: rig.Mesh}, func() {
			sleep(v.ctx, v.between(2500*time.Millisecond, 4*time.Second))
			together(v.process().Kill, witness.process().Kill)
		})
		witness.down("kill", syscall.SIGKILL, func() {
			v.replaceDisk(kind, backup)
			sleep(v.ctx, v.between(2500*time.Millisecond, 4*time.Second))
		})
	} else {
		v.replaceDisk(kind, backup)
		if v.chance(0.4) { // while it is copying
			sleep(v.ctx, v.between(50*time.Millisecond, 600*time.Millisecond))
			pick(v.client, []func(){v.bounce, v.next().bounce, v.killHub})()
		}
	}
	v.await("a machine with a bad disk to catch up", time.Minute, func() bool { return v.whole(v.machine) })
}

func (v victim) wipe(hardest bool) { v.badDisk("wipe", "", hardest) }

func (v victim) rollBack(hardest bool) {
	backup := v.old[v.machine]
	if v.chance(0.7) {
		backup = v.backup("recent")
		sleep(v.ctx, v.between(100*time.Millisecond, 1500*time.Millisecond))
	}
	v.badDisk("roll back", backup, hardest)
}

// whole reports whether a hub machine says that it takes part in every group.
func (c client) whole(machine int) bool {
	groups := answer[*pb.GetClusterResponse](c.send(c.rig.Hub, machine, "", &pb.GetClusterRequest{}, patience)).GetGroups()
	return len(groups) > 0 && !slices.ContainsFunc(groups, func(g *pb.Group) bool { return g.Leader == nil || g.Waiting != "" })
}

// hubFaults returns a shuffled deck of faults. The hardest come first, so that a short run has them.
func (c client) hubFaults() []func(victim) {
	hard := []func(victim){
		victim.isolate, victim.freeze, victim.killHub,
		func(v victim) { v.wipe(true) }, func(v victim) { v.rollBack(true) },
	}
	rest := []func(victim){
		victim.kill, victim.kill, victim.bounce, victim.restart, victim.freeze, victim.freezeTwo, victim.isolate,
		victim.deafen, victim.cutLink, victim.cutPeers, victim.cutChain,
		func(v victim) { v.wipe(false) }, func(v victim) { v.rollBack(false) },
	}
	for _, part := range [][]func(victim){hard, rest} {
		c.Shuffle(len(part), func(i, j int) { part[i], part[j] = part[j], part[i] })
	}
	return append(hard, rest...)
}

// harmHub does one fault after another to the hub, mostly to the machine that leads a group drawn at random.
func (c client) harmHub(round context.Context) {
	for sleep(round, c.between(time.Second, 4*time.Second)) {
		if len(c.deck) == 0 {
			c.deck = c.hubFaults()
		}
		fault, v := c.deck[0], victim{c.fork(""), c.rig.Hub, c.IntN(len(c.rig.Hub.Machines))}
		c.deck = c.deck[1:]
		groups := answer[*pb.GetClusterResponse](v.send(v.node, v.machine, "", &pb.GetClusterRequest{}, patience)).GetGroups()
		if len(groups) > 0 && v.chance(0.7) {
			v.machine = int(pick(v.client, groups).GetLeader())
		}
		fault(v)
	}
}

// harmPhones does one fault after another to some phones. Their disks are left alone, since a bad one ends the channel.
func (c client) harmPhones(round context.Context, phones []*rig.Node) {
	faults := []func(victim){
		victim.kill, victim.bounce, victim.bounce, victim.restart, victim.freeze, victim.freeze,
		victim.cutPeers, victim.cutPeers, victim.deafen, victim.cutChain,
	}
	for sleep(round, c.between(500*time.Millisecond, 4*time.Second)) {
		pick(c, faults)(victim{c.fork(""), pick(c, phones), 0})
	}
}

// blackout kills the hub and every phone at once, and starts them again.
func (c client) blackout() {
	if c.ctx.Err() != nil { // leave the disks of a stopped run as they were
		return
	}
	var kills []func()
	for _, n := range c.rig.Nodes() {
		for i := range n.Machines {
			v := victim{c.fork(""), n, i}
			kills = append(kills, func() { v.down("blackout", syscall.SIGKILL, func() { sleep(v.ctx, 500*time.Millisecond) }) })
		}
	}
	together(kills...)
}
