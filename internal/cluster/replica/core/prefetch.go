package core

import "harborlane.example/spliced/internal/sys/prefetch"

// warm is for a packet's group. Among hundreds it has seldom stayed in the cache, and read field by field
// it would wait for memory a dozen times. See journal/many-shards.md.
func (r *replica) warm() {
	prefetch.Value(r)
	prefetch.Value(r.raft)
	prefetch.Value(r.leadership)
	if n := len(r.log.entries); n > 0 {
		prefetch.Room(r.log.entries[n-1:])
	}
	prefetch.Value(r.data)
	prefetch.Slice(r.raft.contacts[:min(len(r.raft.contacts), MinReplicas)])
	if r.leadership != nil {
		prefetch.Slice(r.leadership.followers)
	}
}
