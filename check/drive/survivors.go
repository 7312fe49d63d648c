package drive

import (
	"slices"
	"syscall"
	"time"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// sidelines reports whether a round begins with one machine away while the others restart. Each step
// waits for the last, which a timetable cannot do.
func (c Config) sidelines(round int) bool { return round%4 == 2 && c.Hosts == nil && !c.Zones }

// sidelineOne keeps a machine dead or frozen, and has the other two go on by themselves after each kind of restart.
func (c client) sidelineOne() {
	absent := victim{c.fork(""), c.rig.Hub, pick(c, c.serving(c.rig.Hub))}
	if absent.chance(0.5) {
		absent.down("stay dead", syscall.SIGKILL, absent.restartOthers)
	} else {
		absent.frozen("stay frozen", absent.restartOthers)
	}
	for _, machine := range c.serving(c.rig.Hub) {
		c.await("a sidelined machine to be recalled", time.Minute, func() bool {
			return c.everyGroup(machine, func(g *pb.Group) bool { return g.Sidelined == nil })
		})
	}
}

func (v victim) restartOthers() {
	a, b := v.next(), v.next().next()
	awaitBoth := func(what string) {
		for _, survivor := range []victim{a, b} {
			v.await(what, time.Minute, func() bool { return survivor.goesOnWithout(v.machine) })
		}
	}
	awaitBoth("a silent machine to be sidelined")
	restarts := []func(){
		a.restart,
		func() { together(a.kill, b.kill) },
		func() { together(a.kill, func() { b.replaceDisk(record.Wipe, "") }) },
		func() {
			together(b.kill, func() { a.replaceDisk(record.RollBack, pick(a.client, []string{oldest, "recent"})) })
		},
	}
	a.backup("recent")
	v.Shuffle(len(restarts), func(i, j int) { restarts[i], restarts[j] = restarts[j], restarts[i] })
	for _, restart := range restarts {
		sleep(v.ctx, v.between(time.Second, 3*time.Second))
		restart()
		awaitBoth("two machines to go on without a sidelined one")
	}
}

// goesOnWithout reports whether this machine takes part in groups that have all sidelined another, and gets an answer from every shard.
func (v victim) goesOnWithout(absent int) bool {
	return v.everyGroup(v.machine, func(g *pb.Group) bool { return g.Sidelined != nil && int(*g.Sidelined) == absent }) &&
		v.send(v.node, v.machine, "", &pb.ListChannelsRequest{}, patience).OK()
}

// everyGroup reports whether a machine says that each group has a leader, waits for nothing, and is as wanted.
func (r *run) everyGroup(machine int, wanted func(*pb.Group) bool) bool {
	groups := r.cluster(machine, patience).GetGroups()
	return len(groups) > 0 && !slices.ContainsFunc(groups, func(g *pb.Group) bool { return g.Leader == nil || g.Waiting != "" || !wanted(g) })
}
