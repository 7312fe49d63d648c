package messenger

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	// tries is how many routes a request takes, one after another.
	tries = 3
	// A try that has no route or link, as just after a start, looks again so many times.
	looksPerTry = 10
)

// The ways in which a request fails, besides ErrOldHub and its context's error.
var (
	ErrNoReply = errors.New("no answer has come")
	ErrNoRoute = errors.New("no connected peer leads there")
	// ErrCrowded is for a message that its first link has had no room for.
	ErrCrowded = errors.New("too many onion messages are going that way")
	// ErrOwnPath is for a recipient that is this node, or for a path that begins here and cannot be followed.
	ErrOwnPath = errors.New("the path leads to this node")
)

// Reply is the answer to a request.
type Reply struct {
	onion.Content
	// Recipient is the last blinded id of the path along which the request went.
	Recipient ln.NodeID
}

// nonce is the secret by which a reply is known. The path_id of a reply path is the number of the machine that waits, and then that.
type nonce [16]byte

const pathIDSize = 2 + len(nonce{})

// attempt is one try of a request.
type attempt struct {
	recipient ln.NodeID
	replies   chan<- Reply
}

// PathTo makes a path for a recipient that has given only its id.
func PathTo(id ln.NodeID) (ln.BlindedPath, error) {
	return onion.MessagePath(curve.NewBatch(), curve.NewSecret(rand.Reader), []ln.NodeID{id}, &onion.HopData{})
}

// Request sends content along one of a recipient's paths, of which there must be some, and returns the first reply. It tries
// other paths and routes while none comes, and a late reply to an earlier try still counts.
func (m *Messenger) Request(ctx context.Context, paths []ln.BlindedPath, content onion.Content) (*Reply, error) {
	replies, failure, taken := make(chan Reply, 1), ErrNoRoute, make([]trail, len(paths))
	for try := range tries {
		window, cancel := context.WithTimeout(ctx, m.cfg.RetryAfter)
		defer cancel()
		var secret nonce
		rand.Read(secret[:])
		path, trail := paths[try%len(paths)], &taken[try%len(paths)]
		defer m.await(secret, &attempt{path.Hops[len(path.Hops)-1].Node, replies})()

		err := m.try(window, path, try, trail, &secret, content)
		for mayPass(err) && len(replies) == 0 && sleep(window, m.cfg.RetryAfter/looksPerTry) {
			err = m.try(window, path, try, trail, &secret, content)
		}
		switch {
		case err == nil:
			failure = ErrNoReply
		case !mayPass(err) && len(paths) == 1:
			return nil, err
		case !mayPass(err) && mayPass(failure):
			failure = err
			continue
		case errors.Is(failure, ErrNoRoute):
			failure = err
		}
		select {
		case reply := <-replies:
			return &reply, nil
		case <-window.Done():
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	select {
	case reply := <-replies:
		return &reply, nil
	default:
		return nil, failure
	}
}

func mayPass(err error) bool { return errors.Is(err, ErrNoRoute) || errors.Is(err, ErrCrowded) }

// await has a reply with a secret go to an attempt, until forget is called.
func (m *Messenger) await(secret nonce, a *attempt) (forget func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replies[secret] = a
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.replies, secret)
	}
}

// trail is the routes that a request has taken to one path, oldest first.
type trail [][]ln.NodeID

// lastTaken is -1 for a route that has not been.
func (t trail) lastTaken(route []ln.NodeID) int {
	for i, taken := range slices.Backward(t) {
		if slices.Equal(taken, route) {
			return i
		}
	}
	return -1
}

// try takes the first route that a link takes, but those that have been taken come last.
func (m *Messenger) try(ctx context.Context, path ln.BlindedPath, try int, taken *trail, secret *nonce, content onion.Content) error {
	b, order := curve.NewBatch(), ln.ShortID(0)
	routes, err := [][]ln.NodeID{nil}, error(nil)
	if path.Introduction.Node != m.self {
		routes, err = m.findRoutes(ctx, path.Introduction, try)
	}
	if len(routes) == 1 && len(routes[0]) == 0 {
		var own *onion.HopData
		if path, own, err = m.skipOwnHop(ctx, b, path); err != nil {
			return err
		}
		if order = m.orderIn(own); order != 0 {
			routes = [][]ln.NodeID{{*own.Next}}
		} else {
			routes, err = m.findRoutes(ctx, path.Introduction, try)
		}
	}
	if err != nil {
		return err
	}
	slices.SortStableFunc(routes, func(a, b []ln.NodeID) int { return cmp.Compare(taken.lastTaken(a), taken.lastTaken(b)) })
	for _, route := range routes {
		message, err := m.wrap(b, route, path, secret, content)
		if err == nil {
			err = m.send(parcel{from: us, to: route[0], order: order, message: message})
		}
		if err == nil {
			*taken = append(*taken, route)
		}
		if !errors.Is(err, ErrNoRoute) {
			return err
		}
	}
	return ErrNoRoute
}

