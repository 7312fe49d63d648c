package judge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestASplitHappensOnceAndLeavesEachSlotOneShard(t *testing.T) {
	split := func(at float64, to int32) *record.Call {
		c := answered(at, record.Hub, &pb.SplitShardResponse{Move: &pb.Move{Slots: "7", ToShard: to}})
		c.Method, c.Request = "SplitShard", &pb.SplitShardRequest{IdempotencyKey: "k"}
		return c
	}
	for _, test := range []struct {
		name    string
		again   int32
		staying string
		held    bool
	}{
		{"a peer is isolated", 1, "0-6,8-65535", true},
		{"forged: the repeat splits again", 2, "0-6,8-65535", false},
		{"forged: a slot has two shards", 1, "0-65535", false},
		{"forged: a slot has none", 1, "0-6,9-65535", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := &pb.GetClusterResponse{Groups: []*pb.Group{{}, {Slots: test.staying}, {Slots: "7"}}}
			j := handBuilt(nil, split(50, 1), split(51, test.again), answered(60, record.Hub, cluster))
			j.checkSplits()
			assert.Equal(t, test.held, len(j.Breaches) == 0, j.Breaches)
		})
	}
}
