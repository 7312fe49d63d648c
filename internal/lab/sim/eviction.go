package sim

import (
	"time"

	"harborlane.example/spliced/internal/groups/shard"
)

// evictAfter has the hub evict every idle, offline channel after each step, in three runs of four. The others keep the default.
func (n *node) evictAfter() time.Duration {
	if n.has("eviction") && n.hub.ring.NodeID()[5]%4 != 0 {
		return shard.EvictAtOnce
	}
	return 0
}
