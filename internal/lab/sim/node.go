package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/groups/control"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/lab/owngossip"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// stormPolicy has a short expiry delta, so that a long storm can outlast both HTLCs of a forward. A theft has the default.
var stormPolicy = ln.Policy{BaseFee: 1001, FeePPM: 500, ExpiryDelta: 80}

const defaultExpiryDelta = 144

// node is the hub or one of its peers.
type node struct {
	*world
	name      string
	ring      *keys.Ring
	shards    int
	slots     *slot.Map
	machines  []*machine
	refusals  refusal.Front
	gossip    owngossip.Log
	histories []*history // by group
	waiting   []*request // and some that have been answered since

	// tenant is nil unless it has a vault.
	tenant *tenant

	// swappedIn is what its swap-in addresses have been paid.
	swappedIn ln.Sat
	// standard makes it a peer that knows only BOLT 2's splices.
	standard bool
	// plain makes it a peer that lacks the claim window.
	plain         bool
	holdFor       time.Duration
	deadlines     shard.Deadlines
	settleEvery   time.Duration
	settleWait    time.Duration
	anchorReserve ln.Sat
	pool          int
	maxMembers    int
	latency       time.Duration // one way, to the hub
	sluggish      time.Duration // the longest that an input waits for a turn
	deposited     ln.Sat
	birth         int32                  // set once it is restored from its seed
	addresses     map[string]wallet.Coin // by script, derived when it first double-spends

	// A liar's node is the real one, with its messages changed on their way. An amnesiac has lost
	// flushed writes. The promises are made to neither.
	liar, amnesiac bool
	// thief makes it steal in a theft. silence is set on a peer once it or the hub has begun to. downgraded says
	// that whichever is the thief agrees to the claim window, and then offers its HTLCs without one.
	thief, downgraded bool
	silence           *silence
	estimated         map[int32]estimates
	// evidence is how plain it is to the node that it has been restored or moved, and verdict how it learns that.
	evidence recovery.Freshness
	verdict  recovery.Disk
	// halted says that it is stale and awaits the operator's order, and backedUp that the hub has had its one full backup.
	halted, backedUp bool
	staleSince       int32
	// upgradedAt is when a corner has given it fixed keys.
	upgradedAt time.Duration
	// gone keeps it down until the run is nearly over.
	gone, wasGone bool
	// pocket is set while a phone is put away, and offline is until when it cannot reach the hub.
	pocket   *pocket
	offline  time.Duration
	hindered hindrances
	// coinless makes it a phone whose wallet is empty. earned is what the payments that have been
	// followed to their end have brought it.
	coinless bool
	earned   ln.Msat
	// These are sabotage. A hasty node's disks report a flush before they make it, a trusting one takes its
	// chain server's word, and an unpushed phone's wakes are never passed on.
	hasty, trusting, unpushed bool
	// unguarded is sabotage too: its machines punish nothing without a leader.
	unguarded bool
}

func (n *node) String() string { return n.name }

func (n *node) sound() bool { return !n.liar && !n.amnesiac && !n.thief }

func (n *node) hasWindow() bool {
	return !n.standard && !n.plain
}

func (n *node) shardOf(key []byte) group.Index { return n.slots.OwnerOfKey(key) }

// groups counts the control group, the shards, and those that wait for slots.
func (n *node) groups() group.Index { return group.Index(len(n.histories)) }

func (n *node) shardOfPeer(peer *node) group.Index {
	id := peer.ring.NodeID()
	return n.shardOf(id[:])
}

func (w *world) peers() []*node { return w.nodes[1:] }

func (w *world) nodeByID(id ln.NodeID) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.ring.NodeID() == id })]
}

// populate draws the nodes, and starts them.
func (w *world) populate() {
	w.hub = w.addNode("hub", 3, 2+w.rand.IntN(2))
	w.hub.settleEvery, w.hub.maxMembers = pick(w, 0, 0, 9*time.Second), pick(w, 0, 0, 2)
	w.hub.pool = control.HubPool
	w.hub.settleWait = pick(w, 0, 20*time.Second, 20*time.Second)
	w.hub.holdFor = 10 * time.Second * time.Duration(w.hub.ring.NodeID()[1]%3)
	// Waiting out a delay is much of a run's cost, and a long storm ends in many.
	var phones shard.Deadlines
	switch {
	case w.corner.towers:
		phones.Punish = towerDelay
		w.startTower()
	case w.oneIn(12) && w.corner.thieves == nobody:
		phones = shard.PhoneDeadlines
	case w.long:
		phones.Punish, w.hub.deadlines.Punish = 288, 288
	}
	for i := range 3 + w.rand.IntN(2) {
		n := w.addNode(fmt.Sprintf("peer%d", i+1), 1, 1)
		n.standard, n.latency = i > 1 && w.oneIn(3), pick(w, ms, 10*ms, 30*ms, 90*ms)
		n.deadlines = phones
		n.plain = w.oneIn(3)
		if w.corner.towers || w.corner.refunds { // An older peer has neither.
			n.standard, n.plain = false, false
		}
		if w.has("no-coin") && ((w.long || w.corner.thieves != nobody) && w.oneIn(2) || w.oneIn(8)) {
			n.coinless, n.anchorReserve = true, 0
		}
	}
	w.drawEstimators()
	w.openVault()
	w.allowDelayedRefunds()
	w.drawStrangerLimit()
	w.castThieves()
}

