package graph

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/network/route"
)

const (
	// maxSearches is how many searches may wait.
	maxSearches = 2048
	// roomLag is ample for a change in one of our channels to reach every machine's search.
	roomLag = 750 * time.Millisecond
	// Results are applied every learnEvery, together, because that holds up the searches.
	learnEvery = 50 * time.Millisecond
	// The other machines can collect up to maxResults, for up to resultLife. Older ones would be taken for fresh.
	maxResults = 4096
	resultLife = 10 * time.Second
)

// Router implements route.Finder. It searches on goroutines of its own, so that no shard waits for a search.
type Router struct {
	store             *store
	routes            *route.Graph
	synced            *atomic.Bool
	peers             []ln.NodeID
	searches, repeats chan search
	counts            searchCounters

	roomsMu sync.Mutex
	rooms   map[ln.NodeID]room

	// mu is never held for long, because shards take it.
	mu       sync.Mutex
	reported map[ln.NodeID][]ln.Msat // rooms that have not been applied
	results  []datedResult           // this machine's latest
	learned  cursor                  // the number of the last of them
}

type search struct {
	query *route.Query
	done  func([]route.Path, error)
	// repeatAt is set for a second try.
	repeatAt time.Time
}

type datedResult struct {
	route.Result
	at time.Time
}

// room is what each of our channels to a routing peer can send. The machine that leads the peer's shard keeps raising the version, so its word wins.
type room struct {
	Peer     ln.NodeID `cbor:"1,keyasint,omitzero"`
	Channels []ln.Msat `cbor:"2,keyasint,omitzero"`
	Version  int64     `cbor:"3,keyasint,omitzero"`
}

func newRouter(s *store, synced *atomic.Bool, peers []ln.NodeID) *Router {
	routes := s.routes
	for _, peer := range peers {
		routes.SetRoom(peer)
	}
	return &Router{
		store: s, routes: routes, synced: synced, peers: peers, searches: make(chan search, maxSearches), repeats: make(chan search, maxSearches),
		rooms: map[ln.NodeID]room{}, reported: map[ln.NodeID][]ln.Msat{},
	}
}

// Find implements route.Finder. A search that is waiting when the graph closes is never answered.
func (r *Router) Find(q *route.Query, done func([]route.Path, error)) {
	r.queue(r.searches, search{query: q, done: done})
}

func (r *Router) queue(queue chan<- search, s search) {
	queued := offer(queue, s)
	if !queued {
		r.counts.refused.Add(1)
		s.done(nil, route.ErrBusy)
	}
}

// Learn implements route.Finder.
func (r *Router) Learn(result route.Result) {
	result.Path.Hops, result.Policy = slices.Clone(result.Path.Hops), nil
	r.mu.Lock()
	defer r.mu.Unlock()
	r.results = append(r.results[max(0, len(r.results)+1-maxResults):], datedResult{result, time.Now()})
	r.learned++
}

// Ends implements route.Finder.
func (r *Router) Ends(channel ln.ShortID) (ends [2]ln.NodeID, known bool) {
	return r.store.Ends(channel)
}

// MessageRoutes is as for a route.Graph. It searches on the caller's goroutine.
func (r *Router) MessageRoutes(to ln.NodeID) [][]ln.NodeID { return r.routes.MessageRoutes(to) }

// SetRoom says what each of our channels to a routing peer can send. It keeps the list, and does not block.
func (r *Router) SetRoom(peer ln.NodeID, channels []ln.Msat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reported[peer] = channels
}

// run searches on up to half of the cores, which leaves the rest to the workers.
func (r *Router) run(ctx context.Context) {
	var searchers sync.WaitGroup
	defer searchers.Wait()
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		searchers.Go(func() { serveEach(ctx, r.searches, r.search) })
	}
	searchers.Go(func() {
		serveEach(ctx, r.repeats, func(s search) {
			sleep(ctx, time.Until(s.repeatAt))
			r.queue(r.searches, s)
		})
	})
	for applied := cursor(0); sleep(ctx, learnEvery); {
		var results []route.Result
		results, applied = r.resultsAfter(applied)
		r.merge(nil, results)
		r.applyReported()
	}
}

func serveEach(ctx context.Context, queue <-chan search, serve func(search)) {
	for {
		select {
		case s := <-queue:
			serve(s)
		case <-ctx.Done():
			return
		}
	}
}

// search tries once more if our own room may be why it fails. A part that has just failed, for one, has given back room that is not yet reported.
func (r *Router) search(s search) {
	began, synced, roomy := time.Now(), r.synced.Load(), r.everyPeerCanSend(s.query.Amount+s.query.FeeLimit)
	paths, err := r.routes.Find(s.query, began)
	r.counts.nanoseconds.Add(uint64(time.Since(began)))
	switch {
	case err == nil:
		r.counts.found.Add(1)
	case !roomy && s.repeatAt.IsZero():
		s.repeatAt = began.Add(roomLag)
		r.queue(r.repeats, s)
		return
	case !synced:
		r.counts.refused.Add(1)
		err = route.ErrNoGraph
	default:
		r.counts.notFound.Add(1)
	}
	s.done(paths, err)
}

func (r *Router) everyPeerCanSend(amount ln.Msat) bool {
	r.roomsMu.Lock()
	defer r.roomsMu.Unlock()
	return !slices.ContainsFunc(r.peers, func(peer ln.NodeID) bool {
		return !slices.ContainsFunc(r.rooms[peer].Channels, func(room ln.Msat) bool { return room >= amount })
	})
}

func (r *Router) resultsAfter(seen cursor) (results []route.Result, next cursor) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, result := range r.results[len(r.results)-int(min(r.learned-seen, cursor(len(r.results)))):] {
		if time.Since(result.at) < resultLife {
			results = append(results, result.Result)
		}
	}
	return results, r.learned
}

func (r *Router) applyReported() {
	r.mu.Lock()
	reported := maps.Clone(r.reported)
	clear(r.reported)
	r.mu.Unlock()

	r.roomsMu.Lock()
	defer r.roomsMu.Unlock()
	for peer, channels := range reported {
		r.setRoom(room{Peer: peer, Channels: channels, Version: max(r.rooms[peer].Version+1, time.Now().UnixMilli())})
	}
}

func (r *Router) merge(rooms []room, results []route.Result) {
	if len(results) > 0 {
		r.routes.Learn(time.Now(), results...)
	}
	r.roomsMu.Lock()
	defer r.roomsMu.Unlock()
	for _, theirs := range rooms {
		if theirs.Version > r.rooms[theirs.Peer].Version {
			r.setRoom(theirs)
		}
	}
}

// setRoom needs roomsMu.
func (r *Router) setRoom(latest room) {
	if !slices.Equal(latest.Channels, r.rooms[latest.Peer].Channels) {
		r.routes.SetRoom(latest.Peer, latest.Channels...)
	}
	r.rooms[latest.Peer] = latest
}

func (r *Router) allRooms() []room {
	r.roomsMu.Lock()
	defer r.roomsMu.Unlock()
	return slices.Collect(maps.Values(r.rooms))
}
