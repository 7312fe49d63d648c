package electrum

import (
	"context"
	"slices"
	"time"
)

const (
	// lookUpPatience is how long a look-up waits for further servers. A settlement waits only 3 s for its slowest member.
	lookUpPatience = time.Second
	// lastLookUpRetry bounds the wait between tries, which doubles.
	lastLookUpRetry = time.Minute
)

func (one *server) answering() bool { return one.findings != nil && !one.late() }

// answer is one server's to a question.
type answer[T any] struct {
	value       T
	independent bool
	err         error
}

// background runs a look-up, unless the Client has been closed.
func (c *Client) background(lookUp func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() == nil {
		c.running.Go(lookUp)
	}
}

// gather asks every server that is within lag blocks of the best tip, and returns their answers once an independent one has given its own.
// It tries until then, and fails only with ctx.
func gather[T any](ctx context.Context, c *Client, lag int32, ask func(s *session, tip int32) (T, error)) ([]answer[T], error) {
	for wait := firstRetry; ; wait = min(2*wait, lastLookUpRetry) {
		sessions, tip, err := c.sessionsNearTip(ctx, lag)
		if err != nil {
			return nil, err
		}
		coming := make(chan answer[T], len(sessions))
		for _, s := range sessions {
			go func() {
				value, err := ask(s, tip)
				coming <- answer[T]{value, s.server.Independent, err}
			}()
		}
		answers, failure := collect(coming, len(sessions))
		if slices.ContainsFunc(answers, func(a answer[T]) bool { return a.independent }) {
			return answers, ctx.Err()
		}
		c.log.Debug("no independent server has answered a look-up; trying again", "error", failure)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(wait):
		}
	}
}

func collect[T any](coming <-chan answer[T], count int) (answers []answer[T], failure error) {
	var enough <-chan time.Time
	for range count {
		select {
		case <-enough:
			return answers, failure
		case a := <-coming:
			if a.err != nil {
				failure = a.err
				continue
			}
			answers = append(answers, a)
			if a.independent && enough == nil {
				enough = time.After(lookUpPatience)
			}
		}
	}
	return answers, failure
}

// sessionsNearTip waits until an independent server is among them.
func (c *Client) sessionsNearTip(ctx context.Context, lag int32) ([]*session, int32, error) {
	for {
		var sessions []*session
		c.mu.Lock()
		tip, updated := c.best.tip(), c.updated
		for _, one := range c.servers {
			if one.findings != nil && c.best.has(one.findings.upTo) && one.findings.upTo.Height+lag >= tip.Height && (one.Independent || !one.late()) {
				sessions = append(sessions, one.session)
			}
		}
		c.mu.Unlock()
		if slices.ContainsFunc(sessions, func(s *session) bool { return s.server.Independent }) {
			return sessions, tip.Height, nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
	}
}
