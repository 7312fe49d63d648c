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
	serving := v.serving(v.node)
	return victim{v.fork(v.op), v.node, serving[(slices.Index(serving, v.machine)+1)%len(serving)]}
}

// outage lasts from less than an election to longer than the pause of a splice.
func (v victim) outage() { sleep(v.ctx, v.between(100*time.Millisecond, 5*time.Second)) }

// longOutage outlasts what a node waits before it calls its chain server behind, or a machine slow. A timetable has no room for that.
func (v victim) longOutage() {
	if v.config.Hosts != nil {
		v.outage()
		return
	}
	sleep(v.ctx, v.between(5*time.Second, 13*time.Second))
}

// during records that a fault is in force while f runs.
func (v victim) during(kind string, f func()) {
	fault := record.Fault{Start: v.now(), Kind: kind, Node: v.node.Name, Machine: v.machine}
	f()
	fault.End = v.now()
	if !v.process().Elsewhere || kind == record.Isolate { // which takes the cuts of every host
		v.did(record.Deed{Fault: &fault, Turn: v.op})
	}
}

func (v victim) down(kind string, signal syscall.Signal, meanwhile func()) {
	v.process().Stop(signal)
	v.during(kind, meanwhile)
	v.process().ChainCut.Lock()
	defer v.process().ChainCut.Unlock()
	v.must(v.process().Start())
}

func (v victim) kill()    { v.down("kill", syscall.SIGKILL, v.outage) }
func (v victim) bounce()  { v.down("kill", syscall.SIGKILL, func() {}) }
func (v victim) restart() { v.down("restart", syscall.SIGTERM, func() {}) }

func (v victim) frozen(kind string, meanwhile func()) {
	v.process().Freeze()
	defer v.process().Thaw()
	v.during(kind, meanwhile)
}

func (v victim) freeze()  { v.frozen("freeze", v.outage) }
func (v victim) suspend() { v.frozen("suspend", v.longOutage) }

// starve lets the process run only in short slices.
func (v victim) starve(ctx context.Context, kind string, stopped, running time.Duration) {
	v.during(kind, func() {
		for sleep(ctx, running) {
			v.process().Stutter(stopped)
		}
	})
}

func (v victim) slowCPU() {
	ctx, stop := context.WithCancel(v.ctx)
	together(func() { v.longOutage(); stop() }, func() { v.starve(ctx, "slow cpu", 18*time.Millisecond, 2*time.Millisecond) })
}

func (v victim) slowLink() {
	defer v.rig.Network.Cut(rig.Cut{Around: v.process(), Routes: rig.Mesh, Delay: 60 * time.Millisecond})()
	v.during("slow link", v.longOutage)
}

func (v victim) lagChain() {
	if v.process().Light() {
		v.cut("stall electrum", rig.Cut{Routes: rig.Blocks, Deaf: true}, v.longOutage)
		return
	}
	defer v.process().Lag()()
	v.during("lag chain", v.longOutage)
}

