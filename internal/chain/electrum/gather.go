package electrum

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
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

// datesPatience bounds HeightSince, which a start may be waiting for.
const datesPatience = 20 * time.Second

// HeightSince is as for a chain.Client. It takes the earliest of the servers' answers.
func (c *Client) HeightSince(ctx context.Context, t time.Time) (earliest int32) {
	ctx, cancel := context.WithTimeout(ctx, datesPatience)
	defer cancel()
	answers, err := gather(ctx, c, 0, func(s *session, tip int32) (int32, error) {
		return chain.SearchDates(tip, t, func(height int32) (time.Time, error) {
			raw, err := s.readHeaders(height, 1)
			if err != nil {
				return time.Time{}, err
			}
			header, _ := decodeHeaders(raw)
			return header[0].Timestamp, nil
		})
	})
	if err != nil {
		c.log.Warn("cannot read the dates of blocks", "error", err)
		return chain.GuessHeightSince(c.Tip().Height, t)
	}
	for _, a := range answers {
		if a.value != 0 && (earliest == 0 || a.value < earliest) {
			earliest = a.value
		}
	}
	return earliest
}
