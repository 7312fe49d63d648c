package drive

import (
	"context"
	"fmt"
	"time"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// splitShards halves shards and isolates phones while a round's faults go on. Each order is repeated under its key.
func (c client) splitShards(round context.Context) {
	for sleep(round, c.between(2*time.Second, 10*time.Second)) {
		key := fmt.Sprint("split ", c.Uint64())
		request := &pb.SplitShardRequest{IdempotencyKey: key, NodeId: c.ids[pick(c, c.rig.Phones).Name]}
		if groups := len(c.cluster(pick(c, c.serving(c.rig.Hub)), time.Second).GetGroups()); groups > 1 && c.chance(0.6) {
			request.NodeId, request.Shard = "", new(int32(c.IntN(groups-1)))
		}
		one := c.fork(key)
		if one.once(c.rig.Hub, request).OK() {
			one.until(c.rig.Hub, request, (*record.Call).OK)
		}
	}
}
