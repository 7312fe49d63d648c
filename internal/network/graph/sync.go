package graph

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	// A routing peer's list of channels is compared with ours every syncEvery, or after syncRetry if gossip was lost.
	syncEvery = time.Hour
	syncRetry = time.Minute
	// newsMargin reaches back for gossip that was signed before we asked for news, and is still on its way.
	newsMargin = time.Hour
	// maxQuerying peers at a time are asked for queryBatch channels each. An answer has up to five messages for a
	// channel, and they must all be able to wait for the chain.
	maxQuerying = 3
	queryBatch  = 400
	// answerTimeout is ample for lnd, which answers at 50 kB a second.
	answerTimeout = 3 * time.Minute
	// maxReplies is how many replies may wait to be read.
	maxReplies = 64
	// A peer's backlog is looked at every backlogPoll. One that has not fallen for backlogPatience is waiting for blocks.
	backlogPoll     = 20 * time.Millisecond
	backlogPatience = 2 * time.Second
)

var errTooManyChannels = errors.New("the peer lists more channels than the graph may hold")

// sync keeps the graph complete with a routing peer's, for as long as the link lasts.
func (l *link) sync() {
	g := l.graph
	news, began, date := g.newsFilter(), time.Now(), g.cfg.Date().Round(0)
	// The margin comes all at once, and to an empty graph it would be more channels than can wait for the chain.
	queries := l.conn.Init().Has(lnwire.GossipQueries)
	if !queries || g.synced.Load() {
		l.ask(news)
		news = nil
	}
	if !queries {
		return
	}
	var (
		compared time.Time
		err      error
	)
	for live := true; live; live = sleep(l.ctx, time.Second) {
		switch since := time.Since(compared); {
		case l.inbox.muted():
		case (g.cfg.Date().Sub(date) - time.Since(began)).Abs() > newsMargin:
			// The clock has been set, so gossip may have been judged and asked for by a wrong date.
			news, began, date, compared = g.newsFilter(), time.Now(), g.cfg.Date().Round(0), time.Time{}
			g.synced.Store(false)
		case since >= syncEvery || since >= syncRetry && (err != nil || l.inbox.lost.Load()):
			l.inbox.lost.Store(false)
			err = l.compare()
			if news != nil {
				l.ask(news)
				news = nil
			}
			compared = time.Now()
			if err != nil && l.ctx.Err() == nil {
				g.cfg.Log.Warn("cannot sync the graph with a routing peer", "peer", l.conn.Peer(), "error", err)
			}
		case len(l.inbox.missing) > 0 && err == nil:
			err = l.fetch(drain(l.inbox.missing))
		}
	}
}

func (g *Graph) newsFilter() *lnwire.GossipTimestampFilter {
	return &lnwire.GossipTimestampFilter{Chain: g.cfg.Chain, First: uint32(g.cfg.Date().Add(-newsMargin).Unix()), Range: math.MaxUint32}
}

// compare fetches what the peer has and we lack. The batches go in a random order, and each is checked against the graph
// just before it is asked for. So peers that sync at once share the work, even on different machines.
func (l *link) compare() error {
	listed, err := l.listChannels()
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(l.graph.store.Lacking(listed), queryBatch))
	rand.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	for _, batch := range batches {
		if err := l.fetch(batch); err != nil {
			return err
		}
	}
	if !l.graph.synced.Load() { // A slow chain server must not pass for an empty network.
		l.waitUntil(func() bool { return l.inbox.due.Load() == 0 })
	}
	if !l.inbox.lost.Load() && !l.inbox.muted() && l.ctx.Err() == nil {
		l.graph.synced.Store(true)
	}
	return nil
}

