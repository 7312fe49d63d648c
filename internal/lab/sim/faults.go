package sim

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

type fault struct {
	name   string
	every  time.Duration
	strike func(*world)
}

var faults = []fault{
	{"crash", 8 * time.Second, func(w *world) { w.onMachine((*machine).reboot) }},
	{"power-cut", 60 * time.Second, (*world).cutPower},
	{"freeze", 20 * time.Second, func(w *world) { w.onMachine((*machine).freeze) }},
	{"isolate", 25 * time.Second, func(w *world) { w.onMachine((*machine).isolate) }},
	{"partition", 30 * time.Second, (*world).partition},
	{"lossy-mesh", 40 * time.Second, func(w *world) { w.mesh.lossy = w.now + w.upTo(5*time.Second) }},
	{"disconnect", 4 * time.Second, func(w *world) { w.onLink(func(k *link) { k.disconnect() }) }},
	{"stall", 6 * time.Second, func(w *world) { w.onLink((*link).stall) }},
	{"slow-disk", 30 * time.Second, func(w *world) { w.anyMachine().slowDisk() }},
	{"clock-jump", 40 * time.Second, func(w *world) { w.onMachine((*machine).jumpClock) }},
	{"hub-disk", 20 * time.Second, (*world).loseHubDisk},
	{"peer-disk", 120 * time.Second, (*world).losePeerDisk},
	{"hub-rollback", 400 * time.Second, (*world).rollBackHub},
	{"reorg", 8 * time.Second, (*world).reorg},
	{"double-spend", 6 * time.Second, (*world).doubleSpend},
	{"vanish", 120 * time.Second, (*world).vanish},
	{"lie", 90 * time.Second, (*world).corrupt},
	{"cheat", 120 * time.Second, (*world).cheat},
	{"drain", 30 * time.Second, (*world).drain},
	{"suspend", 30 * time.Second, (*world).suspend},
	{"chain-server", 40 * time.Second, (*world).sickenServers},
}

// longFaults need many blocks to tell, and so strike only in a long storm.
var longFaults = []fault{
	{"suspend", 10 * time.Second, (*world).suspend},
	{"chain-server", 30 * time.Second, (*world).sickenServers},
	{"offline", 6 * time.Second, (*world).goOffline},
	{"force-close", 20 * time.Second, (*world).closeAmidPayments},
	{"old-phone", 50 * time.Second, (*world).restoreAndClose},
	{"long-death", 50 * time.Second, (*world).killForLong},
	{"censor", 30 * time.Second, (*world).censorClose},
}

// Faults returns the names of the kinds of fault.
func Faults() (names []string) {
	for _, f := range slices.Concat(faults, longFaults, vaultFaults) {
		if !slices.Contains(names, f.name) {
			names = append(names, f.name)
		}
	}
	return append(names, "sleeping-members", "no-coin", "foreground", "crowded", "overload", "eviction", "renewals", "estimates", "stranger-limit", "move", "scarce-coins", "long-storm", "override", "bad-routes", "split")
}

// has is false of a phone's old disk if it has a vault, which would only find that superseded.
func (w *world) has(fault string) bool {
	superseded := w.corner.vaults && (fault == "peer-disk" || fault == "old-phone")
	return !superseded && !slices.Contains(w.Without, fault)
}

// tripwire strikes when a message of one of its types leaves. The windows in which a fault is most
// telling last milliseconds, and chance alone would seldom hit them.
type tripwire struct {
	types []lnwire.Type
	skip  int
	// on, if set, is the peer whose link it lies on.
	on *node
	// prompt makes it strike the sender, before the message has left.
	prompt bool
	strike func(*link)
}

