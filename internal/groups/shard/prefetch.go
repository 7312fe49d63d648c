package shard

import (
	"iter"
	"slices"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/mail"
	"harborlane.example/spliced/internal/htlcswitch"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/peer"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// A hub's channels fit no cache, and one that is read field by field waits for memory some thirty times.
// So a Step first asks for all that it will use, one level of pointers at a time, and waits once for each
// level. It asks again after each of the curve's turns, which push about half of it out. Nothing here
// changes a result. See journal/cache-misses.md.

// warmEvents is for the shard itself, and what it needs to queue these events.
func (s *shard) warmEvents(events []any) {
	prefetch.Value(s)
	for _, event := range events {
		prefetch.Behind(event)
	}
	prefetch.Value(s.htlcSwitch)
	s.box.Prefetch()
	for _, event := range events {
		switch e := event.(type) {
		case *peer.Received:
			prefetch.Behind(e.Link)
			prefetch.Slice(e.Messages)
		case *group.Message:
			s.box.PrefetchLink(e)
		}
	}
	for _, event := range events {
		switch e := event.(type) {
		case *peer.Received:
			prefetch.Value(s.peers[e.Link.Peer()])
			for _, m := range e.Messages {
				prefetch.Behind(m)
			}
		case *group.Message:
			mail.PrefetchLetters(e)
		}
	}
}

// warmArrivals is for the channels that messages and letters are about.
func (s *shard) warmArrivals(arrivals []arrival) {
	const fewChannels = 4 // of one peer, whose messages may be about any of them
	list := s.warming
	for _, a := range arrivals {
		if a.peer != nil {
			if len(a.peer.unread) != 1 || !onlyAsks(a.peer.unread[0]) {
				list = append(list, a.peer.channels[:min(len(a.peer.channels), fewChannels)]...)
			}
			continue
		}
		for _, letter := range mail.Letters(a.mail) {
			if e := s.table.Loaded(htlcswitch.ChannelOf(letter)); e != nil {
				list = append(list, e)
			}
		}
	}
	list = distinct(list)
	warm(list)
	s.warming = emptied(list)
}

// distinct drops the repeats from a list, since a busy channel has many letters.
func distinct(list []*entry) []*entry {
	prefetch.All(list)
	kept := list[:0]
	for _, e := range list {
		if !e.isRepeat {
			e.isRepeat, kept = true, append(kept, e)
		}
	}
	for _, e := range kept {
		e.isRepeat = false
	}
	clear(list[len(kept):])
	return kept
}

// warmChannels is for a look at the channels.
func warmChannels(list []*entry) {
	prefetch.All(list)
	for _, e := range list {
		prefetch.First(e.Channel)
		prefetch.First(e.remote)
	}
	for _, e := range list {
		prefetch.Value(e.Channel)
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

// warm is for channels that will be given input, advanced and saved.
func warm(list []*entry) {
	warmChannels(list)
	for _, e := range list {
		prefetch.Value(e.remote)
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
