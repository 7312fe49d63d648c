package node

import (
	"context"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// HistoryID returns the id of the node's history.
func (n *Node) HistoryID(ctx context.Context) (*op.HistoryID, error) {
	h, err := call[op.HistoryID](ctx, n, group.Control, &op.GetHistoryID{})
	return h, unheard(err)
}

// RequiresHistory reports whether the settings want one with every caller's key.
func (n *Node) RequiresHistory() bool { return n.cfg.RequireHistory }

type endedKey struct{}

// InHistory returns the context for a call that names a history. If that has ended, the call begins no keyed request.
func (n *Node) InHistory(ctx context.Context, named string) (context.Context, error) {
	current, err := n.HistoryID(ctx)
	if err != nil || current.Check(named) == nil {
		return ctx, err
	}
	refusal := op.ErrHistoryEnded
	if r, err := call[op.Recovery](ctx, n, group.Control, &op.GetRecovery{}); err == nil && r.Halted {
		refusal = op.ErrHistoryEndedByHalt
	}
	return context.WithValue(ctx, endedKey{}, refusal), nil
}

// EndedHistory returns the refusal that InHistory has found for a call, or nil.
func EndedHistory(ctx context.Context) *op.Error {
	refusal, _ := ctx.Value(endedKey{}).(*op.Error)
	return refusal
}

type noHistoryKey struct{}

// WithoutHistory returns the context for a call whose caller has chosen a key, and named no history.
func WithoutHistory(ctx context.Context) context.Context {
	return context.WithValue(ctx, noHistoryKey{}, true)
}

// lacksHistory is for the NoHistory of a request that goes to the shard of a key or a hash.
func (n *Node) lacksHistory(ctx context.Context, key string) (bool, error) {
	if ctx.Value(noHistoryKey{}) == nil {
		return false, nil
	}
	return n.clusterHas(ctx, format.AwaitedRetries, n.shardOf([]byte(key)))
}

// doubtWithdrawal returns the obstacle to a withdrawal that has no history, while retries are awaited. Its key's binding is on a
// shard and its record in the control group, so a binding that has outlasted a loss does not show that the record has.
func (n *Node) doubtWithdrawal(ctx context.Context, key string) (obstacle, err error) {
	if bare, err := n.lacksHistory(ctx, key); !bare {
		return nil, err
	}
	for _, to := range []group.Index{group.Control, n.shardOf([]byte(key))} {
		if r, err := call[op.Recovery](ctx, n, to, &op.GetRecovery{}); err != nil {
			return nil, unheard(err)
		} else if r.AwaitsRetries {
			return op.ErrDoubtedKey, nil
		}
	}
	return nil, nil
}