// skipOwnHop has a path that begins here begin at its next node. A node that forwards nothing could be the start only of a path
// that guesses who the payer is.
func (m *Messenger) skipOwnHop(ctx context.Context, b *curve.Batch, path ln.BlindedPath) (_ ln.BlindedPath, own *onion.HopData, _ error) {
	u, err := onion.Unblind(b, m.cfg.Key, path.Key)
	if err != nil || len(path.Hops) < 2 || !m.cfg.Forwards {
		return path, nil, ErrOwnPath
	}
	data, err := u.Open(path.Hops[0].Data)
	if err != nil {
		return path, nil, ErrOwnPath
	}
	var next ln.NodeID
	if data.Next != nil {
		next = *data.Next
	} else if data.Channel != nil {
		if next = m.publicPeer(*data.Channel); next == (ln.NodeID{}) {
			next, _ = m.cfg.PeerOf(ctx, *data.Channel)
		}
	}
	if next == (ln.NodeID{}) || next == m.self {
		return path, nil, ErrOwnPath
	}
	return ln.BlindedPath{Introduction: ln.Waypoint{Node: next}, Key: u.NextKey(b, data), Hops: path.Hops[1:]}, data, nil
}

// wrap makes the message for a route's first node. With no secret, it has no reply path.
func (m *Messenger) wrap(b *curve.Batch, route []ln.NodeID, path ln.BlindedPath, secret *nonce, content onion.Content) (*lnwire.OnionMessage, error) {
	if secret != nil {
		back, err := m.replyPath(b, route, len(path.Hops) == 1, *secret)
		if err != nil {
			return nil, err
		}
		content.ReplyPath = &back
	}
	last := len(route) - 1
	path.Introduction = ln.Waypoint{Node: route[last]}
	whole, err := onion.Prepend(b, curve.NewSecret(rand.Reader), route[:last], path)
	if err != nil {
		return nil, err
	}
	return onion.BuildMessage(b, curve.NewSecret(rand.Reader), &whole, content)
}

// replyPath is a route reversed, since some recipients dial nobody to answer. It begins at the route's last node or, if that is
// the recipient, at the node before.
func (m *Messenger) replyPath(b *curve.Batch, route []ln.NodeID, endsAtRecipient bool, secret nonce) (ln.BlindedPath, error) {
	back := append([]ln.NodeID{m.self}, route...)
	if endsAtRecipient {
		back = back[:len(back)-1]
	}
	slices.Reverse(back)
	pathID := append(binary.BigEndian.AppendUint16(nil, uint16(m.machine())), secret[:]...)
	return onion.MessagePath(b, curve.NewSecret(rand.Reader), back, &onion.HopData{PathID: pathID})
}

func (m *Messenger) machine() int {
	if m.cfg.Cluster == nil {
		return 0
	}
	return m.cfg.Cluster.Self
}

// receive takes a message that ends at this node. A reply comes to whichever machine has the peer's link, and goes on
// unopened to the one that waits for it. Any other message but an invoice request is ignored.
func (m *Messenger) receive(message *lnwire.OnionMessage, peeled *onion.PeeledMessage, from sender) {
	fromPeer := from != us
	if fromPeer {
		m.received.Add(1)
	}
	if content := peeled.Content; content.Type == onion.InvoiceRequest && content.ReplyPath != nil && m.cfg.Answer != nil && fromPeer {
		m.countLoss(m.serve(func() { m.answer(from.peer, peeled) }))
		return
	}
	id := peeled.Data.PathID
	if len(id) != pathIDSize {
		return
	}
	if machine := int(binary.BigEndian.Uint16(id)); machine != m.machine() {
		if fromPeer && m.cfg.Cluster != nil {
			m.countLoss(m.sendToMachine(machine, parcel{from: us, to: m.self, message: message}))
		}
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if a := m.replies[nonce(id[2:])]; a != nil {
		offer(a.replies, Reply{peeled.Content, a.recipient})
	}
}
