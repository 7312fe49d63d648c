package sim

import (
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

// A theft takes the place of the storm. Either the hub robs its phones, or peers rob the hub. The thief goes
// silent amid payments, and the run then lasts for as many blocks as its plan needs, up to about 1,500.

// thieves says who steals in a run.
type thieves int

const (
	nobody thieves = iota
	theHub
	somePeers
)

const (
	// theftGap is the time between blocks. Two leave the slowest link time to settle an HTLC.
	theftGap = 600 * ms
	// holdInTheft is how long a payee holds an invoice, so that all of a heist's payments are in flight together.
	holdInTheft = 4 * time.Second
)

// plot is the course of a theft.
type plot struct {
	// finalDelta is that of its payments, and expiry about when their last HTLCs expire.
	finalDelta uint32
	expiry     int32
	// turns are the heights at which something decisive happens. Spikes in fees begin at them.
	turns []int32
	// due holds what happens just before each block, and end is the last block.
	due map[int32][]func()
	end int32
	// patient has the thieves leave the close to a hub that doubts its disk.
	patient bool
	// pause puts off the next block.
	pause time.Duration
}

// mishaps are the faults that also strike during a theft, at a low rate.
var mishaps = []string{"crash", "power-cut", "disconnect", "hub-disk", "reorg"}

func (w *world) castThieves() {
	switch w.corner.thieves {
	case nobody:
	case theHub:
		w.hub.thief = true
	case somePeers:
		for range 2 {
			n := pick(w, w.peers()...)
			n.thief, n.coinless = true, false
		}
		if w.strangerLimit < defaultStrangerLimit && w.oneIn(2) { // it takes three to pass the limit together
			for _, n := range w.peers() {
				n.thief, n.coinless, n.plain = true, false, true
			}
		}
	}
	for _, n := range w.peers() {
		n.downgraded = (n.thief || w.hub.thief) && n.hasWindow() && w.oneIn(8)
	}
}

func (w *world) theft() {
	w.say("script", "THE THEFT BEGINS")
	w.storming, w.calmAt = true, math.MaxInt64/2
	w.plot = plot{finalDelta: pick[uint32](w, 40, 40, 144), due: map[int32][]func(){}}
	w.miner = miner{gap: func() time.Duration { return theftGap }, lag: 20 * ms}
	w.chain.SetFeeRate(pick[ln.FeeRate](w, 253, 750, 1250, 2500))
	if w.corner.thieves == somePeers && w.hub.anchorReserve > 0 && w.has("scarce-coins") && w.oneIn(4) {
		w.makeCoinsScarce()
	}
	w.pressOnLimits()
	for _, n := range w.peers() {
		w.volley(n) // so that there are commitments to revoke
	}
	w.sleep(holdInTheft + 2*time.Second)
	if w.oneIn(3) {
		w.leaveSettlementOpen()
	}

	w.plot.expiry = w.chain.Tip().Height + int32(w.plot.finalDelta) + 6
	w.plot.turns = []int32{w.plot.expiry - 30, w.plot.expiry - 20, w.plot.expiry, w.plot.expiry + 10}
	if !w.hub.thief && w.has("move") && w.oneIn(4) {
		w.plot.patient = true
		w.before(w.plot.expiry-w.rand.Int32N(20), w.hub.move)
	}
	for _, n := range where(w.peers(), func(n *node) bool { return n.thief || w.hub.thief }) {
		w.planHeist(n)
	}
	for range w.rand.IntN(3) {
		w.planSpike()
	}
	for _, f := range where(faults, func(f fault) bool { return slices.Contains(mishaps, f.name) }) {
		if w.oneIn(2) {
			w.strikeOften(f, 12*f.every)
		}
	}
	w.splitOften(30 * time.Second)
	w.until(24*time.Hour, func() bool { return w.chain.Tip().Height >= w.plot.end })
	w.calmAt = w.now + 12*time.Second // the longest outage
	w.sleep(w.calmAt - w.now)
	w.storming = false
}

// before does something just before a block is mined, and makes the theft last until then.
func (w *world) before(height int32, do func()) {
	height = max(height, w.chain.Tip().Height+2)
	w.plot.due[height] = append(w.plot.due[height], do)
	w.plot.end = max(w.plot.end, height)
}

// advancePlot runs before each block, and returns how long that block must still wait.
func (w *world) advancePlot() (pause time.Duration) {
	next := w.chain.Tip().Height + 1
	// A reorg adds a block without coming here.
	for height := next - 3; height <= next; height++ {
		due := w.plot.due[height]
		delete(w.plot.due, height)
		for _, do := range due {
			do()
		}
	}
	pause, w.plot.pause = w.plot.pause, 0
	if pause > 0 {
		return pause
	}
	for _, c := range w.channels {
		for _, e := range c.ends {
			if e.loot != nil {
				e.releaseLoot()
			}
		}
	}
	return 0
}

// makeCoinsScarce gives a thief more channels than the hub has coins for their closes, and leaves the hub only those coins.
func (w *world) makeCoinsScarce() {
	thief, batch := pick(w, where(w.peers(), func(n *node) bool { return n.thief })...), &op.Open{Key: w.newKey(), FeeLimit: ln.MaxMoney, FeeRate: w.chain.FeeRate()}
	for range 10 {
		batch.Channels = append(batch.Channels, op.NewChannel{Peer: thief.ring.NodeID(), Capacity: 1_000_000, Push: 500_000_000})
	}
	ask[op.Opened](w.hub, group.Control, batch)
	w.sleep(12 * theftGap)
	elsewhere := bolt3.KeyOutput(curve.Public(w.secret()))
	w.outside[string(elsewhere)] = true
	w.hub.earned -= ask[op.Withdrawn](w.hub, group.Control, &op.Withdraw{Key: w.newKey(), FeeLimit: ln.MaxMoney, Script: elsewhere, All: true, FeeRate: w.chain.FeeRate()}).Amount.Msat()
	w.sleep(2 * theftGap)
	w.cover.judged = true
	w.count("hubs left with only their reserve")
}

// leaveSettlementOpen starts splices that stay unmined until the heists are under way. A spike can then leave them behind.
func (w *world) leaveSettlementOpen() {
	for _, e := range w.endsOf(w.hub) {
		e.censor(w.chain.Tip().Height + int32(w.plot.finalDelta) - 12)
		asker := e.other()
		if asker.node.coinless || w.oneIn(2) {
			asker = e
		}
		asker.node.call(asker.shard(), &op.RequestSplice{Key: w.newKey(), Channel: asker.alias, Amount: 30_000, FeeLimit: feeLimit}, nil)
	}
	w.sleep(time.Second)
	w.hub.call(group.Control, &op.Settle{Key: w.newKey()}, nil)
	w.sleep(3 * time.Second)
	w.count("settlements left open")
}

// someBlocks draws a delay around one of the lengths that matter: the expiry delta, the claim window, and both.
func (w *world) someBlocks() int32 {
	return pick[int32](w, 0, 20, 60, 85, 130, 180, 225, 300, pick[int32](w, 20, 85, 450, 1000)) + w.rand.Int32N(25)
}

// planHeist draws what happens between the hub and one peer, one of which is a thief.
func (w *world) planHeist(n *node) {
	turns := []int32{w.plot.expiry - 20}
	for _, e := range w.endsOf(n) {
		thief := e
		if w.hub.thief {
			thief = e.other()
		}
		thief.bait()
		turns = append(turns, thief.planClose())
		if w.has("censor") && !w.oneIn(3) {
			until := w.plot.expiry + w.someBlocks()
			e.censor(until)
			turns = append(turns, until+1)
		}
	}
	w.plot.turns = append(w.plot.turns, turns...)
	w.plot.end = max(w.plot.end, max(slices.Max(turns), w.plot.expiry)+claimWindow+2*givenUpAfter)
	if n.thief {
		w.plot.end = max(w.plot.end, w.plot.expiry+int32(w.policy.ExpiryDelta)+claimWindow+givenUpAfter)
	} else if w.has("suspend") {
		n.planAbsence(pick(w, turns...))
	}

	strike := func(*link) { n.fallSilent() }
	switch {
	case n.thief:
	case w.has("old-phone") && w.oneIn(4):
		strike = func(*link) { n.revokeAndRestore() }
	case w.has("move") && w.oneIn(6):
		w.before(w.plot.expiry-25, n.move)
	}
	w.tripwires = append(w.tripwires, &tripwire{types: []lnwire.Type{lnwire.TypeUpdateFulfillHTLC}, on: n, prompt: true, strike: strike})
	w.after(2*holdInTheft, n.fallSilent)
}

// revokeAndRestore copies a phone's disk as it claims a payment, and puts the copy back once that commitment is
// revoked. The hub then does all that it can to have the phone publish it.
func (n *node) revokeAndRestore() {
	n.after(0, n.machines[0].takeBackup)
	n.after(n.between(100*ms, 2*time.Second), func() {
		n.fallSilent()
		n.restorePeer()
		for _, e := range n.endsOf(n) {
			if n.oneIn(2) {
				e.close(true)
			}
		}
	})
}

// bait starts the payments that a thief means to keep both ways: those that it pays and takes back, and those that
// it claims only once the hub has refunded their payer.
func (e *end) bait() {
	w := e.world
	from, to := e, e.other()
	far := pick(w, where(w.openEnds(), func(far *end) bool { return far.node != w.hub && far.endOf(e.endOf(w.hub).other().node) == nil })...)
	switch {
	case far == nil || w.oneIn(4):
	case e.node == w.hub:
	case w.oneIn(4):
		to = far
	default:
		from, to = far, e
	}
	count, least, spread := 1+w.rand.IntN(3), 20_000_000.0, 40.0
	switch w.rand.IntN(5) {
	case 0:
		count, least, spread = 10+w.rand.IntN(30), 3_000_000, 4
	case 1:
		least, spread = 4_000_000, 3
	}
	intent := pick(w, accept, keysend, holdThenSettle, holdThenSettle)
	for range count {
		amount := ln.Msat(least * math.Pow(spread, w.rand.Float64()))
		room := min(from.stored.Channel.Spendable, to.other().stored.Channel.Spendable) * 9 / 10
		w.start(from, to, max(1, min(amount, room/ln.Msat(count))), intent)
	}
}

// planClose draws when a thief gets a commitment of its own mined, if the channel is still open by then.
func (e *end) planClose() (height int32) {
	w := e.world
	height = w.plot.expiry + pick(w, -25, 3, w.someBlocks(), w.someBlocks(), w.someBlocks())
	if w.plot.patient {
		height = w.plot.expiry + int32(w.policy.ExpiryDelta) + claimWindow
	}
	e.loot = &loot{closeAt: height, claimAt: pick(w, math.MaxInt32, math.MaxInt32, math.MaxInt32, height+w.someBlocks())}
	cheats := w.has("cheat") && w.oneIn(6)
	w.before(height, func() {
		if _, closedBy := e.current(); closedBy != nil {
			return
		}
		if cheats && e.other().node.sound() {
			e.publishRevoked()
		}
		if e.revokedTx == nil {
			e.close(true)
		}
	})
	return height
}

// planSpike multiplies the market's rate by up to 100, for 2 blocks or for hundreds.
func (w *world) planSpike() {
	usual, from := w.chain.FeeRate(), pick(w, w.plot.turns...)
	move := func(rate ln.FeeRate) func() {
		return func() {
			w.say("chain", "the market moves to %d sat/kw", rate)
			w.chain.SetFeeRate(rate)
		}
	}
	w.count("spikes in fees")
	w.before(from, move(min(usual*pick[ln.FeeRate](w, 2, 4, 4, 10, 10, 30, 100), 75_000)))
	until := from + 2 + w.someBlocks()
	w.before(until, move(usual))
	w.plot.end = max(w.plot.end, until+2*givenUpAfter)
}

// planAbsence draws when a phone that is being robbed runs: always, not for a while from some block on, or only for
// some seconds in each claim window. The hub sends it no wake-ups.
func (n *node) planAbsence(from int32) {
	switch n.rand.IntN(3) {
	case 0:
		n.before(from, func() { n.putAway(24*time.Hour, true) })
		n.before(from+pick[int32](n.world, 30, 130, 160, 160), n.takeOut)
	case 1:
		n.before(from, func() { n.runSeldom(pick[int32](n.world, 50, claimWindow-1, claimWindow-1)) })
	}
}

// runSeldom suspends a phone, and runs it once in so many blocks. No block comes while it runs.
func (n *node) runSeldom(every int32) {
	if !n.storming {
		return
	}
	n.putAway(24*time.Hour, true)
	next := n.chain.Tip().Height + 1 + every
	n.plot.due[next] = append(n.plot.due[next], func() {
		began, length := n.now, n.between(15*time.Second, 25*time.Second)
		n.takeOut()
		n.plot.pause = max(n.plot.pause, length+ms)
		n.after(length, func() {
			if n.hindered.own <= began {
				n.hindered.ranBefore[n.chain.Tip().Height+1] = true
				n.count("short runs of a phone")
			}
			n.runSeldom(every)
		})
	})
}

// checkAmongThieves judges a payment that touched a thief, for its honest ends. They need not agree, but each
// must report what became of its own money, and a payee that was robbed needs an excuse.
func (p *payment) checkAmongThieves(record *op.Payment, invoice op.InvoiceStatus) {
	w, payer, payee := p.from.world, p.from.node, p.to.node
	in, out := p.legs()
	// A penalty takes every HTLC, so its victim is owed all that it had been paid.
	if cheat := p.to.cheat(); cheat != nil {
		out.fate = returned
		if cheat.node == w.hub && p.received || cheat.node == payee && out.payer.paid(out.hash) || cheat.node == payer && p.received {
			out.fate = delivered
		}
	}
	if cheat := p.from.cheat(); cheat != nil {
		in.fate = returned
		if in.payer.paid(in.hash) || cheat.node == payer && out.fate == delivered {
			in.fate = delivered
		}
	}
	story := func(what string) {
		w.fail("%v %s: its invoice is %q, the payer gave %v, and the payee got %v", p, what, invoice, in, out)
	}
	switch {
	case !payer.sound():
	case record == nil || record.Status == op.PaymentPending:
		story("has no outcome")
	case record.Status == op.PaymentFailed && in.fate == delivered:
		story("failed, and cost its payer the money")
	case record.Status != op.PaymentSucceeded && in.fate == unclaimed && in.amount.Sat() > uneconomic:
		story("was never taken back")
	}
	if payee.sound() && (invoice == op.InvoicePaid && out.fate == returned || invoice != op.InvoicePaid && out.fate == delivered) {
		story("is misreported to its payee")
	}
	if payee.sound() && out.fate == delivered && out.spentAt > out.expiry && out.payer.windowed() {
		w.count("claims that the window saved")
	}
	p.follow(in, out)
}

// paid reports whether either end's last commitment has an HTLC of this end's as fulfilled.
func (e *end) paid(hash ln.Hash) bool {
	return slices.ContainsFunc(slices.Concat(e.sheet().paid[e.side], e.other().sheet().paid[e.side]), func(u update) bool { return u.hash == hash })
}
