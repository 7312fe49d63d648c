package sim

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/network/route"
)

var (
	usualNetworkFaults = []string{"crash", "power-cut", "freeze", "isolate", "partition", "lossy-mesh", "disconnect", "stall", "slow-disk", "clock-jump", "hub-disk"}
	networkFaults      = []fault{
		{"override", 6 * time.Second, func(w *world) { w.network.overrideShard() }},
		{"hub-rollback", 40 * time.Second, func(w *world) { w.network.restoreHub() }},
	}
)

// startShard is shard.Start, with what a run in a network adds.
func (l *life) startShard(cfg shard.Config) group.Start {
	if l.network != nil {
		l.network.configure(l, &cfg)
	}
	return l.rewindable(shard.Start(cfg))
}

// search is the real one, run in line. Its answer may be late, and with the fault "bad-routes" it may be past any of the query's limits.
type search struct{ *life }

func (s search) Learn(r route.Result) { s.network.graph.Learn(epoch.Add(s.now), r) }

func (s search) Ends(channel ln.ShortID) ([2]ln.NodeID, bool) {
	return route.Inline{Graph: s.network.graph}.Ends(channel)
}

func (s search) Find(q *route.Query, done func([]route.Path, error)) {
	paths, err := s.network.graph.Find(q, epoch.Add(s.now))
	if err == nil && s.has("bad-routes") && s.oneIn(6) {
		s.count("bad routes")
		bad := &paths[s.rand.IntN(len(paths))]
		bad.Hops = slices.Clone(bad.Hops)
		switch policy := &bad.Hops[0].Policy; s.rand.IntN(3) {
		case 0:
			policy.ExpiryDelta += uint16(s.rand.IntN(300))
		case 1:
			policy.BaseFee += ln.Msat(s.rand.Int64N(2*int64(q.FeeLimit) + 1))
		default:
			paths = append(paths, *bad)
		}
	}
	s.later(s.upTo(pick(s.world, ms, ms, 200*ms)), func() { done(paths, err) })
}

// noteRecord may kill a leader at a record that moves a relay on: before it is flushed, or about when its effects leave.
func (w *network) noteRecord(l *life, change *core.Change) {
	if w == nil || !w.storming || l.node != w.hub || !l.leads(change.Index) {
		return
	}
	relevant := false
	for _, e := range change.Entries {
		w.must(store.EachWrite(e.Data, func(key, _ []byte) {
			table := keyspace.TableOf(key)
			relevant = relevant || mail.HoldsCounters(key) || table != nil && slices.Contains([]string{keyspace.Relays, keyspace.PaymentParts, keyspace.PaidParts}, table.Prefix)
		}))
	}
	if !relevant {
		return
	}
	w.records++
	if w.diesAt(w.records) {
		w.count("leaders killed at a relay's record")
		l.later(w.upTo(2*l.flush), l.reboot)
	}
}

// overrideShard takes one shard back by some seconds while the others keep what they have, as an override can. Its own
// peers are cut off for that time. So its channels stay current, and nothing excuses a loss.
func (w *network) overrideShard() {
	strike := func(k *link) {
		if k.node != w.hub {
			k = k.other
		}
		if k.node != w.hub || !w.mayRewind || w.rewinding || w.hub.backedUp {
			return
		}
		index, span := w.hub.shardOfPeer(k.other.node), min(w.upTo(pick(w.world, time.Second, 8*time.Second)), w.calmAt-w.now-ms)
		// A peer that is moved away meanwhile goes on, so the shard gets back revoked commitments that it must not touch.
		var leaver *node
		if w.hub.splitting() && !w.oneIn(3) {
			leaver = k.other.node
			w.splitOff(leaver)
		}
		takeBack := w.cutOffShard(index, leaver, min(span, 200*ms), span)
		earned := w.feesOf(index)
		w.rewinding = true
		w.after(span, func() {
			w.rewinding = false
			if leaver != nil {
				if w.hub.shardOfPeer(leaver) == index {
					return
				}
				w.count("sources taken back to before their handover")
				w.lostFees += w.feesOf(index) - earned
			}
			takeBack()
		})
	}
	w.onRelay(strike)
}

// cutOffShard keeps a shard from reaching its peers for a span, apart from any leaver. It notices only after a while.
// The function that it returns takes the shard back to this moment.
func (w *network) cutOffShard(index group.Index, leaver *node, unnoticed, span time.Duration) (takeBack func()) {
	cut := where(w.peers(), func(n *node) bool { return n != w.payee && n != leaver && w.hub.shardOfPeer(n) == index })
	for _, c := range slices.Clone(w.conns) {
		for _, end := range c.ends {
			if end.node == w.hub && slices.Contains(cut, end.other.node) {
				end.closed = true // What is on its way to the hub may still arrive.
				w.after(unnoticed, func() { w.sever(c) })
			}
		}
	}
	for _, n := range cut {
		n.offline = max(n.offline, w.now+span+ms)
	}
	earlier, announced := rowsOf(store.NewDraft(&w.hub.histories[index].state)), len(w.hub.gossip)
	return func() {
		w.forgetUpdates(index, announced)
		w.takeBack(index, earlier)
	}
}

// feesOf adds up a shard's hourly totals.
func (w *network) feesOf(index group.Index) ln.Msat {
	return feed.ForwardingFees(store.NewDraft(&w.hub.histories[index].state))
}

func (w *world) takeBack(index group.Index, earlier rows) {
	w.say(w.hub, "has group %d TAKEN BACK", index)
	w.count("shards overridden")
	w.rewinds[index] = append(w.rewinds[index], earlier)
	for _, m := range w.hub.machines {
		m.reboot()
	}
}

// onRelay strikes at a revocation. Mostly that is the one which makes a phone's HTLC irrevocable, so that all of its parts come later.
func (w *network) onRelay(strike func(*link)) {
	revocation := &tripwire{types: []lnwire.Type{lnwire.TypeRevokeAndAck}, skip: w.rand.IntN(4), strike: strike}
	if w.oneIn(3) {
		w.tripwires = append(w.tripwires, revocation)
		return
	}
	revocation.on, revocation.skip, revocation.prompt = pick(w.world, w.phones...), 1, true
	w.tripwires = append(w.tripwires, &tripwire{types: []lnwire.Type{lnwire.TypeUpdateAddHTLC}, on: revocation.on, prompt: true, strike: func(*link) {
		w.tripwires = append(w.tripwires, revocation)
	}})
}

// restoreHub leaves out the runs that have had an override.
func (w *network) restoreHub() {
	w.onRelay(func(*link) {
		w.after(0, func() {
			if len(w.rewinds) == 0 && !w.rewinding {
				w.rollBackHub()
			}
		})
	})
}

// strand has one routing peer claim its parts of a payment on chain, while the other vanishes and lets its own time out.
func (w *network) strand() {
	w.sleep(20 * time.Second)
	p := w.pay(w.phones[0], 500_000_000, holdThenSettle)
	w.sleep(5 * time.Second)
	w.routers[1].leave()
	for _, c := range w.channels {
		if e := c.endOf(w.routers[0]); e != nil && e.other().node == w.hub {
			e.close(true)
		}
	}
	w.sleep(w.upTo(10 * time.Second))
	w.endHold(p)
}
