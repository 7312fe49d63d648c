package judge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestALostZoneIsJudged(t *testing.T) {
	for _, test := range []struct {
		name, zones string
		servedAt    float64
		held        bool
	}{
		{"the hub goes on", "abc", 21, true},
		{"forged: it serves too late", "abc", 26, false},
		{"forged: it served only before", "abc", 19, false},
		{"forged: a zone has a majority", "aab", 21, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := &pb.GetClusterResponse{Groups: []*pb.Group{{Machines: []int32{0, 1, 2}}}}
			for i, zone := range test.zones {
				cluster.Machines = append(cluster.Machines, &pb.Machine{Index: int32(i), Zone: string(zone)})
			}
			list := answered(test.servedAt, record.Hub, &pb.ListChannelsResponse{})
			list.Method, list.Request = "ListChannels", &pb.ListChannelsRequest{}
			j := handBuilt(nil, answered(10, record.Hub, cluster), list)
			j.Faults = []record.Fault{{Start: 20, End: 40, Kind: record.LoseZone, Node: record.Hub}}
			j.checkZones()
			assert.Equal(t, test.held, len(j.Breaches) == 0, j.Breaches)
		})
	}
}
