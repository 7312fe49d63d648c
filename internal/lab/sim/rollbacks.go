package sim

import (
	"context"
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file is the corner "rollbacks". In place of a storm, the vault goes back while one wallet is on two devices, which take turns.
// Two rules are checked besides the usual ones: no device overwrites what the vault has confirmed since its rollback, and none
// revokes a commitment that another has let out.

const (
	// never is later than any run ends.
	never = time.Duration(math.MaxInt64 / 4)
	// settleWithin is long enough for a device to reach its vault and its hub, or to finish a payment and seal.
	settleWithin = 4 * time.Second
)

// user has that wallet.
type user struct {
	*node
	end *end
	// mayClose is false while a close that the vault then loses would have no other witness, which is the open bug rollback-1.
	mayClose bool
}

func (w *world) stageRollback() {
	u := w.newUser()
	pick(w, u.loseARestore, u.loseARestore, u.loseARestoreAndItsBackup, u.wakeACopy, u.replayToARestore)()
	u.startAll()
}

func (w *world) newUser() *user {
	phone := w.peers()[0]
	u := &user{node: phone, end: w.endsOf(phone)[0]}
	w.storming, w.calmAt = true, never
	w.miner.gap = func() time.Duration { return w.blockGap }
	u.pay()
	return u
}

// startAll ends the scene with every device running.
func (u *user) startAll() {
	for _, m := range append(slices.Clone(u.keeper.ghosts), u.machines[0]) {
		m.regainSignal()
	}
	u.sleep(settleWithin)
	u.storming, u.calmAt = false, u.now
}

// loseARestore has the vault forget the new device, of which the old one has never heard.
func (u *user) loseARestore() {
	u.count("restores lost in a rollback")
	old, backup := u.machines[0], u.keeper.Backup()
	if u.oneIn(2) {
		u.use(old)
	}
	u.leave(old)
	next := u.restoreNow()
	u.mayClose = true
	if !u.oneIn(4) {
		u.use(next)
	}
	u.leave(next)
	u.putBackVault(backup, u.oneIn(2))
	u.takeTurns(old, next)
}

// wakeACopy has the vault go back to the day of a copy of the phone's directory.
func (u *user) wakeACopy() {
	u.count("copies as old as a rollback")
	original := u.machines[0]
	backup, copied := u.keeper.Backup(), original.twin(original.copyDisk())
	declared := u.oneIn(2)
	if declared && u.oneIn(2) {
		u.count("copies that show as such")
		copied.copyMark, u.mayClose = 1, true
	}
	original.crash()
	u.use(original)
	for range u.rand.IntN(60) { // The copy then takes a while to make as many records.
		u.orderInvoice(original)
		u.sleep(20 * ms)
	}
	u.sleep(u.blocks(1))
	u.leave(original)
	u.putBackVault(backup, declared)
	u.mayClose = true
	u.takeTurns(original, copied)
}

// replayToARestore has the vault pass off an old state as sealed. The new device is told to close while it cannot ask its hub.
func (u *user) replayToARestore() {
	u.count("old states passed off as sealed")
	old := u.machines[0]
	old.life.shipper.AskedToSeal()
	u.sleep(time.Second)
	u.start(u.end.other(), u.end, 5_000_000, keysend) // The state often has that in flight.
	u.sleep(u.upTo(4 * (u.latency + u.tenant.distance)))
	backup := u.keeper.Backup()
	u.sleep(settleWithin)
	u.pay()
	old.retire()
	u.putBackVault(backup, false)
	u.amnesiac, u.tenant.misled = true, true
	const blockGap = 100 * ms
	silence := 2 * recovery.Patience * blockGap
	u.keepOffline(silence)
	next := u.restoreNow()
	next.regainSignal()
	u.sleep(u.upTo(time.Second))
	if u.oneIn(2) {
		u.keeper.stalled = u.now + u.upTo(silence)
	}
	u.orderClose(next)
	u.miner.gap = func() time.Duration { return blockGap }
	u.sleep(silence)
	u.miner.gap = func() time.Duration { return u.blockGap }
}

func (u *user) takeTurns(a, b *machine) {
	if u.oneIn(2) {
		a, b = b, a
	}
	for _, m := range []*machine{a, b, a} {
		u.use(m)
		u.leave(m)
	}
}

// restoreNow takes a sealed head, and returns a device that is off.
func (u *user) restoreNow() *machine {
	ctx, stored := context.Background(), &shipping.Copy{Vault: caller{u.node}, Ring: u.ring}
	u.must(stored.Look(ctx, false))
	u.must(stored.Read(ctx))
	claim, lineage, err := stored.Claim(ctx, false, epoch.Add(u.now), u.random())
	u.must(err)
	return u.installDevice(stored, claim, lineage)
}

// pickUp allows for a call to the vault that was made with no signal, and has yet to time out.
func (u *user) pickUp(m *machine) {
	m.regainSignal()
	u.until(shipping.CallTimeout+shipping.Patience, func() bool { return m.life.links[u.hub] != nil })
	u.sleep(settleWithin)
}

// use does a few things on a device. One that does not have the wallet refuses them.
func (u *user) use(m *machine) {
	u.pickUp(m)
	for range 1 + u.rand.IntN(2) {
		switch draw := u.rand.IntN(10); {
		case draw < 3:
			u.orderInvoice(m)
			u.sleep(settleWithin)
		case draw < 6 && u.mayClose:
			u.closeUnseen(m)
			return
		case m.superseded || u.end.other().status() != op.ChannelOpen:
		case draw < 9:
			u.pay()
		default:
			u.call(u.end.shard(), &op.RequestSplice{Key: u.newKey(), Channel: u.end.alias, Amount: -5000, FeeLimit: feeLimit}, nil)
			u.sleep(time.Second)
			u.settle()
			u.sleep(u.blocks(5) + settleWithin)
		}
	}
}

// pay moves a little over the channel, from whichever end has it.
func (u *user) pay() {
	hub := u.end.other()
	from, to := hub, u.end
	if hub.view().Spendable < 10_000_000 {
		from, to = to, from
	}
	u.start(from, to, 5_000_000, keysend)
	u.sleep(settleWithin)
}

func (u *user) orderInvoice(m *machine) {
	preimage := ln.Preimage(u.secret())
	hash := preimage.Hash()
	m.order(&op.AddInvoice{Hash: hash, Preimage: &preimage, Secret: u.secret(), Amount: 1000, FinalDelta: switchkit.MinFinalDelta}, func(answer any) {
		if _, made := answer.(*op.Invoice); made {
			u.tenant.confirmed = append(u.tenant.confirmed, append([]byte(keyspace.Invoices), hash[:]...))
		}
	})
}

// closeUnseen force-closes with only the vault in reach.
func (u *user) closeUnseen(m *machine) {
	m.sicken(dead, never, 0)
	u.keepOffline(settleWithin)
	u.sleep(u.upTo(time.Second))
	u.orderClose(m)
	u.sleep(2 * time.Second)
}

func (u *user) orderClose(m *machine) {
	if e := u.end; !m.superseded {
		e.closing, e.forcing, e.ordered = true, true, true
	}
	m.order(&op.Close{Channel: u.end.alias, Force: true}, func(any) {})
}

// order asks this one device, once.
func (m *machine) order(request any, answer func(any)) {
	m.life.Resume(&core.Call{Group: core.GroupID{Index: group.Shard(0)}, Request: request, Answer: answer})
}

// leave switches a device off, or leaves it running with no signal. It then keeps what it has queued for its chain server.
func (u *user) leave(m *machine) {
	m.cutOff, m.downUntil = never, never
	m.sicken(dead, never, 0)
	if m.life != nil {
		m.life.severAll()
	}
	if u.oneIn(2) {
		m.crash()
	}
	u.sleep(u.between(time.Second, settleWithin))
}

func (m *machine) regainSignal() {
	if !m.retired {
		m.cutOff, m.downUntil = 0, 0
		m.cure()
		m.start()
	}
}

// takeBack follows a write of a device that the simulator had as superseded. Only the first write after a rollback may be one.
func (m *machine) takeBack() {
	if !m.corner.rollbacks || !m.tenant.behind {
		m.fail("%v has written over another device's head, which the vault had not lost", m)
		return
	}
	m.say(m, "HAS THE WALLET again")
	m.count("wallets taken back")
	m.machines[0].supersede()
	m.superseded, m.machines, m.amnesiac = false, []*machine{m}, true
}

// checkNothingOverwritten follows each write that leaves the vault whole.
func (n *node) checkNothingOverwritten() {
	t := n.tenant
	for _, key := range t.confirmed {
		n.count("confirmed changes held against a later write")
		if t.kept.Rows(group.Shard(0)).Get(key) == nil {
			n.fail("%v has overwritten an invoice that its vault had confirmed", n)
		}
	}
}

// checkNoneLetOut follows each revocation. The commitment may still be waiting for a chain server, on another device.
func (e *end) checkNoneLetOut() {
	if e.letOut != nil && *e.letOut < e.revoked {
		e.fail("%v has revoked commitment %d, which one of its devices has let out", e, *e.letOut)
	}
}
