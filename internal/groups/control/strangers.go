package control

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/letters"
)

func init() {
	keyspace.Declare(keyspace.StrangerPool, new(risk.Pool))
	keyspace.Declare(keyspace.PayeePool, new(risk.Pool))
	keyspace.Declare(keyspace.CloseFeePool, new(risk.Pool))
	keyspace.Declare(keyspace.NamedFeePool, new(risk.Pool))
}

var poolKeys = [risk.Classes][]byte{
	risk.Plain: []byte(keyspace.StrangerPool), risk.Windowed: []byte(keyspace.PayeePool), risk.CloseFees: []byte(keyspace.CloseFeePool),
	risk.NamedFees: []byte(keyspace.NamedFeePool),
}

// lender shares one limit on strangers out among the shards. A node that has no such peers never uses it.
type lender struct {
	env   group.Env
	box   *mail.Box
	slots *slot.Directory
	class risk.Class
	limit ln.Sat
	// peers is how many have a quota, and least the smallest that is of use.
	peers int
	least ln.Sat
}

func (c *control) lender(class risk.Class) lender {
	l := lender{env: c.env, box: c.box, slots: c.slots, class: class, limit: c.Strangers.Most(class)}
	switch class {
	case risk.CloseFees:
		l.limit = c.wallet.CloseCover()
	case risk.NamedFees: // Any stranger can make windowed forwards, so those must not lower it.
		l.limit, l.peers, l.least = c.wallet.WholeCover(), c.NamedPeers, risk.OneClose(c.Chain.FeeRate())
	case risk.Plain, risk.Windowed:
	}
	return l
}

// shrinkCloseFees follows each block and each report of a shard's close costs, since those can lower the wallet's cover.
func (c *control) shrinkCloseFees() {
	for _, class := range [...]risk.Class{risk.CloseFees, risk.NamedFees} {
		stored := c.env.Get(poolKeys[class])
		if stored == nil {
			continue
		}
		if l, pool := c.lender(class), codec.Stored[risk.Pool](stored); pool.Shrink(l.limit, l) {
			c.env.Put(poolKeys[class], codec.Marshal(pool))
		}
	}
}

// hear passes over a report from the other side of a move, which would count the moved HTLCs twice or not at all.
// The shard is asked again when the control group learns of that move.
func (l lender) hear(from group.Index, report risk.Report) {
	pool := l.load()
	if report.Slots > 0 && report.Slots == l.slots.Slots(from).Len() {
		pool.KeepQuotas(l.limit, l.peers, l.least)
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
