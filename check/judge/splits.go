package judge

import (
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const slotCount = 1 << 16

// checkSplits checks that a key begins one move, and that a settled cluster has one owner for each slot.
func (j *judge) checkSplits() {
	moveOf := func(c *record.Call) *pb.Move { return c.Response.(*pb.SplitShardResponse).GetMove() }
	first := map[string]*record.Call{}
	for _, c := range calling(j.Calls, "SplitShard") {
		switch key := c.Request.(*pb.SplitShardRequest).IdempotencyKey; {
		case !c.OK():
		case first[key] == nil:
			first[key] = c
			j.Seen["splits begun"]++
		case moveOf(c).GetSlots() != moveOf(first[key]).GetSlots() || moveOf(c).GetToShard() != moveOf(first[key]).GetToShard():
			j.breach(Machines, "%v and %v have one key, and began two moves", first[key], c)
		}
	}
	for _, c := range j.Calls {
		if cluster, ok := c.Response.(*pb.GetClusterResponse); ok && cluster.Unsettled == "" && len(first) > 0 && !ownedOnce(cluster.Groups) {
			j.breach(Machines, "%v says that all is settled, and not every slot has one shard: %v", c, cluster.Groups)
		}
	}
}

func ownedOnce(groups []*pb.Group) bool {
	var ranges [][]int
	for _, g := range groups {
		for text := range strings.FieldsFuncSeq(g.Slots, func(r rune) bool { return r == ',' }) {
			var first, last int
			if numbers, _ := fmt.Sscanf(text, "%d-%d", &first, &last); numbers == 0 {
				return false
			}
			ranges = append(ranges, []int{first, max(first, last)})
		}
	}
	slices.SortFunc(ranges, slices.Compare)
	next := 0
	for _, r := range ranges {
		if r[0] != next {
			return false
		}
		next = r[1] + 1
	}
	return next == slotCount
}
