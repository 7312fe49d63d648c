package core_test

import (
	"encoding/binary"
	"hash/crc64"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// head sums up a ledger: its length, its whole history, and the keys that it holds now, outside the penalty history and in it.
type head struct{ Length, History, Contents, Penalties uint64 }

type (
	write struct{ Size int }
	read  struct{}
	// misread writes, and then meets a row that cannot be decoded, with curve work under way.
	misread struct{}
	// multiply has the curve work, and if Faulty, panic.
	multiply struct{ Faulty bool }
)

func init() {
	codec.Register(codec.Messages{
		60000: &head{},
		60001: &write{},
		60002: &read{},
		60009: &misread{},
		60019: &multiply{},
	})
}

// truth is all that a group has ever let through its gate, on any machine.
type truth struct {
	*world
	id                                core.GroupID
	history                           map[uint64]uint64
	longest                           uint64
	leaders                           map[uint64]int             // by term
	overrides, rollbacks, overrulings uint32                     // as the newest App was told
	memberships                       map[uint32]core.Membership // by epoch
	membership                        core.Membership            // the newest
	// nextRecord and everywhere are what Replication said in the last Step.
	nextRecord, everywhere uint64
	// lostHistory says that the operator has given some of the penalty history up.
	lostHistory bool
}

func (tr *truth) sawMembership(membership core.Membership) {
	known, ok := tr.memberships[membership.Epoch]
	if ok && known != membership {
		tr.t.Fatalf("group %v has two memberships for one epoch: %+v and %+v", tr.id, known, membership)
	}
	if !ok && membership.Epoch >= tr.membership.Epoch {
		if tr.memberships[membership.Epoch], tr.membership = membership, membership; tr.onMembership != nil {
			tr.onMembership(membership)
		}
	}
}

func (tr *truth) released(h head) {
	if known, ok := tr.history[h.Length]; ok && known != h.History {
		tr.t.Fatalf("group %v released two different records number %d", tr.id, h.Length)
	}
	tr.history[h.Length], tr.longest = h.History, max(tr.longest, h.Length)
	tr.seen["releases"]++
	tr.trace(h.History)
}

// ledger is an App whose every record depends on all before it.
type ledger struct {
	*truth
	env     group.Env
	stopped bool
}

var (
	headKey = []byte("head")
	crc     = crc64.MakeTable(crc64.ISO)
)

func (tr *truth) start(env group.Env) group.App {
	l := &ledger{truth: tr, env: env}
	sumOf := func(prefix string) (all uint64) {
		env.Scan([]byte(prefix), nil, func(key, value []byte) bool {
			all ^= sum(key, value)
			return true
		})
		return all
	}
	if h := l.head(); sumOf("k") != h.Contents || sumOf(keyspace.PenaltyHistory) != h.Penalties && !tr.lostHistory {
		tr.t.Fatalf("group %v starts at record %d with the wrong keys", tr.id, h.Length)
	}
	tr.seen["leaderships"]++
	tr.overrides, tr.rollbacks, tr.overrulings = env.Overrides(), env.Rollbacks(), env.Overrulings()
	return l
}

func sum(key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	return crc64.Update(crc64.Checksum(key, crc), crc, value)
}

func (l *ledger) head() head {
	if stored := l.env.Get(headKey); stored != nil {
		return *codec.Stored[head](stored)
	}
	return head{}
}

func (l *ledger) Stop() { l.stopped = true }

func (l *ledger) Step(events []any) time.Time {
	for _, event := range events {
		switch e := event.(type) {
		case *group.Message:
			l.seen["messages"]++
		case *group.Call:
			if w, ok := e.Request.(*write); ok {
				l.write(w.Size)
			}
			h := l.head()
			e.Reply(&h)
			if _, ok := e.Request.(*misread); ok {
				l.misread()
			}
			if m, ok := e.Request.(*multiply); ok {
				l.multiply(m.Faulty)
			}
			l.env.Send(l.groups[l.rand.IntN(len(l.groups))].id.Index, &h)
			l.expectCurrent(h)
		}
	}
	h := l.head()
	l.nextRecord, l.everywhere = l.env.Replication()
	l.env.After(func() {
		if l.stopped {
			l.t.Fatalf("group %v released an effect of a stopped App", l.id)
		}
		l.released(h)
	})
	return time.Time{}
}

// expectCurrent belongs in a fenced Step. It fails if a record was lost, or a deposed leader speaks.
func (l *ledger) expectCurrent(h head) {
	longest := l.longest
	l.env.After(func() {
		if h.Length < longest {
			l.t.Fatalf("group %v answered from record %d after record %d had been released", l.id, h.Length, longest)
		}
	})
}

// write sets a random key, or deletes it if size is 0.
func (l *ledger) write(size int) {
	h := l.head()
	key, salt := []byte{'k', byte(l.env.Rand().Uint64())}, l.env.Rand().Uint64()
	inHistory := l.keepsHistory && salt%8 != 0
	contents := &h.Contents
	if inHistory {
		key[0], contents = keyspace.PenaltyHistory[0], &h.Penalties
	}
	old := l.env.Get(key)
	*contents ^= sum(key, old)
	if size == 0 {
		l.env.Delete(key)
	} else {
		value := binary.BigEndian.AppendUint64(make([]byte, size), salt)
		if inHistory && old == nil {
			l.env.Create(key, value)
		} else {
			l.env.Put(key, value)
		}
		*contents ^= sum(key, value)
	}
	h.Length, h.History = h.Length+1, h.History*31+salt
	l.env.Put(headKey, codec.Marshal(h))
}
