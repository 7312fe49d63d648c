// Package events tells the operator of a vault or a tower what needs doing, in the log and by a signed webhook.
//
// Events are not stored. Each kind is raised again while its cause lasts, or only saves time.
package events

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"sync"
	"time"

	"harborlane.example/spliced/internal/app/webhook"
)

const (
	maxQueued = 10_000
	senders   = 8
	attempts  = 5
)

// Sink takes events.
type Sink struct {
	log    *slog.Logger
	url    string
	secret webhook.Secret
	queue  chan webhook.Message
}

// NewSink returns one that only logs if url is empty.
func NewSink(log *slog.Logger, url string, secret webhook.Secret) *Sink {
	return &Sink{log, url, secret, make(chan webhook.Message, maxQueued)}
}

// Raise does not wait. data must encode as a JSON object.
func (s *Sink) Raise(kind string, data any) {
	body, err := json.Marshal(map[string]any{"type": kind, "timestamp": time.Now().UTC(), "data": data})
	if err != nil {
		panic(err)
	}
	s.log.Info("event", "json", string(body))
	if s.url == "" {
		return
	}
	select {
	case s.queue <- webhook.Message{ID: rand.Text(), Body: body}:
	default:
		s.log.Warn("the webhook is too far behind, so an event is dropped", "type", kind)
	}
}

// Run delivers until ctx ends.
func (s *Sink) Run(ctx context.Context) {
	var running sync.WaitGroup
	for range senders {
		running.Go(func() {
			for ctx.Err() == nil {
				select {
				case m := <-s.queue:
					s.deliver(ctx, m)
				case <-ctx.Done():
				}
			}
		})
	}
	running.Wait()
}

func (s *Sink) deliver(ctx context.Context, m webhook.Message) {
	for attempt := 1; ; attempt++ {
		err := webhook.Post(ctx, s.url, s.secret, m)
		if err == nil {
			return
		}
		if attempt == attempts {
			s.log.Warn("the webhook has not taken an event", "error", err)
			return
		}
		select {
		case <-time.After(time.Second << (attempt - 1)):
		case <-ctx.Done():
			return
		}
	}
}