func (v victim) cut(kind string, cut rig.Cut, meanwhile func()) {
	cut.Around, cut.Reset = v.process(), !cut.Deaf && v.chance(0.4)
	// A machine that is starting keeps its chain, since the manual has it stop if that does not answer.
	if cut.Routes&rig.Blocks != 0 && !cut.Around.Elsewhere {
		cut.Around.ChainCut.Lock()
		if v.send(v.node, v.machine, "", &pb.GetInfoRequest{}, patience).OK() {
			defer cut.Around.ChainCut.Unlock()
		} else {
			cut.Around.ChainCut.Unlock()
			cut.Routes &^= rig.Blocks
		}
	}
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

func (v victim) killHub() {
	var kills []func()
	for range v.serving(v.node) {
		v = v.next()
		kills = append(kills, v.kill)
	}
	together(kills...)
}

func (v victim) freezeTwo() { together(v.next().freeze, v.freeze) }

// oldest names the backup from before a machine held any payment.
const oldest = "old"

// backup copies the machine's disk, and returns the name.
func (v victim) backup(name string) string {
	v.must(v.process().Backup(name))
	return name
}

func (v victim) replaceDisk(kind, backup string) {
	if v.keepDisk.Load() && v.node == v.rig.Hub {
		v.bounce()
		return
	}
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
	if v.config.Hosts == nil { // a timetable cannot wait
		v.await("a machine with a bad disk to catch up", time.Minute, func() bool { return v.whole(v.machine, patience) })
	}
}

func (v victim) wipe(hardest bool) { v.badDisk(record.Wipe, "", hardest) }

func (v victim) rollBack(hardest bool) {
	backup := oldest
	if v.chance(0.7) {
		backup = v.backup("recent")
		sleep(v.ctx, v.between(100*time.Millisecond, 1500*time.Millisecond))
	}
	v.badDisk(record.RollBack, backup, hardest)
}

func (r *run) cluster(machine int, timeout time.Duration) *pb.GetClusterResponse {
	return answer[*pb.GetClusterResponse](r.send(r.rig.Hub, machine, "", &pb.GetClusterRequest{}, timeout))
}

// whole reports whether a hub machine says that it takes part in every group. Once machines have been
// added, it may not know which groups are its own, so the cluster has to be settled too.
func (r *run) whole(machine int, timeout time.Duration) bool {
	cluster := r.cluster(machine, timeout)
	return len(cluster.GetGroups()) > 0 && (r.added.Load() == 0 || cluster.Unsettled == "") &&
		!slices.ContainsFunc(cluster.Groups, func(g *pb.Group) bool { return g.Leader == nil || g.Waiting != "" })
}

// card is a fault of the hub's deck.
type card struct {
	play func(victim)
	disk bool // it spoils a disk
}

// draw returns the hub's next fault, from a shuffled deck. The hardest come first, so that a short run has them.
func (c client) draw() card {
	if len(c.deck) == 0 {
		cards := func(hardest bool, faults ...func(victim)) (part []card) {
			for _, fault := range faults {
				part = append(part, card{play: fault})
			}
			part = append(part, card{func(v victim) { v.wipe(hardest) }, true}, card{func(v victim) { v.rollBack(hardest) }, true})
			c.Shuffle(len(part), func(i, j int) { part[i], part[j] = part[j], part[i] })
			return part
		}
		c.deck = append(cards(true, victim.isolate, victim.freeze, victim.killHub), cards(false,
			victim.kill, victim.kill, victim.bounce, victim.restart, victim.freeze, victim.freezeTwo, victim.isolate,
			victim.deafen, victim.cutLink, victim.cutPeers, victim.cutChain, victim.slowCPU, victim.slowLink, victim.lagChain)...)
	}
	top := c.deck[0]
	c.deck = c.deck[1:]
	return top
}

// harmHub does one fault after another to the hub, mostly to the machine that leads a group drawn at random.
func (c client) harmHub(round context.Context) {
	for sleep(round, c.between(time.Second, 4*time.Second)) {
		fault, v := c.draw(), victim{c.fork(""), c.rig.Hub, pick(c, c.serving(c.rig.Hub))}
		groups := c.cluster(v.machine, patience).GetGroups()
		if len(groups) > 0 && v.chance(0.7) {
			if leader := int(pick(v.client, groups).GetLeader()); slices.Contains(c.serving(v.node), leader) {
				v.machine = leader
			}
		}
		fault.play(v)
	}
}

// harmPhones does one fault after another to some phones, after a rest that is at least so long. Their disks are left
// alone, since a bad one ends the channel.
func (c client) harmPhones(round context.Context, phones []*rig.Node, rest time.Duration) {
	faults := []func(victim){
		victim.kill, victim.bounce, victim.bounce, victim.restart, victim.freeze, victim.freeze,
		victim.cutPeers, victim.cutPeers, victim.deafen, victim.cutChain, victim.suspend, victim.lagChain,
	}
	for sleep(round, c.between(rest, 8*rest)) {
		pick(c, faults)(victim{c.fork(""), pick(c, phones), 0})
	}
}

func (r *run) phonesHere() []*rig.Node {
	return slices.DeleteFunc(slices.Clone(r.rig.Phones), func(n *rig.Node) bool { return n.Machines[0].Elsewhere })
}

// harm does faults to the hub and to this host's phones, until a round's time is up.
func (c client) harm(phones context.Context, hub func(client)) {
	var faults sync.WaitGroup
	defer faults.Wait()
	one := c.fork("")
	faults.Go(func() { hub(one) })
	for some := range slices.Chunk(c.phonesHere(), 6) {
		one := c.fork("")
		faults.Go(func() { one.harmPhones(phones, some, 500*time.Millisecond) })
	}
}

// blackout kills the hub and every phone at once, and starts them again.
func (c client) blackout() {
	if c.ctx.Err() != nil { // leave the disks of a stopped run as they were
		return
	}
	var kills []func()
	for _, n := range c.rig.Nodes() {
		for _, i := range c.serving(n) {
			v := victim{c.fork(""), n, i}
			kills = append(kills, func() { v.down("blackout", syscall.SIGKILL, func() { sleep(v.ctx, 500*time.Millisecond) }) })
		}
	}
	together(kills...)
}
