package electrum

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	// redialFor is how long a server that has begun to fail is still expected. A phone's radio may be waking, or changing cells.
	redialFor = 4 * time.Second
	// maxStrikes is how many tries must fail while the network is up, and how many connections it may lose after that.
	maxStrikes = 2
	// Meanwhile the others are pinged every probeEvery. A ping that takes probePatience has met an outage.
	probeEvery, probePatience = 2 * time.Second, silence / 2
)

// excuse is the evidence that a server is not worth waiting for, since it last answered all or the process woke.
type excuse struct {
	// since is when it began to fail while another could be heard, or zero.
	since   time.Time
	strikes int
	// prompted is when another server last proved that the network is up. The next try is onTrial, and misses counts those that have failed.
	prompted time.Time
	onTrial  bool
	misses   int
	// throttled says that it is being left alone, at its own request.
	throttled bool
}

// note takes a failure. upFor is how long the phone's own network is known to have worked, or negative if it may not.
func (e *excuse) note(err error, connected bool, upFor time.Duration, now time.Time) {
	timeout, ok := errors.AsType[net.Error](err)
	silent := ok && timeout.Timeout()
	if e.onTrial {
		e.misses, e.onTrial = e.misses+1, false
	}
	switch e.throttled = errors.Is(err, errThrottled); {
	case e.throttled:
		e.strikes++
	case upFor < 0 || silent && upFor < redialFor:
		e.since, e.misses = time.Time{}, 0
		return
	case silent:
		e.strikes = maxStrikes
	case connected && e.misses >= maxStrikes && now.Sub(e.since) >= redialFor:
		e.strikes++
	}
	if e.since.IsZero() {
		e.since = now
	}
}

// upFor is how long some server has been answering without a break, or negative if none is.
func (c *Client) upFor() time.Duration {
	longest := time.Duration(-1)
	for _, one := range c.servers {
		if one.findings != nil && (one.probing.IsZero() || time.Since(one.probing) < probePatience) {
			longest = max(longest, time.Since(one.heardSince))
		}
	}
	return longest
}

// probe pings the server while another is being waited for. An idle connection would not notice that the network has gone.
func (s *session) probe() error {
	c, one := s.client, s.server
	for {
		select {
		case <-s.ctx.Done():
			return nil
		case <-time.After(probeEvery):
		}
		asked := time.Now()
		if !c.beginProbe(one, asked) {
			continue
		}
		err := s.batch(newRequest(new(json.RawMessage), "server.ping"))
		c.update(func() {
			one.probing = time.Time{}
			if err == nil {
				c.retryAwaited(time.Now())
			}
			if time.Since(asked) >= probePatience {
				one.heardSince = time.Now()
			}
		})
		if err != nil {
			return err
		}
	}
}

// retryAwaited follows the answer to a ping. The failures before it may have been an outage's, however short.
func (c *Client) retryAwaited(now time.Time) {
	for _, one := range c.servers {
		e := &one.excuse
		if e.since.IsZero() || e.throttled || now.Sub(e.prompted) < probeEvery || !c.expects(one, now) {
			continue
		}
		e.prompted, e.onTrial = now, true
		if one.session == nil {
			one.redial.Ring()
		}
	}
}

func (c *Client) beginProbe(one *server, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	awaited := func(other *server) bool {
		return other != one && other.Independent && c.expects(other, now) && (other.findings == nil || other.session.owes())
	}
	if one.findings == nil || !slices.ContainsFunc(c.servers, awaited) {
		return false
	}
	one.probing = now
	return true
}

// unheard is the Client's chain.Lookout.Unheard. Any one server may be the only honest one, and the slowest.
func (c *Client) unheard(now time.Time) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, one := range c.servers {
		switch {
		case !c.expects(one, now):
		case c.unsent(one) != nil:
			return fmt.Sprintf("the Electrum server %s has yet to answer for a transaction", one.Addr)
		case c.owesSearch(one):
			return fmt.Sprintf("the Electrum server %s has yet to answer for all that the node watches", one.Addr)
		case one.Independent && !c.trails(one) && c.fault(one) != nil: // The one that finds no gap may be hiding a close.
			return fmt.Sprintf("the Electrum server %s cannot say whether a channel has been closed: %v", one.Addr, c.fault(one))
		}
	}
	// No failure excuses these, or a wait would end as the network did.
	if !c.sighted {
		return "no independent Electrum server has answered for all that the node watches"
	}
	for _, out := range c.outbox {
		if !c.hasIndependentVerdict(out) {
			return "no independent Electrum server has answered for a transaction"
		}
	}
	return ""
}

// expects reports whether a server is worth waiting for. An independent one is until it has an excuse, however slow it is. The hub's
// is only for as long as it could be silent, or the hub could keep every wait from ending.
func (c *Client) expects(one *server, now time.Time) bool {
	if !one.Independent {
		return one.failure == nil && now.Sub(c.began) < silence
	}
	e := &one.excuse
	if one.failure == nil || e.strikes >= maxStrikes {
		return one.failure == nil
	}
	return one.session != nil || e.throttled || e.misses < maxStrikes || now.Sub(e.since) < redialFor
}
