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
	// maxQueued bounds each queue.
	maxQueued = 10_000
	// repeatAfter is the least time from an event's delivery to the next with its key.
	repeatAfter = time.Minute
	senders     = 8
	attempts    = 5
)

// Sink takes events.
type Sink struct {
	log    *slog.Logger
	url    string
	secret webhook.Secret
	// The senders empty once first, since nothing will raise its events again.
	once, repeated chan event
	// recent has the key of each event that is on its way, or has just been delivered.
	recent sync.Map
}

type event struct {
	webhook.Message
	key string
}

// NewSink returns one that only logs if url is empty.
func NewSink(log *slog.Logger, url string, secret webhook.Secret) *Sink {
	return &Sink{log: log, url: url, secret: secret, once: make(chan event, maxQueued), repeated: make(chan event, maxQueued)}
}

// Raise does not wait. data must encode as a JSON object.
func (s *Sink) Raise(kind string, data any) { s.raise(s.once, kind, "", data) }

// Repeat is Raise for an event that a caller can have raised again at will. It is dropped while another with its key is recent.
func (s *Sink) Repeat(kind, key string, data any) {
	if _, recent := s.recent.LoadOrStore(key, nil); !recent {
		s.raise(s.repeated, kind, key, data)
	}
}

func (s *Sink) raise(queue chan<- event, kind, key string, data any) {
	body, err := json.Marshal(map[string]any{"type": kind, "timestamp": time.Now().UTC(), "data": data})
	if err != nil {
		panic(err)
	}
	s.log.Info("event", "json", string(body))
	if s.url == "" {
		s.forget(key, repeatAfter)
		return
	}
	select {
	case queue <- event{webhook.Message{ID: rand.Text(), Body: body}, key}:
	default:
		s.log.Warn("the webhook is too far behind, so an event is dropped", "type", kind)
		s.forget(key, repeatAfter)
	}
}

func (s *Sink) forget(key string, after time.Duration) {
	if key != "" {
		time.AfterFunc(after, func() { s.recent.Delete(key) })
	}
}

// Run delivers until ctx ends.
func (s *Sink) Run(ctx context.Context) {
	var running sync.WaitGroup
	for range senders {
		running.Go(func() {
			for e, ok := s.next(ctx); ok; e, ok = s.next(ctx) {
				if s.deliver(ctx, e.Message) {
					s.forget(e.key, repeatAfter)
				} else {
					s.recent.Delete(e.key)
				}
			}
		})
	}
	running.Wait()
}

func (s *Sink) next(ctx context.Context) (e event, ok bool) {
	select {
	case e = <-s.once:
	default:
		select {
		case e = <-s.once:
		case e = <-s.repeated:
		case <-ctx.Done():
		}
	}
	return e, ctx.Err() == nil
}

func (s *Sink) deliver(ctx context.Context, m webhook.Message) (taken bool) {
	for attempt := 1; ; attempt++ {
		err := webhook.Post(ctx, s.url, s.secret, m)
		if err == nil {
			return true
		}
		if attempt == attempts {
			s.log.Warn("the webhook has not taken an event", "error", err)
			return false
		}
		select {
		case <-time.After(time.Second << (attempt - 1)):
		case <-ctx.Done():
			return false
		}
	}
}
