package record

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/workload"
)

// ReadsAtOnce is enough to keep every shard's batches full.
const ReadsAtOnce = 128

// Snapshot is one end's stored commitments, read at some moment of the span.
type Snapshot struct {
	Hub bool
	workload.Span
	op.Commitments
}

// Snapshots reads n ends. It leaves out those that are closing or closed, which is for the audit to judge.
func (c Clock) Snapshots(n int, hub bool, read func(i int) (*op.Commitments, error)) ([]Snapshot, error) {
	all := make([]Snapshot, n)
	var g errgroup.Group
	g.SetLimit(ReadsAtOnce)
	for i := range all {
		g.Go(func() error {
			var held *op.Commitments
			call, err := c.Time(func() (err error) {
				held, err = read(i)
				return err
			})
			if err == nil {
				all[i] = Snapshot{hub, call.Span, *held}
			} else if call.Code != op.NotFound && call.Code != op.Conflict {
				return err
			}
			return nil
		})
	}
	err := g.Wait()
	return slices.DeleteFunc(all, func(s Snapshot) bool { return s.Span == workload.Span{} }), err
}
