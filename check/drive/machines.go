package drive

import (
	"context"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// moves reports whether a new machine takes the place of the hub's oldest in a round.
func (c Config) moves(round int) bool { return round%2 == 1 && !c.Zones }

// loses reports whether the oldest is dead meanwhile. No other may then restart, which a timetable cannot promise.
func (c Config) loses(round int) bool { return c.moves(round) && round%4 == 3 && c.Hosts == nil }

// serving returns the numbers of a node's machines that have been added and not retired.
func (r *run) serving(n *rig.Node) (machines []int) {
	if n != r.rig.Hub {
		return []int{0}
	}
	for i := r.retired.Load(); i < int32(r.rig.Founders())+r.added.Load(); i++ {
		machines = append(machines, int(i))
	}
	return machines
}

// begin readies the hub's machines for a round, or with the number of rounds for what follows the last.
// A host that was started too late for that only catches up on which machines there are.
func (c client) begin(round int) {
	inTime := c.at(c.config.roundAt(round))
	if round > 0 && c.config.moves(round-1) {
		c.rig.Hub.Machines[c.retired.Add(1)-1].Kill()
	}
	switch {
	case round == 0 && inTime:
		for i := range c.rig.Founders() {
			victim{c, c.rig.Hub, i}.backup(oldest)
		}
	case round == c.config.Rounds || !c.config.moves(round) || c.config.loses(round):
	case inTime:
		c.addMachine()
	default:
		c.added.Add(1)
	}
}

func (c client) addMachine() victim {
	v := victim{c, c.rig.Hub, c.rig.Founders() + int(c.added.Load())}
	v.during(record.Add, v.install)
	v.must(v.process().Start())
	c.added.Add(1)
	return v
}

// install has the hub make the machine's directory.
func (v victim) install() {
	var err error
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		if err = v.rig.Add(v.machine, v.machine-1); err == nil || !sleep(v.ctx, time.Second) {
			break
		}
	}
	v.must(err)
	v.backup(oldest)
}

// drainOldest is refused until the hub has enough other machines.
func (c client) drainOldest() {
	c.until(c.rig.Hub, &pb.DrainMachineRequest{Machine: proto.Int32(c.retired.Load())}, (*record.Call).OK)
}

// drainSoon drains the oldest machine while the round's faults go on.
func (c client) drainSoon(round context.Context) {
	sleep(round, c.between(0, c.config.Round/2))
	c.drainOldest()
}

// loseHost replaces the oldest machine while it is dead, and then lets it return with its disk. The
// newcomer then loses its whole directory, and gets another under the same number.
func (c client) loseHost() {
	defer c.deadline("a lost machine to be replaced", 3*time.Minute)()
	var newcomer victim
	victim{c, c.rig.Hub, int(c.retired.Load())}.down(record.LoseHost, syscall.SIGKILL, func() {
		newcomer = c.addMachine()
		c.drainOldest()
		c.awaitDrained()
	})
	newcomer.down(record.LoseDirectory, syscall.SIGKILL, newcomer.install)
	c.awaitDrained()
}

// awaitDrained waits until the other machines say that the oldest may be switched off.
func (c client) awaitDrained() {
	machines := c.serving(c.rig.Hub)
	for _, other := range machines[1:] {
		c.await("the drained machine to be emptied", time.Minute, func() bool {
			cluster := c.cluster(other, patience)
			return cluster.GetUnsettled() == "" && len(cluster.GetMachines()) > machines[0] && cluster.Machines[machines[0]].Drained
		})
	}
}