var tripTypes = [][]lnwire.Type{
	{lnwire.TypeUpdateAddHTLC, lnwire.TypeUpdateAddShort, lnwire.TypeUpdateFulfillHTLC, lnwire.TypeUpdateFailHTLC, lnwire.TypeUpdateFee},
	{lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck},
	{lnwire.TypeStfu, lnwire.TypeSpliceInit, lnwire.TypeSpliceAck, lnwire.TypeTxInitRBF, lnwire.TypeTxAckRBF},
	{lnwire.TypeTxComplete},
	{lnwire.TypeTxSignatures, lnwire.TypeAskSignatures},
	{lnwire.TypeRollCall, lnwire.TypeRollAnswer, lnwire.TypeDraft, lnwire.TypeDraftAck},
	{lnwire.TypeAttemptStart, lnwire.TypeAttemptQuiet, lnwire.TypeAttemptSigned},
	{lnwire.TypeSpliceLocked, lnwire.TypeCandidateDead, lnwire.TypeTxAbort, lnwire.TypeAttemptAbort},
	{lnwire.TypeChannelReestablish},
	{
		lnwire.TypeAcceptChannel, lnwire.TypeFundingCreated, lnwire.TypeFundingSigned, lnwire.TypeChannelReady,
		lnwire.TypeShutdown, lnwire.TypeClosingSigned,
	},
}

// onLink strikes the sender or the receiver of a coming message.
func (w *world) onLink(strike func(*link)) {
	w.tripwires = append(w.tripwires, &tripwire{types: pick(w, tripTypes...), skip: w.rand.IntN(4), strike: strike})
}

func (w *world) onMachine(strike func(*machine)) {
	if w.oneIn(3) {
		strike(w.anyMachine())
	} else {
		w.onLink(func(k *link) { strike(k.machine) })
	}
}

func (w *world) trip(k *link, m lnwire.Message) {
	// One that lies on this link was set for the traffic that it carries now, and so goes first.
	i := slices.IndexFunc(w.tripwires, func(t *tripwire) bool { return slices.Contains(t.types, m.Type()) && k.conn.joins(t.on) })
	if i < 0 {
		i = slices.IndexFunc(w.tripwires, func(t *tripwire) bool { return slices.Contains(t.types, m.Type()) && t.on == nil })
	}
	if i < 0 || !w.storming {
		return
	}
	t := w.tripwires[i]
	t.skip--
	if t.skip >= 0 {
		return
	}
	w.tripwires = slices.Delete(w.tripwires, i, i+1)
	if t.prompt {
		t.strike(k)
	} else if victim := pick(w, k, k.other); w.oneIn(2) {
		t.strike(victim)
	} else {
		// About when the message has arrived, and its effects are on their way to a disk.
		w.after(w.upTo(k.latency+k.other.latency+2*k.other.flush), func() {
			if w.storming {
				t.strike(victim)
			}
		})
	}
}

func (w *world) anyMachine() *machine {
	return pick(w, pick(w, w.hub, pick(w, w.peers()...)).machines...)
}

// outage draws how long a fault lasts: mostly a moment, sometimes past every deadline of a settlement.
func (w *world) outage() time.Duration {
	return min(w.upTo(pick(w, 200*ms, 2*time.Second, w.lasting(2*time.Second), w.lasting(12*time.Second))), max(0, w.calmAt-w.now))
}

// longOutage lasts, in a long storm, for up to 140 blocks: past the deadlines of both of a forward's HTLCs.
func (w *world) longOutage() time.Duration {
	if !w.long {
		return min(w.upTo(w.paced(20*time.Second)), max(0, w.calmAt-w.now))
	}
	if w.corner.late {
		if d := w.untilDeadline(); d > 0 {
			return min(d, max(0, w.calmAt-w.now))
		}
	}
	return min(w.between(w.blocks(10), w.blocks(pick[int64](w, 40, 70, 100, 140))), max(0, w.calmAt-w.now))
}

func (m *machine) reboot() {
	if m.life == nil {
		return
	}
	m.crash()
	m.after(m.outage(), func() {
		if m.life == nil && !m.gone {
			if m.oneIn(4) {
				m.skew -= m.upTo(time.Minute)
			}
			m.start()
		}
	})
}

func (w *world) cutPower() {
	w.onLink(func(*link) {
		w.count("power cuts of the whole hub")
		for _, m := range w.hub.machines {
			m.reboot()
		}
	})
}

