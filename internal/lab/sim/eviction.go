package sim

import (
	"strings"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
)

// evictAfter has the hub evict every idle, offline channel after each step, in three runs of four. In one of those, it
// takes them back from its cache. The others keep the default.
func (n *node) evictAfter() time.Duration {
	if !n.has("eviction") {
		return 0
	}
	return [...]time.Duration{0, shard.EvictToCache, shard.EvictAtOnce, shard.EvictAtOnce}[n.hub.ring.NodeID()[5]%4]
}

// stayAway takes a phone offline at a quiet moment. In one absence of three, its channel goes on chain meanwhile.
func (w *world) stayAway() {
	n, away := pick(w, w.peers()...), w.longOutage()/time.Duration(pick(w, 1, 4, 16))
	n.keepOffline(away)
	w.after(w.upTo(away), func() {
		e := pick(w, where(w.openEnds(), func(e *end) bool { return e.node == n && e.sound() && !e.closing })...)
		if e == nil || !w.storming {
			return
		}
		switch w.rand.IntN(9) {
		case 0:
			e.close(true)
		case 1:
			e.other().close(true)
		case 2:
			e.cheatAndLeave()
		}
	})
}

// beginWithAbsence stages the two reasons to load an evicted channel that a storm never brings about.
func (w *world) beginWithAbsence() {
	switch w.rand.IntN(3) {
	case 0:
		w.outlastOldFunding()
	case 1:
		w.reorgFundings()
	}
}

// whileAllAreAway does something once the hub has had time to evict every channel, and waits for the phones' return.
func (w *world) whileAllAreAway(do func()) {
	w.sleep(2 * time.Second)
	for _, n := range w.peers() {
		n.keepOffline(6 * time.Second)
	}
	w.after(time.Second, do)
	w.sleep(10 * time.Second)
}

// outlastOldFunding splices a channel, and mines over 100 blocks while its phone is away.
func (w *world) outlastOldFunding() {
	e := pick(w, w.endsOf(w.hub)...)
	before := e.stored.Channel.Funding
	ask[op.Splice](w.hub, e.shard(), &op.RequestSplice{Key: w.newKey(), Channel: e.alias, Amount: 50_000, FeeLimit: feeLimit, Mode: op.SpliceNow})
	w.until(20*time.Second, func() bool { return e.stored.Channel.Funding != before })
	usual := w.miner.gap
	w.whileAllAreAway(func() {
		w.miner.gap = func() time.Duration { return 25 * ms }
		w.after(3*time.Second, func() { w.miner.gap = usual })
	})
}

// reorgFundings replaces every block from the first funding on. The new chain has the same transactions, and makes them final too.
func (w *world) reorgFundings() {
	w.whileAllAreAway(func() {
		depth := 0
		for _, c := range w.channels {
			depth = max(depth, w.depth(c.first.at.Hash))
		}
		w.say("chain", "REORG of %d blocks", depth+1)
		w.reorgedFundings = true
		w.count("reorgs of every funding")
		w.must(w.chain.Reorg(epoch.Add(w.now), depth+1))
		for range chain.FinalDepth {
			w.chain.Mine(epoch.Add(w.now))
		}
	})
}

func (w *world) expectsError(message string) bool {
	return w.reorgedFundings && strings.HasPrefix(message, "a reorg has undone blocks that were taken as final")
}
