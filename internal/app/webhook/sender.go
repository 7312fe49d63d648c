package webhook

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/contract/op"
)

const (
	// The wait after a failure doubles from firstRetry to lastRetry. An event is never given up, since later ones must not pass it.
	firstRetry, lastRetry = time.Second, time.Minute
	// saveEvery bounds the control group's writes for one webhook. A crash repeats the deliveries since the last.
	saveEvery = time.Second
)

// sender delivers one webhook for as long as its lease lasts.
type sender struct {
	hook   *op.Webhook
	source Source
	post   poster
	log    *slog.Logger
	// progress is replaced, never changed, so that keepSaving can read it while an endpoint is slow.
	progress atomic.Pointer[op.WebhookProgress]
}

func (s *sender) run(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	s.progress.Store(&s.hook.Progress)
	var following sync.WaitGroup
	following.Go(func() { s.follow(ctx) })
	s.keepSaving(ctx)
	stop()
	following.Wait()
}

// keepSaving returns when the lease or ctx has ended. Only the control group can say that the lease has.
func (s *sender) keepSaving(ctx context.Context) {
	for saved := &s.hook.Progress; sleep(ctx, saveEvery); {
		progress := s.progress.Load()
		if progress == saved && s.source.Leads() {
			continue
		}
		err := s.source.Advance(ctx, &op.AdvanceWebhook{Name: s.hook.Name, Lease: s.hook.Lease, Progress: *progress})
		if failure, ok := errors.AsType[*op.Error](err); ok && failure.Code == op.NotFound {
			return
		}
		if err == nil {
			saved = progress
		}
	}
}

func (s *sender) update(change func(*op.WebhookProgress)) {
	progress := *s.progress.Load()
	change(&progress)
	s.progress.Store(&progress)
}

// unread begins a Failure that is not the endpoint's.
const unread = "no events are read: "

func (s *sender) follow(ctx context.Context) {
	for {
		err := s.source.Follow(ctx, s.hook, s.progress.Load(), func(messages []Message, cursor []byte) error {
			for _, m := range messages {
				if !s.deliver(ctx, m) {
					return ctx.Err()
				}
			}
			s.update(func(p *op.WebhookProgress) {
				if p.Cursor = cursor; strings.HasPrefix(p.Failure, unread) {
					p.Failure, p.FailingSince = "", time.Time{}
				}
			})
			return nil
		})
		if !sleep(ctx, firstRetry) {
			return
		}
		s.noteFailure("cannot read the events for a webhook; trying again", fmt.Errorf("%s%w", unread, err))
	}
}

// deliver returns false only if ctx has ended.
func (s *sender) deliver(ctx context.Context, m Message) bool {
	for wait := firstRetry; ctx.Err() == nil; wait = min(2*wait, lastRetry) {
		err := s.post(ctx, s.hook.URL, s.source.Secret(s.hook), m)
		if err == nil {
			s.update(func(p *op.WebhookProgress) { *p = op.WebhookProgress{Cursor: p.Cursor, Delivered: time.Now()} })
			return true
		}
		if ctx.Err() == nil {
			s.noteFailure("a webhook's endpoint has not accepted an event; trying again", err)
			sleep(ctx, wait)
		}
	}
	return false
}

// noteFailure bounds the text, which may quote the endpoint.
func (s *sender) noteFailure(line string, err error) {
	failure := strings.ToValidUTF8(fmt.Sprintf("%.200s", err), "")
	s.log.Warn(line, "error", failure)
	s.update(func(p *op.WebhookProgress) { p.Fail(failure, time.Now()) })
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