func (w *world) addNode(name string, machines, shards int) *node {
	n := &node{world: w, name: name, ring: keys.NewRing(w.secret()), shards: shards, sluggish: pick(w, ms/10, ms, 4*ms)}
	n.estimated = map[int32]estimates{}
	n.hindered = hindrances{idle: map[int32]bool{}, ranBefore: map[int32]bool{}, apart: map[int32]bool{}}
	n.verdict.Alone = machines == 1
	n.anchorReserve, w.nodes = pick[ln.Sat](w, 0, 100_000), append(w.nodes, n)
	n.slots = slot.Founding(shards)
	for range 1 + shards + n.spareGroups() {
		n.histories = append(n.histories, newHistory(n))
	}
	for number := range machines {
		m := &machine{node: n, number: number, flush: pick(w, ms, 4*ms, 4*ms, 40*ms), skew: w.upTo(time.Minute)}
		if w.corner.thieves != nobody {
			m.skew /= 100 // A minute is 100 of a theft's blocks, which a node would take for old ones after a start.
		}
		m.mount(disk{fs: vfs.NewCrashableMem(), founder: true})
		n.machines = append(n.machines, m)
		w.after(w.upTo(100*ms), m.start)
	}
	return n
}

// app is what package node assembles, with simulated links and a simulated chain source.
func (l *life) app(index group.Index) group.Start {
	log, hub := slog.New(logger{l}), l.node == l.hub
	strangers := risk.Strangers{Limit: l.strangerLimit, PayeeLimit: l.payeeLimit()}
	peers := named.Peers{}
	if !hub {
		peers[l.hub.ring.NodeID()] = named.Peer{}
	}
	l.nameRoutingPeers(peers)
	if index == group.Control {
		return l.rewindable(control.Start(control.Config{
			Moves: l.followMoves(), Ring: l.ring, Shards: l.shards, Chain: l.chainSource(!hub), Coordinator: hub, Disk: l.verdict, Strangers: strangers, SettleEvery: l.settleEvery,
			SettleWait: l.settleWait, MaxMembers: l.maxMembers, AnchorReserve: l.anchorReserve, Pool: l.pool, Clock: l.steadyClock, Observer: l.observe, Log: log,
			Birth: cmp.Or(l.birth, l.firstHeight()), FromSeed: l.birth != 0,
		}))
	}
	return l.startShard(shard.Config{
		Ring: l.ring, Params: &chaincfg.RegressionNetParams, Shards: l.shards, Chain: l.chainSource(!hub), Dialer: l,
		Coordinator: hub, AlwaysOn: l.claimsForeground(), Disk: l.verdict, Strangers: strangers, Named: peers, Policy: l.policy, HoldFor: l.holdFor, Birth: l.birth, Observer: l.observe, Log: log,
		Crowded: hub && l.has("crowded") && l.ring.NodeID()[4]%2 == 0, // in one run of two
		Sell:    terms, SettleEvery: l.settleEvery, KeepsReserve: l.anchorReserve > 0, AskHeights: true, Deadlines: l.deadlines, EvictAfter: l.evictAfter(), RenewAfter: l.renewAfter(), Saved: l.checkSaved, Skipped: l.checkSkipped, Clock: l.steadyClock,
		FirstHeight: l.firstHeight(), MayBeCopy: l.beganLate(),
		Admission: l.admission(), Announce: l.checkGossip, Moves: l.followMoves(), Treasury: l.treasuryRules(), Tower: l.towerConfig(), Vault: l.vaultNews(), Descent: l.descent(),
	})
}

// claimsForeground is true of half the phones in one run of three. The faults stop them without notice all the same.
func (n *node) claimsForeground() bool {
	return n.has("foreground") && n.hub.ring.NodeID()[2]%3 == 0 && n.ring.NodeID()[3]%2 == 0
}

