package node

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/groupkit/forwards/archive"
)

// A search goes on without a shard that has not answered in shardPatience, or an archive that has not in archivePatience.
const shardPatience, archivePatience = 5 * time.Second, 15 * time.Second

var errNoArchive = op.Errorf(op.Unsupported, "this node keeps no history of forwards; a hub does, unless history.keep_days is 0")

// ForwardSearch asks for a page of the history of forwards.
type ForwardSearch struct {
	forwards.Query
	// Peer, if set, stands for all the channels that it has or has had.
	Peer ln.NodeID
}

// ForwardPage is newest first.
type ForwardPage struct {
	Entries []forwards.Entry
	// Peers has the peer of each of their channels that is known.
	Peers map[ln.ShortID]ln.NodeID
	// Next is nil on the last page.
	Next *forwards.Position
	// KeptFrom is where the history begins, by the settings.
	KeptFrom time.Time
	// Gaps are the times of this page in which a match may be missing. Unanswered lists the machines that might have filled them.
	Gaps       forwards.Spans
	Unanswered []int
	// InFlight has the HTLCs that have not ended. Only the first page of a search by hash, peer or channel has them, if it asks for no status or end.
	InFlight op.HTLCs
}

func (n *Node) serveForwards(running context.Context) {
	if a := n.cfg.Forwards; a != nil {
		n.cfg.Host.Side(mesh.Forwards).Handle(func(conn net.Conn) { a.Serve(running, conn) })
		n.cfg.Host.Side(mesh.OldForwards).Handle(func(conn net.Conn) { a.Lend(running, conn) })
		go n.keepArchiveWhole(running)
	} else {
		n.cfg.Host.Side(mesh.Forwards).Handle(archive.Decline)
	}
	go n.watchDrainedArchives(running)
}

// Forwards searches the archives of all machines.
func (n *Node) Forwards(ctx context.Context, r *ForwardSearch) (*ForwardPage, error) {
	switch {
	case n.cfg.Forwards == nil:
		return nil, errNoArchive
	case r.Limit < 1:
		return nil, op.BadField("page_size", "must be at least 1")
	case r.Peer != ln.NodeID{} && len(r.Channels) > 0:
		return nil, op.BadField("channel", "cannot be given together with node_id")
	}
	q, page := r.Query, &ForwardPage{KeptFrom: time.Now().Add(-n.cfg.Forwards.KeepFor())}
	// One more than the page shows whether another follows.
	q.From, q.Limit = max(q.From, forwards.StampOf(page.KeptFrom)), q.Limit+1
	if r.Peer != (ln.NodeID{}) {
		channels, err := n.ListChannels(ctx, &op.ListChannels{Peer: r.Peer})
		if err != nil || len(channels) == 0 {
			return page, err
		}
		for _, c := range channels {
			q.Channels = append(q.Channels, c.Alias)
		}
	}
	// A payment that ends meanwhile is then in both lists, and not in neither.
	if (q.Hash != ln.Hash{} || len(q.Channels) > 0) && q.Before == nil && q.Until == 0 && !q.OnlySettled && !q.OnlyFailed {
		page.InFlight = *n.inFlight(ctx, q.Hash, q.Channels)
	}
	// The heads come first: once a leader has named a batch, its machine's archive has been given it.
	heads := n.forwardHeads(ctx)
	found, unanswered := n.searchArchives(ctx, q, heads)
	page.Entries = found.Entries
	if len(found.Entries) > r.Limit {
		page.Entries, page.Next = found.Entries[:r.Limit], &found.Entries[r.Limit-1].Position
		q.From = page.Next.At
	}
	page.Gaps, page.Peers = found.Gaps(&q, heads), n.peersOf(ctx, page.Entries)
	if len(page.Gaps) > 0 {
		page.Unanswered = unanswered
	}
	return page, ctx.Err()
}

// forwardHeads takes a shard that does not answer to have forwarded just now.
func (n *Node) forwardHeads(ctx context.Context) map[group.Index]forwards.Stamp {
	shards := slices.Compact(slices.Sorted(slices.Values(append(n.shards(), n.slots().Owners()...))))
	return n.headsOf(ctx, shards, func(error) forwards.Stamp { return forwards.StampOf(time.Now()) })
}

func (n *Node) headsOf(ctx context.Context, shards []group.Index, unanswered func(error) forwards.Stamp) map[group.Index]forwards.Stamp {
	ctx, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	return gather(shards, func(shard group.Index) forwards.Stamp {
		head, err := call[forwards.Head](ctx, n, shard, &forwards.GetHead{})
		if err != nil {
			return unanswered(err)
		}
		return head.Through
	})
}

// searchArchives ends as soon as the answers leave no gap, so that a machine which is away costs no time.
func (n *Node) searchArchives(ctx context.Context, q forwards.Query, heads map[group.Index]forwards.Stamp) (_ *forwards.Found, unanswered []int) {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	unanswered = []int{n.cfg.Host.Self()}
	if n.clustered {
		unanswered = append(unanswered, n.cfg.Host.Side(mesh.Forwards).Others()...)
	}
	slices.Sort(unanswered)
	type answer struct {
		machine int
		found   *forwards.Found
		err     error
	}
	answers := make(chan answer, len(unanswered))
	for _, machine := range unanswered {
		go func() {
			found, err := n.searchArchive(ctx, machine, &q)
			answers <- answer{machine, found, err}
		}()
	}
	all := &forwards.Found{Coverage: forwards.Coverage{}}
	for range cap(answers) {
		a := <-answers
		if a.err != nil || a.found.Off {
			continue
		}
		all.Merge(a.found, q.Limit)
		unanswered = slices.DeleteFunc(unanswered, func(machine int) bool { return machine == a.machine })
		if len(all.Gaps(&q, heads)) == 0 {
			break
		}
	}
	return all, unanswered
}

func (n *Node) searchArchive(ctx context.Context, machine int, q *forwards.Query) (*forwards.Found, error) {
	if machine == n.cfg.Host.Self() {
		if n.cfg.Forwards == nil {
			return &forwards.Found{Off: true}, nil
		}
		return n.cfg.Forwards.Search(ctx, q)
	}
	conn, err := n.cfg.Host.Side(mesh.Forwards).Dial(ctx, machine)
	if err != nil {
		return nil, err
	}
	return archive.Ask(ctx, conn, q)
}

// peersOf gives the zero id for what is no channel of ours, and for a channel whose shard does not answer.
func (n *Node) peersOf(ctx context.Context, entries []forwards.Entry) map[ln.ShortID]ln.NodeID {
	ctx, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	aliases := map[ln.ShortID]bool{}
	for _, e := range entries {
		aliases[e.In], aliases[e.Out] = true, true
	}
	return gather(slices.Collect(maps.Keys(aliases)), func(alias ln.ShortID) ln.NodeID {
		if c, err := n.Channel(ctx, alias); err == nil {
			return c.Peer
		}
		return ln.NodeID{}
	})
}

// gather is fanOut for questions that cannot fail.
func gather[K comparable, V any](keys []K, ask func(K) V) map[K]V {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxFanOut)
	answers := make(map[K]V, len(keys))
	for _, key := range keys {
		calls.Go(func() error {
			answer := ask(key)
			mu.Lock()
			defer mu.Unlock()
			answers[key] = answer
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	return answers
}
