package drive

import (
	"slices"
	"syscall"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// zoneDelay is half the round trip between two zones.
const zoneDelay = 5 * time.Millisecond

// separateZones puts the distance between the zones, and waits until the hub has spread its replicas over them.
func (c client) separateZones() {
	machines := c.rig.Hub.Machines
	for i, one := range machines {
		for _, other := range machines[:i] {
			if one.Zone != other.Zone {
				c.rig.Network.Cut(rig.Cut{Around: one, Other: other, Routes: rig.Mesh, Delay: zoneDelay})
			}
		}
	}
	c.awaitSettled("the replicas to be spread over the zones")
}

func (c client) awaitSettled(what string) {
	for _, machine := range c.serving(c.rig.Hub) {
		c.await(what, 2*time.Minute, func() bool {
			cluster := c.cluster(machine, patience)
			return cluster != nil && cluster.Unsettled == ""
		})
	}
}

// loseZone destroys a zone without a word to anybody, has a survivor restart meanwhile, and then rebuilds the zone on empty disks.
func (c client) loseZone() {
	c.awaitSettled("the hub to settle before it loses a zone")
	hub, zone := c.rig.Hub, pick(c, c.rig.Hub.Machines).Zone
	inZone := func(machine int) bool { return hub.Machines[machine].Zone == zone }
	survivor := victim{c.fork(""), hub, pick(c, slices.DeleteFunc(c.serving(hub), inZone))}
	meanwhile := survivor.outliveZone
	for _, machine := range c.serving(hub) {
		if v, inner := (victim{c.fork(""), hub, machine}), meanwhile; inZone(machine) {
			meanwhile = func() {
				v.process().Freeze()
				v.during(record.LoseZone, inner)
				v.down(record.Wipe, syscall.SIGKILL, func() { v.must(v.process().ReplaceDisk("")) })
			}
		}
	}
	meanwhile()
	c.awaitSettled("a lost zone to be rebuilt")
}

func (v victim) outliveZone() {
	serves := func() bool { return v.send(v.node, v.machine, "", &pb.ListChannelsRequest{}, patience).OK() }
	v.await("the hub to serve without a zone", time.Minute, serves)
	v.backup("recent")
	sleep(v.ctx, v.between(5*time.Second, 8*time.Second))
	pick(v.client, []func(){v.bounce, func() { v.replaceDisk(record.Wipe, "") }, func() { v.replaceDisk(record.RollBack, "recent") }})()
	v.await("a survivor to rejoin without the lost zone", time.Minute, func() bool { return v.whole(v.machine, patience) && serves() })
}
