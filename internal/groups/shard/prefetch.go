package shard

import (
	"iter"
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/protocol/htlcswitch"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// A hub's channels fit no cache, and one that is read field by field waits for memory some thirty times.
// So a Step first asks for all that it will use, one level of pointers at a time, and waits once for each
// level. It asks again after a turn of the curve, which pushes about half of it out. Nothing here
// changes a result. See journal/cache-misses.md and journal/one-load-for-a-visit.md.

// warmEvents is for the shard itself, and what it needs to queue these events.
func (s *shard) warmEvents(events []any) {
	prefetch.Value(s)
	for _, event := range events {
		prefetch.Behind(event)
	}
	prefetch.Value(s.htlcSwitch)
	prefetch.Value(s.recovery)
	s.box.Prefetch()
	for _, event := range events {
		switch e := event.(type) {
		case *peer.Received:
			s.byLink.Prefetch(e.Link)
			prefetch.Slice(e.Messages)
		case *group.Message:
			s.box.PrefetchLink(e)
		}
	}
	for _, event := range events {
		switch e := event.(type) {
		case *peer.Received:
			s.linked(e.Link).prefetch()
			for _, m := range e.Messages {
				prefetch.Behind(m)
			}
		case *group.Message:
			mail.PrefetchLetters(e)
		}
	}
}

// warmInput is for the channels that the messages of some peers, and the letters among some arrivals, are about.
func (s *shard) warmInput(peers []*remote, arrivals []arrival) {
	for _, a := range arrivals {
		if a.mail != nil {
			for _, letter := range mail.Letters(a.mail) {
				s.table.byAlias.Prefetch(htlcswitch.ChannelOf(letter))
			}
		}
	}
	list := s.warming
	for _, r := range peers {
		if len(r.unread) != 1 || !onlyAsks(r.unread[0]) {
			list = append(list, r.likelyChannels()...)
		}
	}
	for _, a := range arrivals {
		if a.mail == nil {
			continue
		}
		for _, letter := range mail.Letters(a.mail) {
			if e := s.table.Loaded(htlcswitch.ChannelOf(letter)); e != nil {
				list = append(list, e)
			}
		}
	}
	s.warm(list)
	s.warming = emptied(list)
}

// likelyChannels are the first few, since a peer's messages may be about any.
func (r *remote) likelyChannels() []*entry {
	const few = 4
	return r.channels[:min(len(r.channels), few)]
}

// warmChecked is for the peers whose reading goes on now that the curve has checked a commitment.
func (s *shard) warmChecked(peers []*remote) {
	list := s.warming
	for _, r := range peers {
		list = append(list, r.checking)
		prefetch.Behind(r.unread[0])
	}
	s.warm(list)
	s.warming = emptied(list)
}

// warmWaiting is for the peers whose reading has waited for the curve in a coroutine, and is about to go on.
func (s *shard) warmWaiting(indexes []int) {
	list := s.warming
	for _, i := range indexes {
		s.readingNow[i].prefetch()
	}
	for _, i := range indexes {
		list = append(list, s.readingNow[i].likelyChannels()...)
	}
	s.warm(list)
	s.warming = emptied(list)
}

// warm is for channels that will be given input, advanced or saved. It skips those that are still in the cache, which is
// taken to last until the Step ends or waits for the curve.
func (s *shard) warm(list []*entry) {
	stay := uint32(s.liveness.steps)<<16 + s.shared.Curve.Waits()
	prefetch.Heads(list, 1)
	cold := s.cold
	for _, e := range list {
		if e.warmedIn != stay {
			e.warmedIn, cold = stay, append(cold, e)
		}
	}
	warm(cold)
	s.cold = emptied(cold)
}

// warmChannels is for a look at the channels.
func warmChannels(list []*entry) {
	prefetch.All(list)
	for _, e := range list {
		prefetch.First(e.Channel)
		prefetch.First(e.remote)
	}
	for _, e := range list {
		e.Prefetch()
	}
}

// warmed visits many channels, each soon after it was asked for.
func warmed(list []*entry) iter.Seq[*entry] {
	const atOnce = 16
	return func(yield func(*entry) bool) {
		for some := range slices.Chunk(list, atOnce) {
			warmChannels(some)
			if slices.ContainsFunc(some, func(e *entry) bool { return !yield(e) }) {
				return
			}
		}
	}
}

// warm loads channels with their peers and their HTLCs.
func warm(list []*entry) {
	warmChannels(list)
	for _, e := range list {
		e.remote.prefetch()
		e.PrefetchParts()
		prefetch.Value(e.remote.conn)
	}
	for _, e := range list {
		e.PrefetchLeaves()
	}
}

// shareInit has peers that say the same of themselves share one copy, which then stays in the cache.
func (s *shard) shareInit(m *lnwire.Init) *lnwire.Init {
	usual := s.usualInit
	if usual == nil || usual.Coordinator != m.Coordinator || usual.Version != m.Version || usual.Trampoline != m.Trampoline ||
		!usual.Features.Equal(m.Features) || !usual.GlobalFeatures.Equal(m.GlobalFeatures) {
		s.usualInit = &lnwire.Init{Features: m.Features, GlobalFeatures: m.GlobalFeatures, Coordinator: m.Coordinator, Version: m.Version, Trampoline: m.Trampoline}
	}
	return s.usualInit
}
