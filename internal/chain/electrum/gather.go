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
	value T
	from  *server
	err   error
}

func (a answer[T]) independent() bool { return a.from.Independent }

// background runs a look-up, unless the Client has been closed.
func (c *Client) background(lookUp func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() == nil {
		c.running.Go(lookUp)
	}
}

// gather asks every server that is within lag blocks of the best tip, and returns their answers once an independent one has given its own.
// Until then each is tried again by itself, so none can keep the question from another. It fails only with ctx.
func gather[T any](ctx context.Context, c *Client, lag int32, ask func(s *session, tip int32) (T, error)) ([]answer[T], error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	awaited, _, err := c.sessionsNearTip(ctx, lag, (*session).independent)
	if err != nil {
		return nil, err
	}
	coming := make(chan answer[T])
	for _, one := range c.servers {
		go keepAsking(ctx, c, one, lag, ask, coming)
	}
	var answers []answer[T]
	for enough := (<-chan time.Time)(nil); enough == nil || len(awaited) > 0; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-enough:
			awaited = nil
		case a := <-coming:
			awaited = slices.DeleteFunc(awaited, func(s *session) bool { return s.server == a.from })
			if a.err != nil {
				c.log.Debug("Electrum server has failed a look-up", "server", a.from.Addr, "error", a.err)
				continue
			}
			answers = append(answers, a)
			if a.independent() && enough == nil {
				enough = time.After(lookUpPatience)
			}
		}
	}
	return answers, ctx.Err()
}

// keepAsking sends each of a server's answers, until one is no failure or ctx ends.
func keepAsking[T any](ctx context.Context, c *Client, one *server, lag int32, ask func(*session, int32) (T, error), to chan<- answer[T]) {
	its := func(s *session) bool { return s.server == one }
	for wait := firstRetry; ; wait = min(2*wait, lastLookUpRetry) {
		sessions, tip, err := c.sessionsNearTip(ctx, lag, its)
		if err != nil {
			return
		}
		value, err := ask(sessions[slices.IndexFunc(sessions, its)], tip)
		select {
		case <-ctx.Done():
		case to <- answer[T]{value, one, err}:
		}
		if err == nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

func (s *session) independent() bool { return s.server.Independent }

// sessionsNearTip waits until one that is needed is among them.
func (c *Client) sessionsNearTip(ctx context.Context, lag int32, needed func(*session) bool) ([]*session, int32, error) {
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
		if slices.ContainsFunc(sessions, needed) {
			return sessions, tip.Height, nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
	}
}
