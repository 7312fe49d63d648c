package node

import (
	"context"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// keptAtLeast outlasts the longest HTLC and the close that could reverse it.
const keptAtLeast = 30 * 24 * time.Hour

// PruneCounts counts what has been deleted.
type PruneCounts struct{ Payments, Invoices, Events int64 }

// PruneHistory deletes finished payments and invoices, and events, from before a time. It works a batch at a
// time, so that payments go on.
func (n *Node) PruneHistory(ctx context.Context, before *time.Time) (*PruneCounts, error) {
	if err := n.checkPruning(*before); err != nil {
		return nil, err
	}
	var payments, invoices, events atomic.Int64
	// A shard whose slots change begins again, since some rows may have left before it came to them.
	_, err := onOneMap(ctx, n, func(m *slot.Map) ([]op.Done, error) {
		groups, err := n.withHistory(ctx, m)
		if err != nil {
			return nil, err
		}
		return fanOut(ctx, groups, func(ctx context.Context, to group.Index) (done op.Done, _ error) {
			tables := map[op.Table]*atomic.Int64{0: &events}
			if len(m.Slots(to)) > 0 {
				tables[op.PaymentTable], tables[op.InvoiceTable] = &payments, &invoices
			}
			for table, count := range tables {
				if err := n.pruneTable(ctx, m, to, op.Prune{Before: *before, Table: table}, count); err != nil {
					return done, err
				}
			}
			return done, nil
		})
	})
	return &PruneCounts{Payments: payments.Load(), Invoices: invoices.Load(), Events: events.Load()}, err
}

func (n *Node) checkPruning(before time.Time) error {
	now, err := n.date()
	if err != nil {
		return err
	}
	if before.IsZero() || now.Sub(before) < keptAtLeast {
		return op.BadField("before", "must be at least 30 days ago")
	}
	return nil
}

func (n *Node) pruneTable(ctx context.Context, m *slot.Map, to group.Index, r op.Prune, count *atomic.Int64) error {
	for {
		done, err := callScoped[op.Pruning](ctx, n, m, to, new(r))
		if err != nil {
			return err
		}
		count.Add(done.Count)
		if len(done.Next) == 0 {
			return nil
		}
		r.After = done.Next
	}
}
