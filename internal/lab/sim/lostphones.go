package sim

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
	"harborlane.example/spliced/internal/money/recovery"
)

// This file has the faults of the corner "vaults". A phone that is restored from a sealed head stays sound, so every
// check holds for it as if it had only restarted.

var vaultFaults = []fault{
	{"lost-phone", 10 * time.Second, (*world).losePhone},
	{"old-copy", 20 * time.Second, (*world).startOldCopy},
	{"vault-outage", 10 * time.Second, (*world).disturbVault},
	{"vault-rollback", 30 * time.Second, (*world).rollBackVault},
}

// losePhone strikes at a message of any kind. Mostly the phone has been asked to seal, so that it has a sealed head at each step.
func (w *world) losePhone() {
	n, asks := pick(w, w.peers()...), !w.oneIn(5)
	if l := n.machines[0].life; l != nil && asks {
		l.later(0, l.shipper.AskedToSeal)
	}
	lose := func(*link) { n.lose(!asks) }
	w.after(w.upTo(time.Second), func() {
		if w.oneIn(4) {
			lose(nil)
		} else {
			w.tripwires = append(w.tripwires, &tripwire{types: pick(w, tripTypes...), skip: w.rand.IntN(3), on: n, strike: lose})
		}
	})
}

// lose has the user restore the wallet on a new device. The old one dies at once, or runs on.
func (n *node) lose(takesOpen bool) {
	old := n.machines[0]
	if !n.storming || n.tenant.restoring || !n.honest() || n.gone {
		return
	}
	n.tenant.restoring = true
	if n.oneIn(2) {
		n.say(n, "is LOST")
		old.downUntil = math.MaxInt64
		old.crash()
	}
	n.after(n.upTo(pick(n.world, 10*ms, n.outage())), func() { n.restoreFromVault(takesOpen, 5) })
}

func (n *node) restoreFromVault(takesOpen bool, tries int) {
	ctx, stored := context.Background(), &shipping.Copy{Vault: caller{n}, Ring: n.ring}
	err := stored.Look(ctx, false)
	if err == nil {
		n.must(stored.Read(ctx))
	}
	n.after(n.upTo(2*n.tenant.distance), func() {
		// A vault that hides a rollback is outside the promises.
		hidden := n.tenant.behind && !stored.RolledBack()
		consents := stored.Sealed() || takesOpen && !stored.RolledBack() && n.mayTurnUnsound()
		if err != nil || tries == 0 || hidden || !consents || !n.storming || n.gone {
			n.tenant.restoring, n.machines[0].downUntil = false, 0
			if !n.gone {
				n.machines[0].start()
			}
			return
		}
		claim, lineage, err := stored.Claim(ctx, false, epoch.Add(n.now), n.random())
		if errors.Is(err, shipping.ErrMoved) {
			n.restoreFromVault(takesOpen, tries-1)
			return
		}
		n.must(err)
		n.replaceDevice(stored, claim, lineage)
	})
}

func (n *node) replaceDevice(stored *shipping.Copy, claim shipping.Claim, lineage shipping.Lineage) {
	old := n.machines[0]
	m := n.installDevice(stored, claim, lineage)
	if old.life != nil {
		n.count("old devices that ran on")
		if n.oneIn(2) {
			old.orderCloses()
		}
	} else if n.oneIn(2) {
		n.after(n.upTo(10*time.Second), old.wakeGhost)
	}
	for _, e := range n.allEnds() {
		if n.amnesiac && n.oneIn(2) {
			n.after(n.upTo(3*time.Second), func() { e.close(true) })
		}
	}
	m.start()
}

// installDevice supersedes the node's device, and returns a new one that has yet to start.
func (n *node) installDevice(stored *shipping.Copy, claim shipping.Claim, lineage shipping.Lineage) *machine {
	old := n.machines[0]
	old.supersede()
	m := &machine{node: n, flush: min(old.flush, usualFlush), skew: old.skew, server: old.server, estimator: old.estimator, upset: n.now, claim: claim}
	n.after(max(0, old.server.until-n.now), m.cure)
	m.mount(disk{fs: vfs.NewCrashableMem(), founder: true})
	n.machines = []*machine{m}
	n.tenant.restoring, n.tenant.claims, n.verdict.Imprint = false, n.tenant.claims+1, lineage.Imprint

	installer := core.New(core.Config{Machines: 1, DB: m.db})
	for index := range n.groups() {
		h := newHistory(n)
		h.at, h.terms, h.entries[position{index: 1}] = position{index: 1}, []uint64{0}, entry{sidelined: core.Nobody}
		n.must(stored.Records(index, h.state.Apply))
		n.must(installer.Inherit(index, lineage.Rollbacks, func(write func([]byte) error) error { return stored.Records(index, write) }))
		n.histories[index] = h
	}
	n.must(m.db.Sync())

	kind := "a sealed"
	if !stored.Sealed() {
		kind, n.amnesiac, n.evidence = "an open", true, recovery.Suspect
	}
	n.say(n, "is RESTORED from %s head; the old device runs: %t", kind, old.life != nil)
	n.count("restores from " + kind + " head")
	for _, e := range n.allEnds() {
		e.inherit(stored)
	}
	return m
}

