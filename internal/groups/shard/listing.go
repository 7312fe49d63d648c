package shard

import (
	"bytes"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/paging"
	"harborlane.example/spliced/internal/protocol/channel"
)

// This file merges what is in memory with what is evicted. A listing reads an evicted channel, but does not load it.

// candidates visits, in order of alias, the fewest live channels among which a request's are sure to be.
func (s *queries) candidates(r *op.ListChannels) iter.Seq[*channel.Channel] {
	var aliases []ln.ShortID
	add := func(entries iter.Seq[*entry], match func(*entry) bool) {
		for e := range entries {
			if match(e) {
				aliases = append(aliases, e.alias)
			}
		}
	}
	switch {
	case r.Alias != 0:
		aliases = append(aliases, r.Alias)
	case r.Requesting:
		add(slices.Values(s.table.Active()), func(e *entry) bool { return e.PeerRequest != nil })
	case r.Peer != ln.NodeID{}:
		aliases = s.aliasesOf(r.Peer)
	case r.Online:
		add(s.table.All(), (*entry).Online)
	case r.ID != ln.ChannelID{}:
		add(s.table.All(), func(e *entry) bool { return e.ID == r.ID })
		for stub := range s.pager.evicted.All {
			if stub.MayHave(r.ID) {
				aliases = append(aliases, stub.Alias)
			}
		}
	case r.Alarmed: // No evicted channel has an alarm.
		add(s.table.All(), func(e *entry) bool { return e.Listed() })
	default:
		return s.channelsWhere(r.After, func(idle channel.Idleness, local ln.Msat) bool { return r.Admits(idle.LastUsed, local) })
	}
	slices.Sort(aliases)
	return func(yield func(*channel.Channel) bool) {
		for _, alias := range aliases {
			if c := s.peek(alias); c != nil && !yield(c) {
				return
			}
		}
	}
}

// peek returns a live channel to look at, or nil.
func (s *queries) peek(alias ln.ShortID) *channel.Channel {
	if s.pager.evicted.Find(alias) != nil {
		return s.pager.decode(alias)
	}
	return s.table.Loaded(alias).orNil()
}

func (s *queries) aliasesOf(peer ln.NodeID) (aliases []ln.ShortID) {
	if r := s.peers[peer]; r != nil {
		for _, e := range r.channels {
			aliases = append(aliases, e.alias)
		}
	} else if record := s.pager.evicted.Record(peer); record != nil {
		for _, c := range record.Channels {
			aliases = append(aliases, c.Alias)
		}
	}
	return aliases
}

// channelsFrom visits all live channels in order, from an alias on.
func (s *host) channelsFrom(from ln.ShortID) iter.Seq[*channel.Channel] {
	return s.channelsWhere(from, func(channel.Idleness, ln.Msat) bool { return true })
}

// channelsWhere is channelsFrom, but reads an evicted channel only if it is wanted.
func (s *host) channelsWhere(from ln.ShortID, wanted func(idle channel.Idleness, local ln.Msat) bool) iter.Seq[*channel.Channel] {
	return func(yield func(*channel.Channel) bool) {
		loaded := s.table.From(from)
		for stub := range s.pager.evicted.From(from) {
			for ; len(loaded) > 0 && loaded[0].alias < stub.Alias; loaded = loaded[1:] {
				if !yield(loaded[0].Channel) {
					return
				}
			}
			if wanted(stub.Idleness, stub.Local) && !yield(s.pager.decode(stub.Alias)) {
				return
			}
		}
		for _, e := range loaded {
			if !yield(e.Channel) {
				return
			}
		}
	}
}

// peersAfter visits the peers whose ids are above after, in order.
func (s *queries) peersAfter(after []byte) iter.Seq[op.Peer] {
	return func(yield func(op.Peer) bool) {
		loaded := slices.DeleteFunc(s.peers.ids(), func(id ln.NodeID) bool { return bytes.Compare(id[:], after) <= 0 })
		for id, record := range paging.Evicted(s.env, after) {
			for ; len(loaded) > 0 && bytes.Compare(loaded[0][:], id[:]) < 0; loaded = loaded[1:] {
				if !yield(s.peers[loaded[0]].view(s.Named)) {
					return
				}
			}
			if !bytes.Equal(id[:], after) && !yield(op.Peer{ID: id, Channels: len(record.Channels)}) {
				return
			}
		}
		for _, id := range loaded {
			if !yield(s.peers[id].view(s.Named)) {
				return
			}
		}
	}
}
