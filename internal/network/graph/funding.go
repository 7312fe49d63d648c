package graph

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
)

const (
	// minDepth is the confirmations that a public channel needs.
	minDepth = 6
	// Up to maxHeld messages wait for the chain, each for up to holdFor. One peer's share has room for a whole answer to a query.
	maxHeld        = 10_000
	maxHeldForPeer = 3_000
	holdFor        = 10 * time.Minute
	maxLookups     = 4
	retryLookup    = 5 * time.Second
)

// fundings holds the announcements whose signatures are good until the chain has been asked about them, and the
// messages that depend on those. Only the verifier's goroutine uses it.
type fundings struct {
	graph   *Graph
	blocks  map[int32]*awaitedBlock
	nodes   map[ln.NodeID]*awaitedNode
	held    int
	lookups int // under way
	answers chan lookup
	warning rate.Sometimes
}

// awaitedBlock gathers the channels of one height, which share a look-up.
type awaitedBlock struct {
	channels map[ln.ShortID]*awaitedChannel
	asking   bool
	retryAt  time.Time
}

type awaitedChannel struct {
	since time.Time
	// Anyone can sign an announcement for any id, so all are kept until the chain shows which has the funding's keys.
	announcements, updates []received
}

type awaitedNode struct {
	channels      int // awaited announcements that name it
	announcements []received
}

type lookup struct {
	height  int32
	ids     []ln.ShortID
	outputs []chain.PlacedOutput
	err     error
}

func newFundings(g *Graph) *fundings {
	return &fundings{
		graph: g, blocks: map[int32]*awaitedBlock{}, nodes: map[ln.NodeID]*awaitedNode{},
		answers: make(chan lookup, maxLookups), warning: rate.Sometimes{Interval: holdFor},
	}
}

func (f *fundings) channel(id ln.ShortID) *awaitedChannel {
	if b := f.blocks[id.Height()]; b != nil {
		return b.channels[id]
	}
	return nil
}

// awaits reports whether the same announcement is already waiting.
func (f *fundings) awaits(m *lnwire.ChannelAnnouncement) bool {
	c := f.channel(m.ShortID)
	return c != nil && slices.ContainsFunc(c.announcements, func(r received) bool {
		other := r.decoded.(*lnwire.ChannelAnnouncement)
		return other.Nodes == m.Nodes && other.FundingKeys == m.FundingKeys
	})
}

func (f *fundings) hasRoom(from *inbox) bool {
	return from == f.graph.own || f.held < maxHeld && from.held.Load() < maxHeldForPeer
}

// hold adds a message to a list, or drops it.
func (f *fundings) hold(list *[]received, r received) {
	if !f.hasRoom(r.from) {
		f.drop(r)
		return
	}
	*list = append(*list, r)
	f.held += r.weight()
	r.from.held.Add(int32(r.weight()))
}

func (f *fundings) drop(r received) {
	f.graph.counts.dropped.Add(1)
	r.from.lost.Store(true)
}

// release empties a list, and returns what it held.
func (f *fundings) release(list *[]received) []received {
	released := *list
	*list = nil
	for _, r := range released {
		f.held -= r.weight()
		r.from.held.Add(-int32(r.weight()))
	}
	return released
}

func (f *fundings) await(r received) {
	if !f.hasRoom(r.from) {
		f.drop(r)
		return
	}
	m := r.decoded.(*lnwire.ChannelAnnouncement)
	height := m.ShortID.Height()
	if f.blocks[height] == nil {
		f.blocks[height] = &awaitedBlock{channels: map[ln.ShortID]*awaitedChannel{}}
	}
	if f.channel(m.ShortID) == nil {
		f.blocks[height].channels[m.ShortID] = &awaitedChannel{since: time.Now()}
	}
	if r.due = height <= f.deepEnough(); r.due {
		r.from.due.Add(1)
	}
	f.hold(&f.channel(m.ShortID).announcements, r)
	for _, id := range m.Nodes {
		if f.nodes[id] == nil {
			f.nodes[id] = &awaitedNode{}
		}
		f.nodes[id].channels++
	}
}

