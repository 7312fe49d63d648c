package bench

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/hub"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	scrapeEvery = 5 * time.Second
	// pushEvery lets wakes gather, and cursorEvery bounds what the next operator reads again.
	pushEvery   = 10 * time.Millisecond
	cursorEvery = time.Second
)

// keepScraping reads the machine's metrics as a monitor would. Only a fault may keep it from an answer.
func (m *machine) keepScraping(ctx context.Context) error {
	return poll(ctx, scrapeEvery, func() (bool, error) {
		var access hub.Access
		var up bool
		m.locked(func() { access, up = m.access, m.started })
		if !up {
			return false, nil
		}
		began := m.clock.Now()
		err := access.Get(ctx, "/metrics")
		if _, refused := errors.AsType[hub.StatusError](err); refused {
			return false, err
		} else if err == nil {
			m.locked(func() {
				m.unsent.Scrapes++
				if m.unsent.Status.Cued == 0 && began < m.file.Duration {
					m.unsent.SlowestScrape = m.clock.Now() - began
				}
			})
		}
		return false, nil
	})
}

// pusher is the hub's push service. It follows the event stream from where the last one left off, and
// posts the wakes for the peers hosts.
type pusher struct {
	*operator
	mu     sync.Mutex
	unsent push
}

func (o *operator) push(ctx context.Context) error {
	last, err := pushes.Last(ctx, o.board)
	if err != nil {
		return err
	}
	p := &pusher{operator: o, unsent: push{Cursor: last.Cursor}}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.follow(ctx) })
	tasks.Go(func() error { return p.post(ctx) })
	return tasks.Wait()
}

// follow subscribes again whenever the stream breaks.
func (p *pusher) follow(ctx context.Context) error {
	var access hub.Access
	p.locked(func() { access = p.access })
	client := access.Client()
	return poll(ctx, retryEvery, func() (bool, error) {
		// Only this goroutine changes the cursor. Without one, no wake may be missed however late it begins.
		stream, err := client.SubscribeEvents(ctx, &pb.SubscribeEventsRequest{Cursor: p.unsent.Cursor, FromStart: p.unsent.Cursor == ""})
		if err == nil {
			defer stream.Close()
			for stream.Receive() {
				if err := p.take(stream.Msg()); err != nil {
					return false, err
				}
			}
			err = stream.Err()
		}
		// A hub whose every disk went back no longer knows the cursor, and the audit is to say what it lost.
		if refusal := api.Detail(err); refusal.GetCode() == string(op.NotFound) {
			p.say("the event stream cannot resume: %q", err)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.unsent.Cursor = ""
		}
		return false, nil
	})
}

func (p *pusher) take(batch *pb.SubscribeEventsResponse) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsent.Cursor, p.unsent.Events = batch.Cursor, p.unsent.Events+len(batch.Events)
	for _, e := range batch.Events {
		if wake := e.GetWake(); wake != nil {
			id, err := hex.DecodeString(wake.NodeId)
			if err != nil || len(id) != len(ln.NodeID{}) {
				return fmt.Errorf("a wake event names the node %q", wake.NodeId)
			}
			p.unsent.Wakes = append(p.unsent.Wakes, ln.NodeID(id))
		}
	}
	return nil
}

func (p *pusher) post(ctx context.Context) error {
	var posted time.Time
	return poll(ctx, pushEvery, func() (bool, error) {
		p.mu.Lock()
		next := p.unsent
		due := len(next.Wakes) > 0 || next.Events > 0 && time.Since(posted) >= cursorEvery
		if due {
			p.unsent, posted = push{Cursor: next.Cursor}, time.Now()
		}
		p.mu.Unlock()
		if !due {
			return false, nil
		}
		return false, pushes.Post(ctx, p.board, fmt.Sprint(p.number, posted.UnixNano()), next)
	})
}