func (l *link) listChannels() (listed []listing, err error) {
	query := &lnwire.QueryChannelRange{Chain: l.graph.cfg.Chain, Blocks: math.MaxUint32, Options: new(lnwire.WantTimestamps)}
	l.ask(query)
	ctx, cancel := context.WithTimeout(l.ctx, answerTimeout)
	defer cancel()
	for {
		reply, err := awaitReply[*lnwire.ReplyChannelRange](ctx, l)
		if err != nil {
			return nil, err
		}
		for i, id := range reply.ShortIDs {
			// Without timestamps, only a channel that we have no update for is worth asking about.
			c := listing{id: id, undated: len(reply.Timestamps) != len(reply.ShortIDs)}
			if !c.undated {
				c.timestamps = reply.Timestamps[i]
			}
			listed = append(listed, c)
		}
		if len(listed) > 2*l.graph.cfg.MaxChannels {
			return nil, errTooManyChannels
		}
		if uint64(reply.FirstBlock)+uint64(reply.Blocks) >= uint64(query.Blocks) {
			return listed, nil
		}
	}
}

// fetch asks for those of some channels that we still lack, once the peer's inbox has room for the answer. It
// waits until that has been dealt with, so a sync goes at the pace of the chain server.
func (l *link) fetch(batch []listing) error {
	l.waitUntil(func() bool { return l.inbox.backlog() < queryBatch && l.inbox.rate.Tokens() > maxQueued/2 })
	select {
	case l.graph.querying <- struct{}{}:
		defer func() { <-l.graph.querying }()
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	if err := l.query(batch); err != nil {
		return err
	}
	least, fell := math.MaxInt, time.Now()
	l.waitUntil(func() bool {
		if backlog := l.inbox.backlog(); backlog < least {
			least, fell = backlog, time.Now()
		}
		return least == 0 || time.Since(fell) > backlogPatience
	})
	return l.ctx.Err()
}

// waitUntil also returns when the link ends.
func (l *link) waitUntil(ready func() bool) {
	for !ready() && l.ctx.Err() == nil {
		sleep(l.ctx, backlogPoll)
	}
}

func (l *link) query(batch []listing) error {
	query := &lnwire.QueryShortChannelIDs{Chain: l.graph.cfg.Chain}
	for _, c := range l.graph.store.Lacking(batch) {
		query.ShortIDs = append(query.ShortIDs, c.id)
	}
	if len(query.ShortIDs) == 0 || l.inbox.muted() {
		return nil
	}
	slices.Sort(query.ShortIDs)
	query.ShortIDs = slices.Compact(query.ShortIDs)
	l.ask(query)
	ctx, cancel := context.WithTimeout(l.ctx, answerTimeout)
	defer cancel()
	_, err := awaitReply[*lnwire.ReplyShortChannelIDsEnd](ctx, l)
	return err
}

// ask sends a request, after discarding replies that nobody waited for.
func (l *link) ask(request lnwire.Message) {
	drain(l.replies)
	l.send(lnwire.Encode(nil, request))
}

func awaitReply[R lnwire.Message](ctx context.Context, l *link) (R, error) {
	for {
		select {
		case m := <-l.replies:
			if reply, ok := m.(R); ok {
				return reply, nil
			}
		case <-ctx.Done():
			var none R
			return none, ctx.Err()
		}
	}
}

// drain takes what a channel holds now.
func drain[T any](c <-chan T) (values []T) {
	for range cap(c) {
		select {
		case value := <-c:
			values = append(values, value)
		default:
			return values
		}
	}
	return values
}

// Lacking keeps those of a peer's channels for which it has an update that we would take.
func (s *store) Lacking(listed []listing) []listing {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(listed, func(theirs listing) bool { return !s.lacks(theirs) })
}

func (s *store) lacks(theirs listing) bool {
	ours := s.channels[theirs.id]
	switch {
	case s.closed.has(theirs.id):
		return false
	case theirs.undated:
		return ours == nil || !ours.updated()
	}
	for end, timestamp := range theirs.timestamps {
		if (ours == nil || timestamp > ours.updates[end].timestamp) && s.timely(timestamp) {
			return true
		}
	}
	return false
}
