package graph

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/network/peer"
)

const (
	// Gossip leaves at up to these many bytes a second, in writes of about writeSize. The machine's rate holds
	// once for its routing peers, and once for all others.
	linkOutputRate    = 1_000_000
	machineOutputRate = 4_000_000
	writeSize         = 16 << 10
	outputBurst       = writeSize + lnwire.MaxSize
	// congestedWait is the time between tries at a link that has too much unsent.
	congestedWait = 50 * time.Millisecond
	// maxStrangers is how many peers other than routing peers a machine serves gossip to.
	maxStrangers = 256
	// A shard is given up to this many of a routing peer's updates at once, and then a tenth of that each second.
	shardUpdateBurst = 1000
)

// link is the gossip of one connection. Most peers want none, and have no link.
type link struct {
	graph  *Graph
	conn   peer.GossipLink
	origin origin
	ctx    context.Context
	end    context.CancelFunc
	output *rate.Limiter

	// BOLT 7 allows one open query of each kind. More are dropped.
	rangeQueries chan *lnwire.QueryChannelRange
	idQueries    chan *lnwire.QueryShortChannelIDs
	filter       atomic.Pointer[lnwire.GossipTimestampFilter]

	// The rest is for routing peers.
	inbox        *inbox
	replies      chan lnwire.Message
	shardUpdates *rate.Limiter
	// lastForeign is the last channel between other nodes that the peer has announced. Only Take uses it.
	lastForeign ln.ShortID
}

// Joined implements peer.Gossiper.
func (g *Graph) Joined(conn peer.GossipLink) {
	if g.inboxes[conn.Peer()] != nil {
		g.linkOf(conn, true)
	}
}

// Left implements peer.Gossiper.
func (g *Graph) Left(conn peer.GossipLink) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.links[conn]
	if l == nil {
		return
	}
	l.end()
	delete(g.links, conn)
	if l.inbox == nil {
		g.strangers--
	}
}

// Routes implements peer.Gossiper.
func (g *Graph) Routes(id ln.NodeID) bool { return g.inboxes[id] != nil }

// linkOf returns nil if the connection has no link, and is to get none.
func (g *Graph) linkOf(conn peer.GossipLink, create bool) *link {
	g.mu.Lock()
	defer g.mu.Unlock()
	in := g.inboxes[conn.Peer()]
	if l := g.links[conn]; l != nil || !create || g.ctx.Err() != nil || in == nil && g.strangers == maxStrangers {
		return l
	}
	l := &link{
		graph: g, conn: conn, origin: newOrigin(), inbox: in, output: rate.NewLimiter(linkOutputRate, outputBurst),
		rangeQueries: make(chan *lnwire.QueryChannelRange, 1), idQueries: make(chan *lnwire.QueryShortChannelIDs, 1),
	}
	l.ctx, l.end = context.WithCancel(g.ctx)
	g.links[conn] = l
	if in == nil {
		g.strangers++
	} else {
		l.replies, l.shardUpdates = make(chan lnwire.Message, maxReplies), rate.NewLimiter(shardUpdateBurst/10, shardUpdateBurst)
		g.running.Go(l.sync)
	}
	g.running.Go(l.serve)
	return l
}

// Take implements peer.Gossiper.
func (g *Graph) Take(conn peer.GossipLink, data []byte) (forShard bool) {
	kind, _ := lnwire.TypeOf(data)
	in := g.inboxes[conn.Peer()]
	switch {
	case in != nil && !in.admit(len(data)):
		g.counts.dropped.Add(1)
	case kind == lnwire.TypeQueryChannelRange || kind == lnwire.TypeQueryShortChannelIDs || kind == lnwire.TypeGossipTimestampFilter:
		g.takeRequest(conn, data)
	case in == nil:
		return kind == lnwire.TypeChannelUpdate
	default:
		if l := g.linkOf(conn, false); l != nil {
			return l.takeNews(data)
		}
	}
	return false
}

