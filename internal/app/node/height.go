package node

import (
	"context"
	"math"

	"harborlane.example/spliced/internal/contract/op"
)

// ShardsHeight returns the last block that every shard has read. Each group reads the chain at its own pace.
func (n *Node) ShardsHeight(ctx context.Context) (int32, error) {
	answers, err := callShards[op.Census](ctx, n, &op.GetCensus{})
	if err != nil {
		return 0, err
	}
	height := int32(math.MaxInt32)
	for _, census := range answers {
		height = min(height, census.Height)
	}
	return height, nil
}