// timeOut severs a machine's links if it stays silent for long.
func (m *machine) timeOut(silence time.Duration) {
	if l, patience := m.life, m.between(time.Second, 6*time.Second); l != nil && patience < silence {
		m.after(min(patience, m.calmAt-m.now-1), l.severAll)
	}
}

func (m *machine) freeze() {
	d := m.outage()
	m.say(m, "FREEZES for %v", d)
	m.count("freezes")
	m.frozen = max(m.frozen, m.now+d)
	m.upset = max(m.upset, m.frozen)
	m.timeOut(d)
}

func (m *machine) isolate() {
	d := m.outage()
	m.say(m, "is CUT OFF for %v", d)
	m.count("partitions")
	m.cutOff = max(m.cutOff, m.now+d)
	m.timeOut(d)
}

// partition cuts a hub machine off from one or both others, one way or both. Peers still reach it.
func (w *world) partition() {
	a, until := w.rand.IntN(3), w.now+w.outage()
	w.count("partitions")
	for b := range 3 {
		for _, way := range [][2]int{{a, b}, {b, a}} {
			if a != b && !w.oneIn(4) {
				w.say("mesh", "is CUT from %d to %d for %v", way[0], way[1], until-w.now)
				w.mesh.cut[way[0]][way[1]] = until
			}
		}
	}
}

func (k *link) disconnect() {
	k.say(k, "is DISCONNECTED from %v", k.other)
	k.count("disconnections")
	k.sever(k.conn)
}

// stall holds back what an end sends, as a bad network or an unwilling peer would.
func (k *link) stall() {
	d := k.outage()
	k.say(k, "STALLS towards %v for %v", k.other, d)
	k.count("stalls")
	k.busy = max(k.busy, k.now+d)
}

// usualFlush is the slowest of the disks that have nothing wrong with them.
const usualFlush = 40 * ms

func (m *machine) slowDisk() {
	if usual := m.flush; usual <= usualFlush {
		m.flush = pick(m.world, 80*ms, 400*ms)
		m.say(m, "has a SLOW DISK, of %v a flush", m.flush)
		m.after(m.outage(), func() { m.flush = usual })
	}
}

// jumpClock only goes forward, as after a suspension: a process measures time with a monotonic
// clock. Clocks go back across a reboot.
func (m *machine) jumpClock() {
	d := m.upTo(pick(m.world, 3*time.Second, 2*time.Minute))
	m.say(m, "has its CLOCK JUMP by %v", d)
	m.count("clock jumps")
	m.skew, m.upset = m.skew+d, max(m.upset, m.now)
}

// loseHubDisk takes one disk at a time, which is what the design assumes: the last machine to lose one
// must have caught up. In the worst case a second machine has missed the latest records, and the only
// other one that has them crashes too.
func (w *world) loseHubDisk() {
	m := pick(w, w.hub.machines...)
	if w.oneIn(3) {
		m.backup = nil
	} else {
		m.takeBackup()
	}
	age, worst, step := w.upTo(8*time.Second), w.oneIn(3), 1+w.rand.IntN(2)
	behind, witness := m.machines[(m.number+step)%3], m.machines[(m.number+3-step)%3]
	if worst {
		age = min(age/2, w.calmAt-w.now)
		w.say(behind, "is CUT OFF for %v", age)
		behind.cutOff = max(behind.cutOff, w.now+age)
	}
	w.after(age, func() {
		if !w.storming || w.lastRestored != nil && !w.lastRestored.whole() {
			return
		}
		w.lastRestored = m
		m.restore("hub")
		if worst {
			witness.reboot()
		}
	})
}

// restore reboots a machine on its backup, or on an empty disk if it has none.
func (m *machine) restore(kind string) {
	m.reboot()
	d, what := disk{fs: vfs.NewCrashableMem()}, "wiped"
	if m.backup != nil {
		d, what, m.backup = *m.backup, "rolled back", nil
	}
	m.say(m, "has its DISK %s", what)
	m.count(kind + " disks " + what)
	m.mount(d)
	m.replaced = true
}

