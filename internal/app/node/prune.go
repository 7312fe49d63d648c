package node

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/op"
)

// keptAtLeast outlasts the longest HTLC and the close that could reverse it.
const keptAtLeast = 30 * 24 * time.Hour

// PruneCounts counts what has been deleted.
type PruneCounts struct{ Payments, Invoices, Events int64 }

// PruneHistory deletes finished payments and invoices, and events, from before a time. It works a batch at a
// time, so that payments go on.
func (n *Node) PruneHistory(ctx context.Context, before *time.Time) (*PruneCounts, error) {
	now, err := n.date()
	if err != nil {
		return nil, err
	}
	if before.IsZero() || now.Sub(*before) < keptAtLeast {
		return nil, op.BadField("before", "must be at least 30 days ago")
	}
	groups, err := fanOut(ctx, group.Control, group.Shard(n.cfg.Shards), func(ctx context.Context, to group.Index) (*PruneCounts, error) {
		var c PruneCounts
		tables := map[op.Table]*int64{0: &c.Events}
		if to != group.Control {
			tables[op.PaymentTable], tables[op.InvoiceTable] = &c.Payments, &c.Invoices
		}
		for table, count := range tables {
			for after, more := []byte(nil), true; more; {
				done, err := call[op.Pruning](ctx, n, to, &op.Prune{Before: *before, Table: table, After: after})
				if err != nil {
					return nil, err
				}
				*count, after, more = *count+done.Count, done.Next, len(done.Next) > 0
			}
		}
		return &c, nil
	})
	sum := &PruneCounts{}
	for _, c := range groups {
		if c != nil {
			sum.Payments, sum.Invoices, sum.Events = sum.Payments+c.Payments, sum.Invoices+c.Invoices, sum.Events+c.Events
		}
	}
	return sum, err
}
