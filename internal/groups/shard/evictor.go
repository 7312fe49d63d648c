package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/groups/shard/paging"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
)

const (
	// defaultEvictAfter outlasts the return of a failed machine's peers, and the short-lived limits on a peer.
	defaultEvictAfter = 12 * time.Second
	// A shard has memory for channelsPerLink for each connected peer. Many of the others will soon return, and to decode a channel
	// costs as much as a payment. The first fewLinks do not count, since a shard with so few has no CPU to save.
	channelsPerLink, fewLinks = 4, 4
	// A new leader must decode every channel that is not evicted, which takes about 70 ms for mostUnevicted. Beyond that number
	// a peer is evicted once it has been offline for evictGap, and the cache keeps it in memory. See journal/early-eviction.md.
	mostUnevicted = 1024
	// EvictAtOnce is the Config.EvictAfter that evicts an idle peer at the end of every Step. EvictToCache
	// does the same, but has the cache keep the peer as usual.
	EvictAtOnce, EvictToCache time.Duration = -1, -2
	// A Step evicts at most evictBatch peers. It waits evictGap for others to join the first.
	evictBatch = 128
	evictGap   = time.Second
)

// eviction is the evictor's note on one peer.
type eviction struct {
	// used is when one of its channels was last saved while it was offline.
	used           time.Time
	queued, denied bool
}

// evictor is the service that takes offline peers out of the table, once none of their channels has anything to do.
type evictor struct {
	*host
	// links counts the connected peers.
	links int
	// queue is in order of time.
	queue []candidate
	// denied holds the peers that could not be evicted. They are tried again after the next block.
	denied []*remote
}

type candidate struct {
	*remote
	since time.Time
}

func (s *evictor) start(r *service.Registry) {
	r.OnBlock(s.block)
	r.OnStep(service.Finish, s.tick)
}

// note is shown the peer of each channel that has been saved.
func (s *evictor) note(r *remote) {
	if r.link == nil {
		r.eviction.used = s.shared.Now
		s.enqueue(r)
	}
}

// pinned reports whether a peer stays in memory whatever its channels do.
func (s *evictor) pinned(r *remote) bool {
	return r.link != nil || len(r.addrs) > 0 || s.Named.Has(r.id) || s.keepsAll()
}

// keepsAll reports whether no channel may be evicted. Those of a node with no reserve raise alarms when the feerate rises.
// A light phone must name their scripts, and a watchtower must hear of each in every run.
func (s *host) keepsAll() bool { return s.shared.Unreserved() || s.light() || s.Tower != nil }

func (s *evictor) enqueue(r *remote) {
	if !r.eviction.queued && !s.pinned(r) {
		r.eviction.queued, s.queue = true, append(s.queue, candidate{r, s.shared.Now})
	}
}

func (s *evictor) block(*chain.Block) (changed bool) {
	for _, r := range s.denied {
		r.eviction.denied = false
		s.enqueue(r)
	}
	s.denied = nil
	return false
}

// tick evicts, and then has the cache keep what there is memory for.
func (s *evictor) tick() (wake time.Time) {
	room, keep := s.room(), defaultEvictAfter
	if s.EvictAfter != 0 && s.EvictAfter != EvictToCache {
		room, keep = 0, 0
	}
	wake = s.evictDue()
	return group.Sooner(wake, s.pager.cache.trim(room-s.table.Len(), s.shared.Now, keep))
}

// room is how many channels the shard has memory for.
func (s *evictor) room() int { return channelsPerLink * max(s.links-fewLinks, 0) }

// patience says how long a peer must have been offline to be evicted now, if any is to be.
func (s *evictor) patience() (after time.Duration, evicts bool) {
	switch channels := s.table.Len(); {
	case s.EvictAfter != 0:
		return s.EvictAfter, true
	case channels > mostUnevicted && s.shared.Now.Sub(s.started).Abs() >= defaultEvictAfter:
		return evictGap, true
	default:
		return defaultEvictAfter, channels > min(s.room(), mostUnevicted)
	}
}

func (s *evictor) evictDue() (wake time.Time) {
	now := s.shared.Now
	for range evictBatch {
		if len(s.queue) == 0 {
			s.queue = nil
			return wake
		}
		after, evicts := s.patience()
		if !evicts {
			return wake
		}
		first := s.queue[0]
		if now.Sub(first.since).Abs() < after {
			return first.since.Add(after + evictGap)
		}
		s.queue[0], first.eviction.queued = candidate{}, false
		s.queue = s.queue[1:]
		switch r := first.remote; {
		case s.pinned(r) || len(r.channels) == 0:
		case now.Sub(r.eviction.used).Abs() < after:
			s.enqueue(r)
		default:
			s.tryEvict(r)
		}
	}
	return now
}

// busy reports whether a service holds something for an offline peer that its Record would lose.
func (s *evictor) busy(r *remote) bool {
	now := s.shared.Now
	return len(r.parked) > 0 || len(r.unread) > 0 || r.recovery.Busy() || r.pace.owes(now.Add(-paceCredit/2)) || r.resting(now) ||
		slices.ContainsFunc(r.lapses, func(l lapse) bool { return l.recent(now) }) ||
		slices.ContainsFunc(r.channels, func(e *entry) bool { return e.isTouched || len(e.bumps) > 0 })
}

func (s *evictor) tryEvict(r *remote) {
	record, memos := r.limits(), make([]recovery.Memo, 0, len(r.channels))
	evictable := !s.busy(r)
	for i := 0; evictable && i < len(r.channels); i++ {
		var summary channel.Summary
		summary, evictable = channel.Summarize(r.channels[i].Channel)
		record.Channels, memos = append(record.Channels, summary), append(memos, channel.Suspend(r.channels[i].Channel))
	}
	evicted := evictable && s.pager.evicted.Evict(r.id, record, memos)
	switch {
	case evicted:
		s.pager.cache.put(&cachedPeer{remote: r, entries: s.table.Evict(r), record: record})
		s.peers.tidy(r)
	case !r.eviction.denied:
		r.eviction.denied, s.denied = true, append(s.denied, r)
	}
}

// limits begins a peer's Record.
func (r *remote) limits() *paging.Record {
	kept, sent := r.recovery.BlobQuotas()
	return &paging.Record{
		BlobsKept: paging.Usage(kept), BlobsSent: paging.Usage(sent),
		ShortExpiries: paging.Usage{Height: r.shortExpiries.since, Count: r.shortExpiries.count}, LastShortfall: r.fellShort,
	}
}

func (r *remote) restoreLimits(from *paging.Record) {
	r.recovery.SetBlobQuotas(channels.BlobQuota(from.BlobsKept), channels.BlobQuota(from.BlobsSent))
	r.shortExpiries = shortExpiries{since: from.ShortExpiries.Height, count: from.ShortExpiries.Count}
	r.fellShort = from.LastShortfall
}
