package node

import (
	"context"

	"harborlane.example/spliced/internal/meter"
	"harborlane.example/spliced/internal/op"
)

// Traffic adds up what each shard's leader has counted of late. Only a hub counts.
func (n *Node) Traffic(ctx context.Context, r *meter.Read) (*meter.Reading, error) {
	readings, err := callShards[meter.Reading](ctx, n, r)
	if err != nil {
		return nil, err
	}
	return meter.Merge(readings), nil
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

// Admission returns this machine's limit on payments in flight, or zero, and how many it has refused for want of room.
func (n *Node) Admission() (limit int, refused uint64) { return n.admission.Figures() }
