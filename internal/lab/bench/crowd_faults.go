package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/sys/bell"
)

// playFaults plays the peers' part in the workload's faults.
func (c *crowd) playFaults() {
	cued := make([]chan struct{}, len(c.file.Faults))
	for n, f := range c.file.Faults {
		cued[n] = make(chan struct{})
		if f.Step != "" {
			c.duty(func(ctx context.Context) error { return c.countSteps(ctx, n, cued[n]) })
		}
	}
	c.spawn(func(ctx context.Context) error {
		return c.eachFault(ctx, func(f fault) {
			close(cued[f.number])
			if f.Kind == workload.Drop {
				c.duty(func(ctx context.Context) error { return c.drop(ctx, f) })
			} else if f.isBlackout() {
				c.spawn(func(ctx context.Context) error { return c.tell(ctx, f) })
			}
		})
	})
}

// countSteps keeps the lead told how many members have taken the nth fault's step, until it is cued.
func (c *crowd) countSteps(ctx context.Context, n int, cued <-chan struct{}) error {
	f, asked := c.file.Faults[n], map[*hand]bool{}
	for _, w := range c.Plan.Waves {
		for _, m := range w.Members {
			asked[c.holderOf(m.Channel)] = true
		}
	}
	delete(asked, nil)
	c.clock.Until(ctx, f.At)
	ctx, stop := context.WithCancelCause(ctx)
	var askers sync.WaitGroup
	defer askers.Wait()
	defer stop(nil)
	var members atomic.Int64
	more := bell.New()
	for h := range asked {
		// A process answers only when it has news. Asking it again and again would starve the step on a small host.
		since := peers.Since{Step: f.Step, At: f.At}
		askers.Go(func() {
			stop(poll(ctx, stepPoll, func() (bool, error) {
				took, err := peers.Took.Call(ctx, h.child, since)
				if err == nil {
					members.Add(int64(took - since.Known))
					since.Known = took
					more.Ring()
				}
				return false, err
			}))
		})
	}
	for {
		select {
		case <-cued:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-more:
		}
		now := stepCount{c.index, int(members.Load())}
		if err := stepsTaken.Of(n).Post(ctx, c.board, fmt.Sprint(now.Host, now.Members), now); err != nil {
			return err
		}
	}
}

// drop takes the network from the fault's share of this host's phones that are connected.
func (c *crowd) drop(ctx context.Context, f fault) error {
	lists, err := askAll(ctx, c.hands, peers.Phones, proc.None{})
	if err != nil {
		return err
	}
	phones := slices.Sorted(slices.Values(slices.Concat(lists...)))
	f.rand(c.file.Seed).Shuffle(len(phones), func(i, j int) { phones[i], phones[j] = phones[j], phones[i] })
	phones = phones[:int(math.Round(f.Share*float64(len(phones))))]
	if _, err := askAll(ctx, c.hands, peers.Drop, peers.Outage{Phones: phones, Until: f.span.End}); err != nil {
		return err
	}
	return strikes.Of(f.number).Post(ctx, c.board, c.name, strike{Phones: len(phones)})
}

// tell posts what the hub had committed itself to before a blackout.
func (c *crowd) tell(ctx context.Context, f fault) error {
	if err := c.awaitEnd(ctx, f); err != nil {
		return err
	}
	parts, err := askAll(ctx, c.hands, peers.Told, proc.None{})
	if err != nil {
		return err
	}
	all := map[ln.ChannelID]record.Position{}
	for _, part := range parts {
		maps.Copy(all, part)
	}
	if err := told.Of(f.number).Post(ctx, c.board, c.index, all); err != nil {
		return err
	}
	return toldBy.Of(f.number).Post(ctx, c.board, c.index, c.index)
}
