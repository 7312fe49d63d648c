package node

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/quarantine"
)

// Traffic adds up what each shard's leader has counted of late. Only a hub counts.
func (n *Node) Traffic(ctx context.Context, r *meter.Read) (*meter.Reading, error) {
	readings, err := callShards[meter.Reading](ctx, n, r)
	if err != nil {
		return nil, err
	}
	return meter.Merge(readings), nil
}

// HourlyForwards returns the totals of the last hours, oldest first. The last of them is still under way.
func (n *Node) HourlyForwards(ctx context.Context, count int) ([]op.Forwards, error) {
	before := time.Now().Truncate(time.Hour).Add(-time.Duration(count) * time.Hour)
	table, after := feed.Place(&op.Forwards{Hour: before})
	answers, err := onOneMap(ctx, n, func(m *slot.Map) ([]*op.Rows, error) {
		emptied, err := n.emptied(ctx, m)
		if err != nil {
			return nil, err
		}
		return fanOut(ctx, append(emptied, m.Owners()...), func(ctx context.Context, to group.Index) (*op.Rows, error) {
			return call[op.Rows](ctx, n, to, &op.ListRows{Table: table, After: after, Limit: count})
		})
	})
	hours := make([]op.Forwards, count)
	for _, answer := range answers {
		for _, row := range answer.Rows {
			h := codec.Stored[op.Forwards](row.Value)
			sum := &hours[min(int(h.Hour.Sub(before)/time.Hour), count)-1]
			*sum = op.Forwards{Hour: h.Hour, Count: sum.Count + h.Count, Amount: sum.Amount + h.Amount, Fees: sum.Fees + h.Fees}
		}
	}
	return hours, err
}

// ForwardedHere returns what this machine has counted since it started. It asks no group.
func (n *Node) ForwardedHere() (total meter.Forwards) {
	for _, m := range n.meters.All() {
		total.Add(m.Total())
	}
	return total
}

// FailedHere is the same for the failures, by cause. The usual causes are there from the start, so that the first of each shows as a rise.
func (n *Node) FailedHere() map[op.Code]uint64 {
	causes := map[op.Code]uint64{op.Rejected: 0, op.PeerOffline: 0, op.InsufficientFunds: 0, op.Paused: 0, op.Busy: 0, op.Unavailable: 0, op.NotFound: 0, op.Invalid: 0}
	for _, m := range n.meters.All() {
		m.AddCauses(causes)
	}
	return causes
}

// CountedHere is the same for an event of the payments that are sent in parts.
func (n *Node) CountedHere(e meter.Event) (count uint64) {
	for _, m := range n.meters.All() {
		count += m.Counted(e)
	}
	return count
}

// Quarantined counts the sources of one kind that this machine refuses, because their input causes a panic.
func (n *Node) Quarantined(kind quarantine.Kind) int { return n.quarantine.Refused(kind, time.Now()) }

// Admission returns this machine's limit on payments in flight, or zero, and how many it has refused for want of room.
func (n *Node) Admission() (limit int, refused uint64) { return n.admission.Figures() }
