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

func (c *control) lender(class risk.Class) lender {
	return lender{c.env, c.box, c.slots, class, c.Strangers.Most(class)}
}

// hear passes over a report from the other side of a move, which would count the moved HTLCs twice or not at all.
// The shard is asked again when the control group learns of that move.
func (l lender) hear(from group.Index, report risk.Report) {
	pool := l.load()
	if report.Slots > 0 && report.Slots == l.slots.Slots(from).Len() {
		pool.Hear(int(from-group.Shard(0)), report, l.limit, l)
	}
	l.env.Put(poolKeys[l.class], codec.Marshal(pool))
}

// recountLoans ends each Step. It asks the shards whose slots have changed what they hold now.
func (c *control) recountLoans() {
	if c.lentBy == c.slots.Map {
		return
	}
	c.lentBy = c.slots.Map
	for class, key := range poolKeys {
		if c.env.Get(key) != nil {
			c.env.Put(key, codec.Marshal(c.lender(risk.Class(class)).load()))
		}
	}
}

func (l lender) load() *risk.Pool {
	var pool *risk.Pool
	if stored := l.env.Get(poolKeys[l.class]); stored != nil {
		pool = codec.Stored[risk.Pool](stored)
	}
	if pool == nil || pool.Overrides != l.env.Overrides() {
		pool = &risk.Pool{Overrides: l.env.Overrides()}
	}
	sizes := make([]int, slices.Max(l.slots.Owners()))
	for r, owner := range l.slots.Ranges() {
		sizes[owner-group.Shard(0)] += r.Len()
	}
	pool.Resize(sizes, l)
	return pool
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
