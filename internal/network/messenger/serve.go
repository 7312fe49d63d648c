package messenger

import (
	"context"
	"errors"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/crypto/curve"
)

// This file has the messages that must wait for a shard: at a hub those for a wallet that may be asleep, and at
// the wallet the invoice requests for its offers. A server never waits for a peer.

const (
	// servers take those from a queue of maxWaiting.
	servers    = 8
	maxWaiting = 128
	// serveTimeout is as long as any payer waits.
	serveTimeout = time.Minute
	// A reply for which the link has no room looks again so many times, until its payer would ask again.
	looksPerReply = 50
)

// serve drops a job if too many wait.
func (m *Messenger) serve(job func()) error {
	m.serving.Do(func() {
		for range servers {
			m.spawn(m.runServer)
		}
	})
	if !offer(m.waiting, job) {
		return ErrCrowded
	}
	return nil
}

func (m *Messenger) runServer() {
	for {
		select {
		case job := <-m.waiting:
			job()
		case <-m.ctx.Done():
			return
		}
	}
}

// orderIn returns the standing order that a layer names beside the next node, as the paths of a wallet's offers do, or zero.
func (m *Messenger) orderIn(data *onion.HopData) ln.ShortID {
	if m.cfg.Post == nil || data.Next == nil || data.Channel == nil || !data.Channel.IsOrder() {
		return 0
	}
	return *data.Channel
}

// post goes by the shard even if the wallet has a link, since that of a suspended app looks like any other. It uses the link
// if the shard refuses, since a wallet that has just been restored may not have asked for wakes yet.
func (m *Messenger) post(p parcel) {
	ctx, cancel := context.WithTimeout(m.ctx, lookupTimeout)
	defer cancel()
	if !m.cfg.Post(ctx, p.to, p.order, p.message) {
		p.order = 0
		m.countLoss(m.send(p))
	}
}

// answer takes a request that a hub has brought.
func (m *Messenger) answer(hub ln.NodeID, request *onion.PeeledMessage) {
	defer m.containPanic(hub)
	ctx, cancel := context.WithTimeout(m.ctx, serveTimeout)
	defer cancel()
	if content, answered := m.cfg.Answer(ctx, request.Content.Body, request.Data.PathID); answered {
		// The rate at which requests are read bounds the replies that wait for a route, or for their turn.
		m.spawn(func() {
			defer m.containPanic(hub)
			m.countLoss(m.reply(hub, request, content))
		})
	}
}

// reply goes back through the hub, even if its path begins here or at another peer. To take a shortcut would tell the
// payer that it has guessed whose offer it is.
func (m *Messenger) reply(hub ln.NodeID, request *onion.PeeledMessage, content onion.Content) error {
	ctx, cancel := context.WithTimeout(m.ctx, m.cfg.RetryAfter)
	defer cancel()
	path := *request.Content.ReplyPath
	routes := m.routesThrough(ctx, hub, path.Introduction, true)
	if len(routes) == 0 {
		return ErrNoRoute
	}
	message, err := m.wrap(curve.NewBatch(), routes[0], path, nil, content)
	if err != nil {
		return err
	}
	// The payers of each offer are one sender. Any of them can make its invoice a large one, and must not crowd out the others by that.
	p, large := parcel{from: sender{class: customers}, to: hub, message: message}, len(message.Packet) > lnwire.OnionSize
	if copy(p.from.peer[:], request.Data.PathID); large {
		p.from.class = strangers
	}
	err = m.send(p)
	for p.repeated = true; errors.Is(err, ErrCrowded) && sleep(ctx, m.cfg.RetryAfter/looksPerReply); {
		err = m.send(p)
	}
	// Nothing tells us that a reply was lost, and the payer's next request would meet the same dead node. So a copy of a small
	// one goes round that, if the link has room to spare.
	if err == nil && !large && len(routes) > 1 && len(routes[1]) > 2 {
		if message, err := m.wrap(curve.NewBatch(), routes[1], path, nil, content); err == nil && len(message.Packet) <= lnwire.OnionSize {
			_ = m.send(parcel{from: sender{hub, strangers}, to: hub, message: message})
		}
	}
	return err
}
