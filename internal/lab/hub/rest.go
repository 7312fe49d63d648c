package hub

import (
	"context"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/proc"
)

// The calls that measure a hub whose peers have all left.
const (
	// InMemory takes the census on which the metrics rest, and answers with the channels that no shard has evicted.
	InMemory proc.Method[proc.None, int] = "in memory"
	// Checkpoint moves the machine's recent records from its memory to its store, which it would do within minutes anyway.
	Checkpoint proc.Method[proc.None, proc.None] = "checkpoint"
	// CurveCache answers with the bytes that curve.CacheBytes counts.
	CurveCache proc.Method[proc.None, int64] = "curve cache"
)

func handleRest(s *proc.Server, n *node.Node, host *replica.Host) {
	InMemory.Handle(s, func(ctx context.Context, _ proc.None) (int, error) {
		census, err := n.Census(ctx)
		if err != nil {
			return 0, err
		}
		all := 0
		for _, channels := range census.Channels {
			all += channels
		}
		return all - census.Evicted, nil
	})
	Checkpoint.Handle(s, func(context.Context, proc.None) (proc.None, error) { return proc.None{}, host.Checkpoint() })
	CurveCache.Handle(s, func(context.Context, proc.None) (int64, error) { return curve.CacheBytes(), nil })
}