func (g *Graph) takeRequest(conn peer.GossipLink, data []byte) {
	switch decoded, _ := lnwire.Decode(data); m := decoded.(type) {
	case *lnwire.QueryChannelRange:
		if l := g.linkOf(conn, true); l != nil {
			offer(l.rangeQueries, m)
		}
	case *lnwire.QueryShortChannelIDs:
		if l := g.linkOf(conn, true); l != nil && (m.Flags == nil || len(m.Flags) == len(m.ShortIDs)) {
			offer(l.idQueries, m)
		}
	case *lnwire.GossipTimestampFilter:
		if l := g.linkOf(conn, m.Range > 0); l != nil && m.Chain == g.cfg.Chain {
			l.filter.Store(m)
		}
	}
}

// takeNews handles all but a routing peer's requests.
func (l *link) takeNews(data []byte) (forShard bool) {
	switch decoded, _ := lnwire.Decode(data); m := decoded.(type) {
	case *lnwire.ReplyChannelRange, *lnwire.ReplyShortChannelIDsEnd:
		taken := offer(l.replies, m)
		if !taken {
			l.inbox.lost.Store(true)
		}
		return false
	case *lnwire.ChannelAnnouncement:
		if self := l.graph.cfg.Self; m.Nodes[0] != self && m.Nodes[1] != self {
			l.lastForeign = m.ShortID
		}
	case *lnwire.ChannelUpdate:
		forShard = l.mayConcernUs(m) && l.shardUpdates.Allow()
	}
	if len(data) > maxMessage {
		l.graph.counts.ignored.Add(1)
		return false
	}
	l.inbox.push(received{data: bytes.Clone(data), origin: l.origin})
	l.graph.arrived.Ring()
	return forShard
}

// mayConcernUs is true of every update that states the peer's terms for a channel with us, and of few others.
func (l *link) mayConcernUs(m *lnwire.ChannelUpdate) bool {
	peerIsSecond := bytes.Compare(l.inbox.peer[:], l.graph.cfg.Self[:]) > 0
	return (side(m) == 1) == peerIsSecond && m.ShortID != l.lastForeign && !l.graph.store.SurelyForeign(m.ShortID)
}

// offer sends a value if the channel has room.
func offer[T any](c chan<- T, value T) bool {
	select {
	case c <- value:
		return true
	default:
		return false
	}
}

// send returns when the connection has taken the messages, or has ended.
func (l *link) send(messages ...[]byte) {
	for len(messages) > 0 {
		count, size := 0, 0
		for ; count < len(messages) && size < writeSize; count++ {
			size += len(messages[count])
		}
		if l.pace(size) != nil {
			return
		}
		for !l.conn.SendGossip(messages[:count]) {
			if !sleep(l.ctx, congestedWait) {
				return
			}
		}
		messages = messages[count:]
	}
}

// pace waits until the link and the machine may do some bytes' worth of work. It fails only when the link has ended.
func (l *link) pace(size int) error {
	if err := l.output.WaitN(l.ctx, size); err != nil {
		return err
	}
	if l.inbox != nil {
		return l.graph.toRouters.wait(l.ctx, size)
	}
	return l.graph.toStrangers.wait(l.ctx, size)
}

// sharedOutput is a rate that links take in turn. Only the first in the queue has a reservation, since one that is
// cancelled is not refunded while others stand behind it, and links that have ended would leave a debt.
type sharedOutput struct {
	turn *semaphore.Weighted
	rate *rate.Limiter
}

func newSharedOutput() sharedOutput {
	return sharedOutput{semaphore.NewWeighted(1), rate.NewLimiter(machineOutputRate, outputBurst)}
}

func (o sharedOutput) wait(ctx context.Context, size int) error {
	if err := o.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer o.turn.Release(1)
	return o.rate.WaitN(ctx, size)
}
