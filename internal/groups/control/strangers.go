package control

import (
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/groups/mail"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

func init() {
	keyspace.Declare(keyspace.StrangerPool, new(risk.Pool))
	keyspace.Declare(keyspace.PayeePool, new(risk.Pool))
}

var poolKeys = [risk.Classes][]byte{risk.Plain: []byte(keyspace.StrangerPool), risk.Windowed: []byte(keyspace.PayeePool)}

// lender shares one limit on strangers out among the shards. A node that has no such peers never uses it.
type lender struct {
	env   group.Env
	box   *mail.Box
	slots *slot.Directory
	class risk.Class
	limit ln.Sat
}

func (l lender) hear(from group.Index, report risk.Report) {
	key := poolKeys[l.class]
	var pool *risk.Pool
	if stored := l.env.Get(key); stored != nil {
		pool = codec.Stored[risk.Pool](stored)
	}
	if pool == nil || pool.Overrides != l.env.Overrides() {
		pool = &risk.Pool{Overrides: l.env.Overrides()}
	}
	// A new shard's report can come before the news that it has slots.
	sizes := make([]int, max(from, slices.Max(l.slots.Owners())))
	for r, owner := range l.slots.Ranges() {
		sizes[owner-group.Shard(0)] += r.Len()
	}
	pool.Resize(sizes, l)
	pool.Hear(int(from-group.Shard(0)), report, l.limit, l)
	l.env.Put(key, codec.Marshal(pool))
}

// Grant implements risk.Shards.
func (l lender) Grant(shard int, g risk.Grant) {
	g.Class = l.class
	l.box.Send(group.Shard(shard), (*letters.LeaseGrant)(&g))
}

// Recall implements risk.Shards.
func (l lender) Recall(shard int, r risk.Recall) {
	r.Class = l.class
	l.box.Send(group.Shard(shard), (*letters.LeaseRecall)(&r))
}