// remove returns a channel's announcements, and the messages that should now be judged again.
func (f *fundings) remove(id ln.ShortID) (announcements, dependents []received) {
	b := f.blocks[id.Height()]
	c := b.channels[id]
	delete(b.channels, id)
	if len(b.channels) == 0 {
		delete(f.blocks, id.Height())
	}
	announcements, dependents = f.release(&c.announcements), f.release(&c.updates)
	for _, r := range announcements {
		if r.due {
			r.from.due.Add(-1)
		}
		for _, end := range r.decoded.(*lnwire.ChannelAnnouncement).Nodes {
			n := f.nodes[end]
			n.channels--
			dependents = append(dependents, f.release(&n.announcements)...)
			if n.channels == 0 {
				delete(f.nodes, end)
			}
		}
	}
	return announcements, dependents
}

func (f *fundings) deepEnough() (height int32) { return f.graph.cfg.Blocks.Tip().Height - minDepth + 1 }

// lookUp starts as many look-ups as may run.
func (f *fundings) lookUp(ctx context.Context) {
	deepEnough, now := f.deepEnough(), time.Now()
	for height, b := range f.blocks {
		if f.lookups == maxLookups {
			return
		}
		if b.asking || height > deepEnough || now.Before(b.retryAt) {
			continue
		}
		b.asking = true
		f.lookups++
		l := lookup{height: height, ids: slices.Collect(maps.Keys(b.channels))}
		f.graph.running.Go(func() {
			l.outputs, l.err = f.graph.cfg.Index.OutputsAt(ctx, l.height, l.ids)
			if l.err != nil {
				sleep(ctx, time.Second) // A server that is down is not asked for thousands of heights at full speed.
			}
			f.answers <- l
		})
	}
}

// finish adds the channels that a look-up has found, and returns the messages that waited for it.
func (f *fundings) finish(l lookup) (dependents []received) {
	f.lookups--
	b := f.blocks[l.height]
	b.asking = false
	if l.err != nil {
		b.retryAt = time.Now().Add(retryLookup)
		f.graph.counts.failedLookups.Add(1)
		f.warning.Do(func() {
			f.graph.cfg.Log.Warn("cannot look up a public channel's funding; the chain server must not be pruned", "height", l.height, "error", l.err)
		})
		return nil
	}
	for i, id := range l.ids {
		announcements, waiting := f.remove(id)
		dependents = append(dependents, waiting...)
		for _, r := range announcements {
			f.compare(r, l.outputs[i])
		}
	}
	return dependents
}

func (f *fundings) compare(r received, funding chain.PlacedOutput) {
	m := r.decoded.(*lnwire.ChannelAnnouncement)
	switch {
	case funding.NoTransaction:
		f.graph.store.Checked(m.ShortID, false, m.ShortID.Height())
		f.graph.reject(r)
	case !funding.Unspent:
		f.graph.store.Checked(m.ShortID, false, m.ShortID.Height())
		f.graph.counts.ignored.Add(1)
		r.from.penalize(closedPenalty)
	case !bytes.Equal(funding.Script, bolt3.FundingOutput(m.FundingKeys[0], m.FundingKeys[1])):
		f.graph.reject(r)
	default:
		f.graph.accept(record{Message: r.data, Funding: funding.OutPoint, Capacity: funding.Amount}, r)
	}
}

// expire gives up on the announcements that have waited too long, but for ours, which no query would bring back.
func (f *fundings) expire() (dependents []received) {
	ours := func(r received) bool { return r.from == f.graph.own }
	for _, b := range f.blocks {
		for id, c := range b.channels {
			if b.asking || time.Since(c.since) < holdFor || slices.ContainsFunc(c.announcements, ours) || slices.ContainsFunc(c.updates, ours) {
				continue
			}
			announcements, waiting := f.remove(id)
			dependents = append(dependents, waiting...)
			for _, r := range announcements {
				f.drop(r)
			}
		}
	}
	return dependents
}
