package graph

import (
	"math"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// ownEvery is the time between batches of gossip about our own channels.
const ownEvery = time.Second

var everything = &lnwire.GossipTimestampFilter{Range: math.MaxUint32}

// serve answers a peer's queries, and sends it news. Gossip about our own channels goes whatever its filter says.
func (l *link) serve() {
	var (
		filter      *lnwire.GossipTimestampFilter
		own, others cursor
		relayed     time.Time
	)
	for tick := time.Tick(ownEvery); ; {
		select {
		case <-l.ctx.Done():
			return
		case q := <-l.rangeQueries:
			l.answerRange(q)
		case q := <-l.idQueries:
			l.answerIDs(q)
		case now := <-tick:
			own = l.relay(own, true, everything)
			latest := l.filter.Load()
			if latest == nil || now.Sub(relayed).Round(ownEvery) < l.graph.cfg.RelayEvery {
				continue
			}
			if latest != filter {
				filter, others = latest, 0
			}
			others, relayed = l.relay(others, false, filter), now
		}
	}
}

// relay sends what has changed after a cursor, and returns the next. Nodes go last, since a peer ignores one whose channels it lacks.
func (l *link) relay(after cursor, own bool, filter *lnwire.GossipTimestampFilter) cursor {
	wanted := func(m *message) bool { return m.own == own && m.origin != l.origin && passes(m, filter) }
	end := l.sendEach(after, func(m *message) bool { return m.channel != nil && wanted(m) })
	l.sendEach(after, func(m *message) bool { return m.channel == nil && m.number <= end && wanted(m) })
	return end
}

func (l *link) sendEach(after cursor, wanted func(*message) bool) cursor {
	for more := true; more && l.ctx.Err() == nil; {
		var batch [][]byte
		after, more = l.graph.store.Read(after, func(m *message) {
			if wanted(m) {
				batch = append(batch, m.data)
			}
		})
		l.send(batch...)
		if more && len(batch) == 0 {
			_ = l.pace(readBatch) // Reading the whole graph for nothing is not free either.
		}
	}
	return after
}

// passes gives an announcement the timestamps of its updates.
func passes(m *message, filter *lnwire.GossipTimestampFilter) bool {
	if m.kind() == lnwire.TypeChannelAnnouncement {
		return m.channel.relayable() && (passes(&m.channel.updates[0], filter) || passes(&m.channel.updates[1], filter))
	}
	return len(m.data) > 0 && filter.Covers(m.timestamp)
}
