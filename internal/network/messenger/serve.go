package messenger

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
)

// This file has the messages that must wait for a shard: at a hub those for a wallet that may be asleep, and at
// the wallet the invoice requests for its offers.

const (
	// servers take those from a queue of maxWaiting.
	servers    = 8
	maxWaiting = 128
	// serveTimeout is as long as any payer waits.
	serveTimeout = time.Minute
	// The routes of so many replies are kept, for so long.
	maxKeptRoutes = 64
	routesKeptFor = time.Minute
)

// serve drops a message if too many wait.
func (m *Messenger) serve(peeled *onion.PeeledMessage) {
	m.serving.Do(func() {
		for range servers {
			m.running.Go(m.runServer)
		}
	})
	if !offer(m.waiting, peeled) {
		m.limited.Add(1)
	}
}

func (m *Messenger) runServer() {
	for {
		select {
		case peeled := <-m.waiting:
			if peeled.Next != nil {
				m.post(peeled)
			} else {
				m.answer(peeled)
			}
		case <-m.ctx.Done():
			return
		}
	}
}

// forWallet reports whether a layer names both the next node and its standing order, as the paths of its offers do.
func forWallet(data *onion.HopData) bool {
	return data.Next != nil && data.Channel != nil && data.Channel.IsOrder()
}

// post goes by the shard even if the wallet has a link, since that of a suspended app looks like any other.
func (m *Messenger) post(peeled *onion.PeeledMessage) {
	ctx, cancel := context.WithTimeout(m.ctx, lookupTimeout)
	defer cancel()
	if m.cfg.Post(ctx, *peeled.Data.Next, *peeled.Data.Channel, peeled.Next) {
		m.forwarded.Add(1)
	} else { // A wallet that has just been restored may not have asked for wakes yet.
		m.forward(*peeled.Data.Next, peeled.Next)
	}
}

func (m *Messenger) answer(request *onion.PeeledMessage) {
	defer m.containPanic(m.self)
	ctx, cancel := context.WithTimeout(m.ctx, serveTimeout)
	defer cancel()
	content, answered := m.cfg.Answer(ctx, request.Content.Body, request.Data.PathID)
	if !answered {
		return
	}
	ctx, cancel = context.WithTimeout(ctx, m.cfg.RetryAfter)
	defer cancel()
	if m.try(ctx, *request.Content.ReplyPath, 0, 0, nil, content) != nil {
		m.undeliverable.Add(1)
	}
}

type keptRoutes struct {
	routes [][]ln.NodeID
	until  time.Time
}

// routesForReply is findRoutes with a short memory. A question to the hub counts as ten messages, so to ask each time
// would hold a wallet to one reply a second.
func (m *Messenger) routesForReply(ctx context.Context, to ln.Waypoint, try int) ([][]ln.NodeID, error) {
	m.mu.Lock()
	kept := m.kept[to]
	m.mu.Unlock()
	if time.Now().Before(kept.until) {
		return kept.routes, nil
	}
	routes, err := m.findRoutes(ctx, to, try)
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.kept) >= maxKeptRoutes {
		clear(m.kept)
	}
	if len(routes) > 0 && len(routes[0]) > 1 { // A direct way has cost no question.
		m.kept[to] = keptRoutes{routes, time.Now().Add(routesKeptFor)}
	}
	return routes, err
}
