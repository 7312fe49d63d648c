package graph

import (
	"hash/crc32"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	// rangeBatch is how many channels fit one reply_channel_range, with timestamps and checksums.
	rangeBatch = 2500
	// maxHeight is the first that a short channel id cannot name.
	maxHeight = 1 << 24
	// queryCost is how many bytes of output a query counts for, beyond its answer.
	queryCost = 4 << 10
)

// listing is a channel as reply_channel_range describes it.
type listing struct {
	id                    ln.ShortID
	timestamps, checksums [2]uint32
	undated               bool // the peer gave no timestamps
}

// answerRange sends replies that cover the range with no gap, as lnd demands.
func (l *link) answerRange(q *lnwire.QueryChannelRange) {
	var options uint64
	if q.Options != nil {
		options = *q.Options
	}
	first, end := q.FirstBlock, uint64(q.FirstBlock)+uint64(q.Blocks)
	for from := ln.NewShortID(first, 0, 0); l.pace(queryCost) == nil; {
		var found []listing
		if q.Chain == l.graph.cfg.Chain && first < maxHeight {
			found = l.graph.store.List(from, end, rangeBatch+1)
		}
		reply := &lnwire.ReplyChannelRange{Chain: q.Chain, FirstBlock: first, Blocks: uint32(end - uint64(first)), Complete: len(found) <= rangeBatch}
		if !reply.Complete {
			from, found = found[rangeBatch].id, found[:rangeBatch]
			last := uint32(found[rangeBatch-1].id.Height())
			reply.Blocks, first = last+1-first, min(last+1, uint32(from.Height()))
		}
		for _, c := range found {
			reply.ShortIDs = append(reply.ShortIDs, c.id)
			if options&lnwire.WantTimestamps != 0 {
				reply.Timestamps = append(reply.Timestamps, c.timestamps)
			}
			if options&lnwire.WantChecksums != 0 {
				reply.Checksums = append(reply.Checksums, c.checksums)
			}
		}
		l.send(lnwire.Encode(nil, reply))
		if reply.Complete {
			return
		}
	}
}

// List returns up to limit channels from an id on, that were funded below a height.
func (s *store) List(from ln.ShortID, below uint64, limit int) (found []listing) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	first, _ := slices.BinarySearch(s.ids, from)
	for _, id := range s.ids[first:] {
		if uint64(id.Height()) >= below || len(found) == limit {
			break
		}
		if c := s.channels[id]; c.relayable() {
			one, two := &c.updates[0], &c.updates[1]
			found = append(found, listing{
				id: id, timestamps: [2]uint32{one.timestamp, two.timestamp}, checksums: [2]uint32{checksum(one.data), checksum(two.data)},
			})
		}
	}
	return found
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers an encoded channel_update without its type, signature and timestamp.
func checksum(update []byte) uint32 {
	const chainAt, timestampAt = 2 + 64, 2 + 64 + 32 + 8
	if update == nil {
		return 0
	}
	return crc32.Update(crc32.Checksum(update[chainAt:timestampAt], castagnoli), castagnoli, update[timestampAt+4:])
}

// answerIDs sends each message once, however often the query names it.
func (l *link) answerIDs(q *lnwire.QueryShortChannelIDs) {
	ourChain := q.Chain == l.graph.cfg.Chain
	if l.pace(queryCost+8*len(q.ShortIDs)) != nil {
		return
	}
	if ourChain {
		l.send(l.graph.store.Gossip(q.ShortIDs, q.Flags)...)
	}
	l.send(lnwire.Encode(nil, &lnwire.ReplyShortChannelIDsEnd{Chain: q.Chain, FullInformation: ourChain}))
}

// Gossip returns the messages that a query_short_channel_ids asks for.
func (s *store) Gossip(ids []ln.ShortID, flags []uint64) (messages [][]byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	added := map[*message]bool{}
	for i, id := range ids {
		c, wanted := s.channels[id], lnwire.WantEverything
		if c == nil || !c.relayable() {
			continue
		}
		if flags != nil {
			wanted = flags[i]
		}
		// These are in the order of the flags' bits.
		for bit, m := range []*message{&c.announcement, &c.updates[0], &c.updates[1], &c.ends[0].announcement, &c.ends[1].announcement} {
			if wanted>>bit&1 == 1 && m.data != nil && !added[m] {
				messages, added[m] = append(messages, m.data), true
			}
		}
	}
	return messages
}
