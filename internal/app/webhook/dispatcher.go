// Package webhook posts a node's events to its webhooks, at least once and in order, signed as Standard Webhooks specifies.
//
// It has no queue. Each webhook is a reader of the events that the groups keep anyway, and the control group stores its cursor.
// So nothing in the node waits for an endpoint.
package webhook

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"harborlane.example/spliced/internal/contract/op"
)

// Message is one event as it is posted. A repeat has the same ID.
type Message struct {
	ID   string
	Body []byte
}

// Source is the node whose events are sent.
type Source interface {
	// Follow calls deliver with the messages that the webhook wants after its progress, and the cursor after those, until something fails.
	Follow(ctx context.Context, w *op.Webhook, from *op.WebhookProgress, deliver func(messages []Message, cursor []byte) error) error
	// Advance fails with op.NotFound once the lease has ended.
	Advance(ctx context.Context, r *op.AdvanceWebhook) error
	// Leads is a cheap guess at whether this machine still holds the leases.
	Leads() bool
	Secret(w *op.Webhook) Secret
}

// Dispatcher runs a sender for each webhook that is assigned to this machine.
type Dispatcher struct {
	log      *slog.Logger
	assigned atomic.Pointer[[]op.Webhook]
	changed  chan struct{}
}

// NewDispatcher returns one that has no webhooks.
func NewDispatcher(log *slog.Logger) *Dispatcher {
	return &Dispatcher{log: log, changed: make(chan struct{}, 1)}
}

// Assign replaces the webhooks. It never blocks, and may come before Run.
func (d *Dispatcher) Assign(hooks []op.Webhook) {
	d.assigned.Store(&hooks)
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// Run delivers until ctx ends.
func (d *Dispatcher) Run(ctx context.Context, source Source) { d.run(ctx, source, Post) }

func (d *Dispatcher) run(ctx context.Context, source Source, post poster) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[uint64]context.CancelFunc{} // by lease
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.changed:
		}
		hooks := *d.assigned.Load()
		for lease, stop := range stops {
			if !slices.ContainsFunc(hooks, func(w op.Webhook) bool { return w.Lease == lease }) {
				stop()
				delete(stops, lease)
			}
		}
		for _, w := range hooks {
			if stops[w.Lease] == nil {
				leased, stop := context.WithCancel(ctx)
				stops[w.Lease] = stop
				s := &sender{hook: &w, source: source, post: post, log: d.log.With("webhook", w.Name)}
				running.Go(func() { s.run(leased) })
			}
		}
	}
}
