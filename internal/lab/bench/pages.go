package bench

import (
	"context"
	"iter"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// pagesAhead is how many pages are made ready while the audit reads one.
const pagesAhead = 4

// pages draws the schedule again, and joins each page of it with the records that fetch returns.
// If that fails, it stops early and sets *failed.
func pages(ctx context.Context, plan *workload.Schedule, fetch func(ctx context.Context, n int) ([]record.Packed, error), failed *error) iter.Seq[record.Page] {
	return func(yield func(record.Page) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// Each page is fetched and unpacked by a goroutine of its own, and they are read in order.
		type promise struct {
			record.Page
			err  error
			done chan struct{}
		}
		queue := make(chan *promise, pagesAhead)
		go func() {
			defer close(queue)
			var scheduled []workload.Payment
			for pay := range plan.Payments() {
				scheduled = append(scheduled, pay)
				if len(scheduled) < record.PageSize && pay.Number < plan.Count-1 {
					continue
				}
				p := &promise{Page: record.Page{Scheduled: scheduled}, done: make(chan struct{})}
				scheduled = make([]workload.Payment, 0, record.PageSize)
				select {
				case queue <- p:
				case <-ctx.Done():
					return
				}
				go func() {
					defer close(p.done)
					var parts []record.Packed
					parts, p.err = fetch(ctx, pay.Number/record.PageSize)
					p.Sent, p.Received = make([]record.Sent, 0, len(p.Scheduled)), make([]record.Received, 0, len(p.Scheduled))
					for i := 0; i < len(parts) && p.err == nil; i++ {
						p.err = parts[i].Unpack(&p.Page)
					}
				}()
			}
		}()
		for p := range queue {
			<-p.done
			*failed = p.err
			if p.err != nil || !yield(p.Page) {
				return
			}
		}
		*failed = context.Cause(ctx)
	}
}
