package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// resumeWithin is how many seconds the loss of a zone may stop the hub for.
const resumeWithin = 5

// checkZones checks that no zone of a settled hub has a majority, and that the hub serves soon after it has lost one.
func (j *judge) checkZones() {
	for _, c := range j.Calls {
		cluster, ok := c.Response.(*pb.GetClusterResponse)
		if !ok || cluster.Unsettled != "" {
			continue
		}
		for _, g := range cluster.Groups {
			if zone := majorityZone(cluster, g); zone != "" {
				j.breach(Machines, "%v says that all is settled, and zone %s has most of {%v}", c, zone, g)
			}
		}
	}
	for _, f := range j.Faults {
		if f.Kind != record.LoseZone {
			continue
		}
		// A list of the hub's channels takes an answer from every shard.
		served := func(c *record.Call) bool {
			return c.OK() && c.Node == record.Hub && c.Start >= f.Start && c.End <= f.Start+resumeWithin
		}
		if !slices.ContainsFunc(calling(j.Calls, "ListChannels"), served) {
			j.breach(Machines, "not every shard had answered %d s after the zone of machine %d was lost at %.3f", resumeWithin, f.Machine, f.Start)
		}
	}
}

func majorityZone(cluster *pb.GetClusterResponse, g *pb.Group) string {
	held := map[string]int{}
	for _, m := range cluster.Machines {
		if m.Zone != "" && slices.Contains(g.Machines, m.Index) {
			held[m.Zone]++
		}
		if 2*held[m.Zone] > len(g.Machines) {
			return m.Zone
		}
	}
	return ""
}