// inherit forgets what the old disk had beyond the vault. No signature that has left is forgiven.
func (e *end) inherit(stored *shipping.Copy) {
	if e.node.amnesiac {
		if kept := e.inRows(stored); !stored.Sealed() && kept != nil && kept.Channel.Status == op.ChannelOpen {
			e.safeFrom = kept.Channel.LocalNumber + aheadBy
		}
		return
	}
	e.stored = e.inRows(stored)
	if e.stored != nil && len(e.stored.Channel.Candidates) > 0 {
		e.count("sealed restores with a splice pending")
	}
	e.owed = slices.DeleteFunc(e.owed, func(f *funding) bool { return !slices.Contains(e.signedFor, f) })
	e.checkOwed()
}

// supersede takes a machine out of its node. Its disk is no longer judged, and all that leaves it is.
func (m *machine) supersede() {
	m.superseded, m.supersededAt = true, m.now
	m.keeper.ghosts = append(m.keeper.ghosts, m)
}

// wakeGhost starts a superseded device, whose finder tries to get the money.
func (m *machine) wakeGhost() {
	if !m.storming || m.retired {
		return
	}
	m.count("old devices started again")
	m.downUntil = 0
	m.start()
	m.orderCloses()
}

// startOldCopy starts a copy of a phone's directory, once the vault has something that the copy lacks.
func (w *world) startOldCopy() {
	n := pick(w, w.peers()...)
	m, at := n.machines[0], w.now
	copied := m.copyDisk()
	m.reboot()
	w.after(w.between(time.Second, 10*time.Second), func() {
		if !w.storming || m.superseded || m.started <= at || n.lacksVault() || !n.judgedByVault() || !m.life.settledIn() {
			return
		}
		w.count("old copies started")
		m.twin(copied).wakeGhost()
	})
}

// twin returns a superseded device with a copy of this one's directory.
func (m *machine) twin(copied *disk) *machine {
	twin := &machine{node: m.node, flush: m.flush, skew: m.skew, claim: m.claim}
	twin.mount(*copied)
	twin.supersede()
	return twin
}

// settledIn reports whether the process has had its vault for long enough to write its first records there.
func (l *life) settledIn() bool {
	return l.now-l.started > time.Second && l.now-l.hindered.link > time.Second
}

// orderCloses has a superseded device try to publish every commitment that it has.
func (m *machine) orderCloses() {
	for _, c := range m.channels {
		if e := c.endOf(m.node); e != nil && m.life != nil {
			m.order(&op.Close{Channel: e.alias, Force: true, AcceptRisk: true}, func(any) {})
		}
	}
}

// disturbVault stalls the vault, or loses calls and answers.
func (w *world) disturbVault() {
	w.onLink(func(*link) {
		until := w.now + pick(w, w.outage(), w.outage(), w.longOutage())
		w.say("vault", "is DISTURBED for %v", until-w.now)
		w.count("vault outages")
		if w.oneIn(3) {
			w.keeper.lossy = max(w.keeper.lossy, until)
		} else {
			w.keeper.stalled = max(w.keeper.stalled, until)
		}
	})
}

// rollBackVault puts back a backup of the vault, which admits that in one case of two.
func (w *world) rollBackVault() {
	backup, rollbacks := w.keeper.Backup(), w.keeper.rollbacks
	for _, n := range w.peers() {
		if n.tenant.behind {
			return
		}
	}
	w.after(w.upTo(8*time.Second), func() {
		restoring := func(n *node) bool { return n.tenant.restoring }
		if !w.storming || w.keeper.rollbacks != rollbacks || slices.ContainsFunc(w.peers(), restoring) {
			return
		}
		// A vault that goes back can give the wallet to an old device again, which is for the corner "rollbacks".
		for _, m := range w.keeper.ghosts {
			m.retire()
		}
		w.putBackVault(backup, w.oneIn(2))
	})
}

func (w *world) putBackVault(backup vaulttest.Backup, declared bool) {
	w.say("vault", "is ROLLED BACK, and says so: %t", declared)
	w.count("vaults rolled back")
	w.keeper.rollbacks++
	w.keeper.Restore(backup, declared)
	for _, n := range w.peers() {
		n.tenant.behind, n.tenant.kept, n.tenant.confirmed = true, nil, nil
	}
}

func (m *machine) retire() {
	m.retired, m.downUntil = true, math.MaxInt64
	m.crash()
}
