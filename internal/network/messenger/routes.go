package messenger

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/network/route"
)

// maxRoutes is the most that a hub names.
const maxRoutes = 4

// ErrOldHub fails a request of a node whose hubs find no routes for messages.
var ErrOldHub = errors.New("the hub does not pass on onion messages")

// routesTo lists the ways from this node to another, as lnwire.MessageRoutes has them. Any node may be a peer of another
// machine, or have only private channels, so the direct way is always among them.
func (m *Messenger) routesTo(to ln.Waypoint) (routes [][]ln.NodeID) {
	if to.Node == (ln.NodeID{}) && m.cfg.Graph != nil {
		ends, _ := m.cfg.Graph.Ends(to.Channel)
		to.Node = ends[to.Side&1]
	}
	direct := []ln.NodeID{to.Node}
	switch {
	case to.Node == ln.NodeID{}:
		return nil
	case to.Node == m.self:
		return [][]ln.NodeID{nil}
	case m.cfg.Graph == nil || m.cfg.Links.InitOf(to.Node) != nil:
		return [][]ln.NodeID{direct}
	}
	routes = m.cfg.Graph.MessageRoutes(to.Node)
	routes = routes[:min(len(routes), maxRoutes-1)]
	if !slices.ContainsFunc(routes, func(r []ln.NodeID) bool { return len(r) == 1 }) {
		routes = slices.Insert(routes, min(len(routes), tries-1), direct)
	}
	return routes
}

// findRoutes is routesTo for a request of ours. A node that does not forward asks the hubs that it is connected to, in turn.
// Only a first try makes do with an earlier answer.
func (m *Messenger) findRoutes(ctx context.Context, to ln.Waypoint, try int) ([][]ln.NodeID, error) {
	if m.cfg.Forwards || m.cfg.Links.InitOf(to.Node) != nil {
		return m.routesTo(to), nil
	}
	hubs := m.cfg.Links.Hubs()
	if len(hubs) == 0 {
		return m.routesTo(to), nil
	}
	hubs = slices.DeleteFunc(hubs, func(hub ln.NodeID) bool {
		init := m.cfg.Links.InitOf(hub)
		return init != nil && !init.Has(lnwire.MessageRouting)
	})
	if len(hubs) == 0 {
		return nil, ErrOldHub
	}
	return m.routesThrough(ctx, hubs[try%len(hubs)], to, try == 0), nil
}

// routesThrough lists the routes that begin at a hub.
func (m *Messenger) routesThrough(ctx context.Context, hub ln.NodeID, to ln.Waypoint, orKept bool) (routes [][]ln.NodeID) {
	if to.Node == hub {
		return [][]ln.NodeID{{hub}}
	}
	for _, beyond := range m.ask(ctx, subject{hub, to}, orKept) {
		whole := append([]ln.NodeID{hub}, beyond...)
		if len(whole) <= route.MaxHops && (to.Node == ln.NodeID{} || to.Node == whole[len(whole)-1]) {
			routes = append(routes, whole)
		}
	}
	return routes
}

const (
	// So many questions are kept, and their answers serve for so long.
	maxKeptRoutes = 256
	routesKeptFor = time.Minute
	// asksPerTry is how often a question is sent while no answer comes, since a busy hub drops some.
	asksPerTry = 5
)

// subject is what a hub is asked about.
type subject struct {
	hub ln.NodeID
	to  ln.Waypoint
}

// question is an ask_message_routes, which all who need its answer share.
type question struct {
	subject
	// done is closed when the answer has come, or the question has been given up. m.mu guards the rest until then.
	done     chan struct{}
	routes   [][]ln.NodeID
	answered time.Time
}

func (m *Messenger) ask(ctx context.Context, about subject, orKept bool) [][]ln.NodeID {
	m.mu.Lock()
	q := m.kept[about]
	stale := q != nil && !q.answered.IsZero() && (!orKept || len(q.routes) == 0 || time.Since(q.answered) >= routesKeptFor)
	if (q == nil || stale) && m.ctx.Err() == nil {
		if len(m.kept) >= maxKeptRoutes {
			clear(m.kept)
		}
		id := rand.Uint64()
		q = &question{subject: about, done: make(chan struct{})}
		m.asked[id], m.kept[about] = q, q
		m.running.Go(func() { m.pursue(id, q) })
	}
	m.mu.Unlock()
	if q == nil {
		return nil
	}
	select {
	case <-q.done:
		return q.routes
	case <-ctx.Done():
		return nil
	}
}

// pursue sends a question until it is answered, or gives it an empty answer.
func (m *Messenger) pursue(id uint64, q *question) {
	defer m.takeRoutes(q.hub, &lnwire.MessageRoutes{ID: id})
	for range asksPerTry {
		if !m.cfg.Links.SendOnionMessage(q.hub, &lnwire.AskMessageRoutes{ID: id, To: q.to}) {
			return
		}
		select {
		case <-time.After(m.cfg.RetryAfter / asksPerTry):
		case <-q.done:
			return
		case <-m.ctx.Done():
			return
		}
	}
}

func (m *Messenger) takeRoutes(hub ln.NodeID, answer *lnwire.MessageRoutes) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if q := m.asked[answer.ID]; q != nil && q.hub == hub {
		delete(m.asked, answer.ID)
		q.routes, q.answered = answer.Routes[:min(len(answer.Routes), maxRoutes)], time.Now()
		close(q.done)
	}
}
