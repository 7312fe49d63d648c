package shard

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/groups/shard/paging"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/recovery"
)

const (
	// defaultEvictAfter outlasts the return of a failed machine's peers, and the short-lived limits on a peer. It is no
	// longer because a new leader must decode every channel that was in memory.
	defaultEvictAfter = 12 * time.Second
	// EvictAtOnce is the Config.EvictAfter that evicts an idle peer at the end of every Step.
	EvictAtOnce time.Duration = -1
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

// evictor is the service that drops offline peers from memory, once none of their channels has anything to do.
type evictor struct {
	*host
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
	r.OnStep(service.Finish, s.evictDue)
}

// note is shown the peer of each channel that has been saved.
func (s *evictor) note(r *remote) {
	if r.link == nil {
		r.eviction.used = s.shared.Now
		s.enqueue(r)
	}
}

// pinned reports whether a peer stays in memory whatever its channels do. A node with no reserve keeps all, since
// its channels raise alarms when the feerate rises. So does a light phone, which must name their scripts.
func (s *evictor) pinned(r *remote) bool {
	return r.link != nil || len(r.addrs) > 0 || s.Named.Has(r.id) || s.shared.Unreserved() || s.light()
}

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

func (s *evictor) evictDue() (wake time.Time) {
	now, after := s.shared.Now, cmp.Or(s.EvictAfter, defaultEvictAfter)
	for range evictBatch {
		if len(s.queue) == 0 {
			s.queue = nil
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
	return len(r.parked) > 0 || len(r.unread) > 0 || r.deferredBlob != nil || r.disowned > 0 || r.pace.owes(now.Add(-paceCredit/2)) || r.resting(now) ||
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
		s.table.Evict(r)
		s.peers.tidy(r)
	case !r.eviction.denied:
		r.eviction.denied, s.denied = true, append(s.denied, r)
	}
}

// limits begins a peer's Record.
func (r *remote) limits() *paging.Record {
	return &paging.Record{
		BlobsKept: paging.Usage{Height: r.quota.height, Count: r.quota.used}, BlobsSent: paging.Usage{Height: r.sent.height, Count: r.sent.used},
		ShortExpiries: paging.Usage{Height: r.shortExpiries.since, Count: r.shortExpiries.count}, LastShortfall: r.fellShort,
	}
}

func (r *remote) restoreLimits(from *paging.Record) {
	r.quota = blobQuota{height: from.BlobsKept.Height, used: from.BlobsKept.Count}
	r.sent = blobQuota{height: from.BlobsSent.Height, used: from.BlobsSent.Count}
	r.shortExpiries = shortExpiries{since: from.ShortExpiries.Height, count: from.ShortExpiries.Count}
	r.fellShort = from.LastShortfall
}
