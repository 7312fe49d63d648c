package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const leastReplicas = 3

// checkMachines checks that a drain lasts, and that a cluster that calls itself settled can spare every drained machine.
func (j *judge) checkMachines() {
	for _, c := range j.Calls {
		cluster, ok := c.Response.(*pb.GetClusterResponse)
		if !ok || cluster.Unsettled != "" {
			continue
		}
		replicas := max(leastReplicas, int(cluster.GetPlacement().GetReplicas()))
		for _, g := range cluster.Groups {
			if len(g.Machines) != replicas || slices.ContainsFunc(g.Machines, func(m int32) bool { return drained(cluster, m) }) {
				j.breach(Machines, "%v says that all is settled, with {%v} and %v", c, g, cluster.Machines)
			}
		}
	}
	for _, c := range calling(j.Calls, "DrainMachine") {
		if !c.OK() || j.Recovery == 0 {
			continue
		}
		j.Seen["machines drained"]++
		if last := final[*pb.GetClusterResponse](j, record.Hub); !drained(last, c.Request.(*pb.DrainMachineRequest).GetMachine()) {
			j.breach(Machines, "%v drained a machine for good, and the final read has %v", c, last.GetMachines())
		}
	}
}

func drained(cluster *pb.GetClusterResponse, machine int32) bool {
	return slices.ContainsFunc(cluster.GetMachines(), func(m *pb.Machine) bool { return m.Index == machine && m.Drained })
}
