package sim

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/breach"
)

// This file runs each hub machine's breach.Watcher, and has its two rules. It publishes only penalties, and claims of HTLCs whose payees have
// been paid. And while any machine with a current disk runs, it does both, whether or not the shard has a leader.

func (l *life) watchForBreaches() {
	if l.node != l.hub || l.unguarded {
		return
	}
	var watcher *breach.Watcher
	woken := false
	step := func() {
		woken = false
		watcher.Step(l.clock())
	}
	wake := func() {
		if !woken {
			woken = true
			l.later(ms, step)
		}
	}
	watcher = breach.New(breach.Config{
		Replicas: replicas{l}, Founded: l.hub.shards, Chain: watcherSource{source{l}}, Ring: l.ring, Curve: curve.NewBatchFrom(rand.NewChaCha8([32]byte{})),
		Wake: wake, Meter: new(breach.Meter), Log: slog.New(logger{l}),
	})
	var tick func()
	tick = func() {
		step()
		l.later(breach.StepEvery, tick)
	}
	l.later(breach.StepEvery, tick)
}

// replicas implements breach.Replicas.
type replicas struct{ *life }

func (r replicas) Shards() (all []group.Index) {
	for index := group.Shard(0); index < r.groups(); index++ {
		all = append(all, index)
	}
	return all
}

func (r replicas) HasLeader(shard group.Index) bool {
	_, ok := r.Leader(core.GroupID{Index: shard})
	return ok
}

func (r replicas) Read(shard group.Index, read func(breach.Rows, uint64)) {
	r.core.PinLog(core.GroupID{Index: shard}, func(rows *store.Pinned, last uint64) {
		if rows != nil {
			defer rows.Close()
			read(rows, last)
		}
	})
}

// watcherSource draws nothing, so a Watcher that finds no cheat leaves a seed's course as it was.
type watcherSource struct{ source }

func (s watcherSource) Tip() chain.Cursor { return s.watch.tip }

func (s watcherSource) Next(after chain.Cursor, deliver func(*chain.Block)) {
	s.chain.Source().Next(after, func(b *chain.Block) {
		if !s.server.silent() && s.server.ailment != pruned && b.Height <= s.watch.tip.Height {
			deliver(b)
		} else {
			s.later(pollEvery, func() { s.Next(after, deliver) })
		}
	})
}

func (s watcherSource) Broadcast(tx *wire.MsgTx, done func(error)) {
	if s.claimsPaidHTLC(tx) {
		s.count("claims offered without a leader")
		s.source.Broadcast(tx, done)
		return
	}
	if len(tx.TxIn) == 0 || slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
		return !s.descendsFromRevoked(in.PreviousOutPoint) || !bolt3.IsPenalty(in.Witness)
	}) {
		s.fail("%v published %v without a leader, and that is no penalty", s.life, tx.TxHash())
	}
	s.count("penalties offered without a leader")
	s.source.Broadcast(tx, done)
}

// claimsPaidHTLC reports whether a transaction only spends the HTLC of a payment that its payee has taken, or may have.
func (w *world) claimsPaidHTLC(tx *wire.MsgTx) bool {
	if len(tx.TxIn) != 1 {
		return false
	}
	preimage, shown := bolt3.PreimageIn(tx.TxIn[0].Witness)
	p := w.byHash[preimage.Hash()]
	return shown && p != nil && p.intent <= holdThenSettle
}

// descendsFromRevoked reports whether an output is that of a commitment which its owner has revoked, or of its second stage.
func (w *world) descendsFromRevoked(at wire.OutPoint) bool {
	parents := []wire.OutPoint{at}
	if r, found := w.chain.Lookup(at.Hash); found {
		for _, in := range r.Tx.TxIn {
			parents = append(parents, in.PreviousOutPoint)
		}
	}
	return slices.ContainsFunc(w.channels, func(c *channel) bool {
		return slices.ContainsFunc(c.ends[:], func(e *end) bool {
			return e.node != w.hub && slices.ContainsFunc(parents, func(o wire.OutPoint) bool {
				number, own := e.numbers[o.Hash]
				return own && number < e.other().secrets
			})
		})
	})
}

// leaderlessFor is how long the hub's other machines stay down.
const leaderlessFor = 60 * time.Second

// leaveOneMachine reports false if the hub is not sound. That machine may be down at first, so that it must replay its log
// and the blocks that it has missed.
func (w *world) leaveOneMachine() bool {
	w.await(time.Minute, "the hub's machines must catch up", func() string {
		if slices.ContainsFunc(w.hub.machines, func(m *machine) bool { return !m.whole() }) {
			return "one has not"
		}
		return ""
	})
	if !w.hub.sound() {
		return false
	}
	w.say("script", "THE HUB LOSES ITS LEADERS")
	survivor := pick(w, w.hub.machines...)
	for _, m := range w.hub.machines {
		if m != survivor {
			m.stopFor(leaderlessFor)
		} else if w.oneIn(2) {
			m.stopFor(w.upTo(leaderlessFor / 3))
		}
	}
	return true
}

// cheatLeaderlessHub has peers publish revoked commitments while the hub has one machine. The wind-up then checks the hub's books.
func (w *world) cheatLeaderlessHub() {
	if !w.leaveOneMachine() {
		return
	}
	var cheats []*end
	for _, c := range w.live() {
		e := c.endOf(w.hub).other()
		if !w.oneIn(4) && e.publishBefore(e.other().stored.Channel.RemoteNumber+1) {
			cheats = append(cheats, e)
		}
	}
	for _, e := range cheats {
		e.node.liar = true
		e.node.leave()
	}
	w.sleep(leaderlessFor - time.Second)
	for _, e := range cheats {
		e.checkPunishedWithoutLeader()
	}
	w.sleep(convergeWithin)
}

func (m *machine) stopFor(d time.Duration) {
	m.crash()
	m.downUntil = m.now + d
	m.after(d, m.start)
}

// checkPunishedWithoutLeader fails the run unless only the hub's own balance is left of the cheat's commitment.
func (e *end) checkPunishedWithoutLeader() {
	const worthPunishing = 2000
	id, balance := e.revokedTx.TxHash(), e.victimsBalance()
	for i, out := range e.revokedTx.TxOut {
		spender, _ := e.spender(wire.OutPoint{Hash: id, Index: uint32(i)})
		switch amount := ln.Sat(out.Value); {
		case spender != nil && bolt3.IsPenalty(spender.TxIn[0].Witness):
			if _, isHTLC := bolt3.ReadHTLCScript(bolt3.WitnessScript(spender.TxIn[0].Witness)); isHTLC {
				e.count("HTLCs swept without a leader")
			} else {
				e.count("balances swept without a leader")
			}
		case amount == balance:
			balance = 0
		case amount >= worthPunishing:
			e.fail("%v can keep %d sat of a revoked commitment, since the hub has no leader", e, amount)
		}
	}
}
