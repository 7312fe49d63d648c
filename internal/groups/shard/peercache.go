package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groups/shard/paging"
)

// cachedPeer is an evicted peer as it was in memory. Nothing can change it or its rows until the pager takes it back.
type cachedPeer struct {
	remote  *remote
	entries []*entry
	record  *paging.Record
}

// peerCache keeps the peers that were evicted last, so that the return of one reads and decodes nothing. A new
// leader need not decode them either, since the store has them as evicted.
type peerCache struct {
	byID map[ln.NodeID]*cachedPeer
	// queue has the oldest first. It also has peers that were taken since, which are left empty.
	queue    []*cachedPeer
	channels int
}

func (c *peerCache) put(p *cachedPeer) {
	if c.byID == nil {
		c.byID = map[ln.NodeID]*cachedPeer{}
	}
	if len(c.queue) > 2*len(c.byID) {
		c.queue = slices.DeleteFunc(c.queue, func(p *cachedPeer) bool { return p.remote == nil })
	}
	c.byID[p.remote.id], c.queue = p, append(c.queue, p)
	c.channels += len(p.entries)
}

// take removes a peer and returns it, if it is there.
func (c *peerCache) take(id ln.NodeID) (taken cachedPeer, found bool) {
	p := c.byID[id]
	if p == nil {
		return taken, false
	}
	taken, *p = *p, cachedPeer{}
	delete(c.byID, id)
	c.channels -= len(taken.entries)
	return taken, true
}

// trim drops the oldest peers until at most room channels are left, but none that was used within keep of now.
// It returns when to go on, or the zero time if that is done.
func (c *peerCache) trim(room int, now time.Time, keep time.Duration) (again time.Time) {
	for c.channels > max(room, 0) {
		if r := c.queue[0].remote; r != nil {
			if now.Sub(r.eviction.used).Abs() < keep {
				return r.eviction.used.Add(keep + evictGap)
			}
			c.take(r.id)
		}
		c.queue[0] = nil
		c.queue = c.queue[1:]
	}
	return again
}
