package sim

import (
	"bytes"
	"time"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/money/recovery"
)

// This file takes one of the hub's groups back while the others keep what they have, as an override can.

// rows is a copy of a group's store.
type rows [][2][]byte

// rewoundKey counts the rewinds that a group has had. Like the replica's own keys it begins with 0xff, and is not taken back.
var rewoundKey = []byte("\xffrewound")

func rowsOf(s group.Store) (all rows) {
	s.Scan(nil, nil, func(key, value []byte) bool {
		if key[0] != 0xff {
			all = append(all, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		}
		return true
	})
	return all
}

// rewindable has a new leader begin by putting back the rows of its group's overrides, unless an earlier leader has.
func (l *life) rewindable(start group.Start) group.Start {
	if l.node != l.hub {
		return start
	}
	return func(env group.Env) group.App {
		rewinds, done := l.rewinds[env.Self()], 0
		if count := env.Get(rewoundKey); count != nil {
			done = int(count[0])
		}
		for _, earlier := range rewinds[done:] {
			if earlier != nil {
				replaceRows(env, earlier)
			}
			env.Put(rewoundKey, []byte{byte(len(rewinds))})
		}
		return start(overridden{env, uint32(len(rewinds))})
	}
}

func replaceRows(s group.Store, with rows) {
	for _, row := range rowsOf(s) {
		s.Delete(row[0])
	}
	for _, row := range with {
		s.Put(row[0], row[1])
	}
}

type overridden struct {
	group.Env
	times uint32
}

func (o overridden) Overrides() uint32 { return o.Env.Overrides() + o.times }

// overrideAmidTraffic loses some seconds of one shard's records, while its peers have gone on. Only they can prove that.
func (w *world) overrideAmidTraffic() {
	hub, n := w.hub, pick(w, w.peers()...)
	index := hub.shardOfPeer(n)
	earlier := rowsOf(store.NewDraft(&hub.histories[index].state))
	takeBack := func() {
		if !w.storming || w.anyUnsound() || hub.splitting() {
			return
		}
		hub.amnesiac, hub.evidence = true, recovery.Suspect
		w.takeBack(index, earlier)
	}
	w.after(w.upTo(10*time.Second), func() { w.amidPayments(n, func(*link) { w.after(0, takeBack) }) })
}