// request is a client's call. The client repeats it at another machine if the one that it asked dies.
type request struct {
	to     group.Index
	slots  slot.Set // of that group, at first
	body   any
	answer func(any)
	done   bool
}

// call returns at once. answer may be nil.
func (n *node) call(to group.Index, body any, answer func(any)) {
	r := &request{to: to, slots: n.slots.Slots(to), body: body, answer: answer}
	n.waiting = append(n.waiting, r)
	n.send(r)
}

func (n *node) send(r *request) {
	l := pick(n.world, n.machines...).life
	if _, open := r.body.(*op.Open); open && n.gone {
		r.done = true
		return // It would open a channel after all the others have been closed.
	}
	if l == nil {
		n.repeat(r)
		return
	}
	n.describe(l, "is asked", r.body)
	l.asked = append(l.asked, r)
	l.Resume(&core.Call{Group: core.GroupID{Index: r.to}, Request: r.body, Answer: func(answer any) {
		if !l.alive() {
			return
		}
		if r.done {
			n.fail("%v answered %T twice", l, r.body)
		}
		if n.wantsVault(answer) {
			l.asked = slices.DeleteFunc(l.asked, func(other *request) bool { return other == r })
			n.repeat(r)
			return
		}
		l.checkAnswerInVault(r.body, answer)
		r.done, l.asked = true, slices.DeleteFunc(l.asked, func(other *request) bool { return other == r })
		n.describe(l, "answers", answer)
		n.checkNoDoubts(answer)
		if wrong, ok := answer.(*slot.WrongGroup); ok {
			n.redirect(r, wrong)
		} else if r.answer != nil {
			n.after(0, func() { r.answer(answer) })
		}
	}})
}

func (n *node) repeat(r *request) { n.after(n.between(100*ms, 900*ms), func() { n.send(r) }) }

// try lets time pass until the node answers.
func (n *node) try(to group.Index, body any) (answer any) {
	n.call(to, body, func(a any) { answer = a })
	if !n.until(time.Minute, func() bool { return answer != nil }) {
		n.must(fmt.Errorf("%v did not answer %T within a minute", n, body))
	}
	return answer
}

// ask is try for a request that must succeed.
func ask[A any](n *node, to group.Index, body any) *A {
	got := n.try(to, body)
	answer, ok := got.(*A)
	if !ok {
		n.must(fmt.Errorf("%v answered %T with: %v", n, body, got))
	}
	return answer
}

func (n *node) wallet() *op.Wallet { return ask[op.Wallet](n, group.Control, &op.GetWallet{}) }

// logger puts a machine's log in the trace. An error in it fails the run.
type logger struct{ *life }

func (l logger) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (l logger) WithAttrs([]slog.Attr) slog.Handler               { return l }
func (l logger) WithGroup(string) slog.Handler                    { return l }

func (l logger) Handle(_ context.Context, r slog.Record) error {
	if !l.alive() {
		return nil
	}
	if name, ok := countedLogs[r.Message]; ok {
		l.count(name)
	}
	if l.Trace == nil && r.Level < slog.LevelError {
		return nil
	}
	text := r.Message
	r.Attrs(func(a slog.Attr) bool {
		text += " " + a.String()
		return true
	})
	l.say(l, "logs: %s", text)
	l.noteUnclosed(text)
	if r.Level >= slog.LevelError && l.sound() && !l.superseded && !l.dueAlarm(text) && !l.expectsError(text) {
		l.fail("%v logged an error: %s", l, text)
	}
	return nil
}

// dueAlarm reports whether a log line calls a commitment revoked that a peer has really cheated with.
func (w *world) dueAlarm(text string) bool {
	return slices.ContainsFunc(w.channels, func(c *channel) bool {
		return slices.ContainsFunc(c.ends[:], func(e *end) bool {
			return e.revokedTx != nil && strings.HasSuffix(text, "by=revoked commitment txid="+e.revokedTx.TxHash().String())
		})
	})
}

var countedLogs = map[string]string{
	"the vault answers again": "phones attached again",
	"the vault has lost entries that it had acknowledged, so the wallet's state is being sent again": "vaults refilled",
	"another device has taken over this wallet, so this one only watches the chain":                  "devices superseded",

	"leading":                         "elections",
	"copied a group's state":          "snapshots copied",
	"settlement released":             "settlement transactions",
	"settlement abandoned":            "settlements abandoned",
	"member left out of a settlement": "members left out",
}
