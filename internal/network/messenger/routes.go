package messenger

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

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

// question is an ask_message_routes that waits for its answer.
type question struct {
	hub ln.NodeID
	id  uint64
}

// findRoutes is routesTo for a request of ours. A node that does not forward asks the hubs that it is connected to, in turn.
func (m *Messenger) findRoutes(ctx context.Context, to ln.Waypoint, try int) ([][]ln.NodeID, error) {
	if m.cfg.Forwards || to.Node == m.self || m.cfg.Links.InitOf(to.Node) != nil {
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
	hub := hubs[try%len(hubs)]
	var routes [][]ln.NodeID
	for _, beyond := range m.ask(ctx, hub, to) {
		whole := append([]ln.NodeID{hub}, beyond...)
		if len(whole) <= route.MaxHops && (to.Node == ln.NodeID{} || to.Node == whole[len(whole)-1]) {
			routes = append(routes, whole)
		}
	}
	return routes, nil
}

func (m *Messenger) ask(ctx context.Context, hub ln.NodeID, to ln.Waypoint) [][]ln.NodeID {
	q, answer := question{hub, rand.Uint64()}, make(chan [][]ln.NodeID, 1)
	defer await(m, m.asked, q, answer)()
	if !m.cfg.Links.SendOnionMessage(hub, &lnwire.AskMessageRoutes{ID: q.id, To: to}) {
		return nil
	}
	select {
	case routes := <-answer:
		return routes
	case <-ctx.Done():
		return nil
	}
}

func (m *Messenger) takeRoutes(q question, routes [][]ln.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	offer(m.asked[q], routes)
}

// await enters a waiter in one of m's tables, until forget is called.
func await[K comparable, V any](m *Messenger, table map[K]V, key K, waiter V) (forget func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	table[key] = waiter
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(table, key)
	}
}