func (w *world) losePeerDisk() {
	n := pick(w, w.peers()...)
	m := n.machines[0]
	m.takeBackup()
	w.after(w.upTo(10*time.Second), func() {
		if w.storming && n.mayTurnUnsound() && m.backup != nil {
			if w.oneIn(3) {
				m.backup, n.birth = nil, simchain.StartHeight
			}
			n.restorePeer()
		}
	})
}

// restoreAndClose brings a phone back from an old copy while it cannot reach the hub, often with a
// chain server that has to catch up. Its owner then asks for the money.
func (w *world) restoreAndClose() {
	n := pick(w, w.peers()...)
	m, ends := n.machines[0], w.endsOf(n)
	m.takeBackup()
	w.volley(n)
	w.after(w.between(2*time.Second, 30*time.Second), func() {
		if !w.storming || !n.mayTurnUnsound() || m.backup == nil {
			return
		}
		if m.ancient != nil {
			m.backup = m.ancient
		}
		n.keepOffline(w.longOutage())
		if !w.oneIn(3) {
			m.sicken(syncing, min(w.upTo(20*time.Second), w.calmAt-w.now), w.rand.Int32N(200))
		}
		n.restorePeer()
		for _, e := range ends {
			e.close(true)
		}
	})
}

// killForLong keeps one hub machine down, and meanwhile restarts another.
func (w *world) killForLong() {
	if slices.ContainsFunc(w.hub.machines, func(m *machine) bool { return w.now < m.downUntil }) {
		return
	}
	m, d := pick(w, w.hub.machines...), w.longOutage()
	w.say(m, "is DEAD for %v", d)
	w.count("machines long dead")
	m.downUntil = w.now + d
	m.reboot()
	w.after(w.upTo(d), m.machines[(m.number+1+w.rand.IntN(2))%3].reboot)
}

// reorg replaces one or two blocks, sometimes with a rival of a splice that they held.
func (w *world) reorg() {
	depth := 1 + w.rand.IntN(chain.FinalDepth-1)
	var rivals []*wire.MsgTx
	if tx := w.rival(); tx != nil && w.oneIn(2) {
		rivals = append(rivals, tx)
	}
	w.applyCensorship()
	if w.chain.Reorg(epoch.Add(w.now), depth, rivals...) != nil {
		return // the rival is beaten for good
	}
	w.say("chain", "REORG of %d blocks", depth)
	w.count("reorgs")
	w.reorgedTo = w.chain.Tip().Height
	for _, n := range w.nodes {
		n.noteEstimates(w.chain.Tip().Height)
	}
	w.noteBlock(w.chain.Block(w.chain.Tip().Height))
}

// vanish takes a peer away until its channels have been closed on chain.
func (w *world) vanish() {
	w.onLink(func(k *link) {
		if k.node == w.hub {
			k = k.other
		}
		if !w.hub.amnesiac { // or nobody could close the channel
			k.count("peers vanished")
			k.leave()
		}
	})
}

func (n *node) leave() {
	n.say(n, "VANISHES")
	n.gone, n.wasGone = true, true
	n.machines[0].crash()
	for _, c := range n.channels {
		if c.endOf(n) != nil {
			c.closing, c.forcing = true, true
		}
	}
}

// heal ends every fault.
func (w *world) heal() {
	w.say("script", "THE STORM IS OVER")
	w.mesh = mesh{}
	w.chain.Release(w.miner.held...)
	w.chain.SetFeeRate(253)
	for _, n := range w.nodes {
		n.takeOut()
		n.recover()
		for _, m := range n.machines {
			m.cutOff = 0
			m.cure()
			if !n.gone {
				m.start()
			}
			if n.liar && m.life != nil {
				m.life.severAll()
			}
		}
		if n != w.hub && n.amnesiac {
			n.call(n.shardOfPeer(w.hub), &op.Connect{Peer: w.hub.ring.NodeID(), Addrs: []string{"hub"}}, nil)
		}
	}
}
