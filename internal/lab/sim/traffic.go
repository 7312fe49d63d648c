package sim

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	stormLength = 30 * time.Second
	// feeLimit is what every splice request is willing to pay.
	feeLimit ln.Sat = 12_000
)

// drawClimate decides how long the storm is, in seconds and in blocks.
func (w *world) drawClimate() {
	w.pace, w.blockGap = 1, pick(w, time.Second, 2*time.Second, 4*time.Second)
	switch draw := w.rand.IntN(8); {
	case w.corner.thieves != nobody, w.corner.rollbacks:
		w.blockGap = 4 * time.Second // Blocks pause while a phone runs, and no node may take that for a stalled server.
	case draw == 0 && !w.corner.long || w.corner.slow: // Its outages outlast the protocol's longest timers, of 30 and 60 s.
		w.pace, w.blockGap = 6, 8*time.Second
	case draw <= 3 || w.corner.long:
		if w.has("long-storm") {
			w.pace, w.blockGap, w.long = 10, 2*time.Second, true
		}
	}
}

// fund fills the wallets, and starts the miner.
func (w *world) fund() {
	w.miner = miner{gap: func() time.Duration { return 250 * ms }, lag: 20 * ms}
	w.chain.SetFeeRate(pick[ln.FeeRate](w, 253, 253, 1250))
	w.survey()
	for _, n := range where(w.nodes, func(n *node) bool { return !n.coinless }) {
		script := ask[op.Address](n, group.Control, &op.NewAddress{}).Script
		var coins []*wire.TxOut
		for range 4 * len(n.machines) {
			coins = append(coins, wire.NewTxOut(pick[int64](w, 150_000, 2_000_000, 2_000_000, 9_000_000), script))
		}
		coins[0].Value = 20_000_000
		for _, coin := range coins {
			n.deposited += ln.Sat(coin.Value)
		}
		_, err := w.chain.Fund(coins...)
		w.must(err)
	}
	for range chain.FinalDepth {
		w.chain.Mine(epoch)
	}
	w.mine()
}

// setUp funds the wallets and opens a channel to every peer, without faults.
func (w *world) setUp() {
	w.fund()
	for _, n := range w.peers() {
		ask[op.Done](n, n.shardOfPeer(w.hub), &op.Connect{Peer: w.hub.ring.NodeID(), Addrs: []string{"hub"}, Wait: true})
	}
	batch := &op.Open{Key: w.newKey(), FeeLimit: ln.MaxMoney}
	for i, n := range w.peers() {
		if i == 0 || n.coinless || !w.oneIn(3) {
			batch.Channels = append(batch.Channels, w.newChannel(n))
		} else {
			w.open(n, w.hub)
		}
	}
	ask[op.Opened](w.hub, group.Control, batch)
	w.await(20*time.Second, "the channels must open", func() string {
		if len(where(w.openEnds(), func(e *end) bool { return e.stored.Channel.Hint.Channel != 0 })) < 2*len(w.peers()) {
			return "some have not"
		}
		return ""
	})
	if w.corner.absences {
		w.beginWithAbsence()
	}
	if w.long && w.has("old-phone") && w.oneIn(2) {
		w.age()
	}
}

// age copies the phones' disks, and lets more blocks pass than a node waits for its peer's word on one.
func (w *world) age() {
	for _, n := range w.peers() {
		m := n.machines[0]
		m.takeBackup()
		m.ancient, m.backup = m.backup, nil
	}
	w.miner.gap = func() time.Duration { return 25 * ms }
	w.sleep(4 * time.Second)
}

func (w *world) newChannel(to *node) op.NewChannel {
	capacity := pick[ln.Sat](w, 100_000, 300_000, 1_000_000, 3_000_000)
	if w.corner.thieves != nobody && !w.oneIn(4) { // most have much to steal, either way
		capacity = max(capacity, 1_000_000)
		return op.NewChannel{Peer: to.ring.NodeID(), Capacity: capacity, Push: capacity.Msat() / 2}
	}
	return op.NewChannel{Peer: to.ring.NodeID(), Capacity: capacity, Push: pick(w, 0, capacity.Msat()/3+1, capacity.Msat()/2, capacity.Msat()/2)}
}

func (w *world) open(from, to *node) {
	from.call(group.Control, &op.Open{Key: w.newKey(), FeeLimit: ln.MaxMoney, Channels: []op.NewChannel{w.newChannel(to)}}, nil)
}

// traffic is what clients and miners do. No seed leaves any of it out.
var traffic = []fault{
	{"payments", 1200 * ms, (*world).payBurst},
	{"splices", 1500 * ms, (*world).requestSplice},
	{"settlements", 4 * time.Second, (*world).settle},
	{"bumps", 2 * time.Second, (*world).bump},
	{"cancels", 8 * time.Second, (*world).cancelSplice},
	{"miners", 6 * time.Second, (*world).holdFundings},
	{"miners", 6 * time.Second, (*world).pickWinner},
	{"market", 15 * time.Second, (*world).moveMarket},
	{"opens", 25 * time.Second, (*world).openAnother},
	{"opens", 40 * time.Second, (*world).openBurst},
	{"closes", 60 * time.Second, func(w *world) { w.closeAny(false) }},
	{"closes", 150 * time.Second, func(w *world) { w.closeAny(true) }},
}

// storm runs traffic and faults. Each seed has its own mix, since a kind of event that is always
// frequent hides what only shows without it.
func (w *world) storm() {
	w.say("script", "THE STORM BEGINS")
	w.storming = true
	w.payAmidCandidates()
	w.calmAt = w.now + w.paced(stormLength)
	if w.corner.absent {
		w.calmAt += w.blocks(absence)
	}
	w.miner = miner{gap: func() time.Duration { return w.blockGap/4 + w.around(w.blockGap*3/4) }, lag: pick(w, 20*ms, 300*ms, 1500*ms)}
	if w.long {
		// Deadlines in blocks allow for no two coming faster than a node can sign.
		w.miner = miner{gap: func() time.Duration { return w.between(w.blockGap*3/4, w.blockGap*5/4) }, lag: pick(w, 20*ms, 300*ms)}
		for _, f := range longFaults {
			w.strikeOften(f, w.interval(f))
		}
		w.repeatedly(2*time.Second, w.reopen)
	}
	if w.corner.absences {
		w.repeatedly(1500*ms, w.stayAway)
	}
	if w.corner.lostCloses {
		w.loseCloses()
	}
	if w.corner.towers {
		w.repeatedly(w.paced(8*time.Second), w.tower.strike)
	}
	if w.corner.payouts {
		w.repeatedly(2*time.Second, w.payOut)
		w.repeatedly(3*time.Second, w.swapIn)
	}
	if w.corner.arrivals {
		w.repeatedly(w.paced(time.Second), w.outgrow)
	}
	if w.corner.impostors {
		w.unleashImpostors()
	}
	if w.corner.newcomers {
		w.repeatedly(4*time.Second, w.welcome)
		w.repeatedly(2*time.Second, w.buyInbound)
	}
	if w.corner.vaults {
		for _, f := range vaultFaults {
			w.strikeOften(f, w.thinned(w.interval(f)))
		}
	}
	w.splitOften(w.paced(6 * time.Second))
	for _, t := range traffic {
		w.repeatedly(w.thinned(w.interval(t)), func() { t.strike(w) })
	}
	for _, f := range faults {
		w.strikeOften(f, w.thinned(w.interval(f)))
	}
	w.sleep(w.calmAt - w.now)
	w.storming = false
}

func (w *world) strikeOften(f fault, every time.Duration) {
	if w.has(f.name) && (w.dwellsOn(f.name) || !w.oneIn(3)) {
		w.repeatedly(every, func() { f.strike(w) })
	}
}

// repeatedly does something at random times during the storm, at up to four times the usual rate.
func (w *world) repeatedly(every time.Duration, do func()) {
	every = w.paced(pick(w, every/4, every/2, every, every, 2*every, 2*every))
	var again func()
	again = func() {
		w.after(w.around(every), func() {
			if w.storming {
				do()
				again()
			}
		})
	}
	again()
}

func (w *world) openAnother() {
	if n := pick(w, w.peers()...); w.oneIn(2) {
		w.open(n, w.hub)
	} else {
		w.open(w.hub, n)
	}
}

// reopen gives a new channel to a phone whose last one has closed.
func (w *world) reopen() {
	n := pick(w, w.peers()...)
	if n.sound() && !slices.ContainsFunc(w.channels, func(c *channel) bool { return c.endOf(n) != nil && !c.closing }) {
		w.open(w.hub, n)
	}
}

func (w *world) feeRate() ln.FeeRate { return pick[ln.FeeRate](w, 0, 0, 300, 2000) }

func (w *world) requestSplice() {
	e := pick(w, w.openEnds()...)
	if e == nil {
		return
	}
	if e.node == w.hub && w.oneIn(2) && e.other().stored != nil {
		e = e.other()
	}
	e.requestSplice()
}

func (e *end) requestSplice() {
	w := e.world
	if e.node.coinless && w.long {
		return // a splice-out would give it a coin
	}
	amount := ln.Sat(25_000 + w.rand.IntN(300_000))
	switch w.rand.IntN(8) {
	case 0, 1, 2:
		amount = -amount / 2
	case 3: // nearly all that it has, so that payments can make it too much
		amount = -max(e.stored.Channel.Spendable.Sat()-ln.Sat(w.rand.IntN(8000)), 2000)
	}
	if amount < 0 {
		e.splicedOut = append(e.splicedOut, -amount)
	}
	mode := pick(w, op.SpliceAuto, op.SpliceAuto, op.SpliceAuto, op.SpliceAuto, op.SpliceNow, op.SpliceNow, op.SpliceJoin)
	e.node.call(e.shard(), &op.RequestSplice{Key: w.newKey(), Channel: e.alias, Amount: amount, FeeLimit: feeLimit, FeeRate: w.feeRate(), Mode: mode}, nil)
}

func (w *world) cancelSplice() {
	if e := pick(w, w.openEnds()...); e != nil {
		e.node.call(e.shard(), &op.CancelSplice{Channel: e.alias}, nil)
	}
}

func (w *world) settle() {
	w.hub.call(group.Control, &op.Settle{Key: w.newKey(), FeeRate: w.feeRate()}, nil)
}

// splicing lists the ends that have a candidate.
func (w *world) splicing() []*end {
	return where(w.openEnds(), func(e *end) bool { return len(e.stored.Channel.Candidates) > 0 })
}

func (w *world) bump() {
	e := pick(w, w.splicing()...)
	if e == nil {
		return
	}
	if candidates := e.stored.Channel.Candidates; candidates[0].Settlement == 0 {
		rate := ln.FeeRate(1300 + 700*len(candidates) + w.rand.IntN(700))
		e.node.call(e.shard(), &op.BumpSplice{Channel: e.alias, FeeRate: rate}, nil)
		return
	}
	w.hub.call(group.Control, &op.ListSettlements{OpenOnly: true}, func(answer any) {
		if s := pick(w, answer.(*op.Settlements).Settlements...); s.ID != 0 {
			w.hub.call(group.Control, &op.BumpSettlement{ID: s.ID, FeeRate: s.FeeRate + 300, Method: pick(w, op.BumpReplace, op.BumpReplace, op.BumpChild)}, nil)
		}
	})
}

// holdFundings has miners pass over a channel's splices for a while.
func (w *world) holdFundings() {
	if e := pick(w, w.openEnds()...); e != nil {
		w.holdFunding(e.stored.Channel.Funding)
	}
}

func (w *world) holdFunding(at wire.OutPoint) {
	w.chain.Hold(at)
	w.miner.held = append(w.miner.held, at)
	w.after(w.upTo(w.lasting(12*time.Second)), func() { w.chain.Release(at) })
}

// rival returns any splice of any channel that was ever broadcast and is not in a block, or nil.
func (w *world) rival() *wire.MsgTx {
	if w.corner.cheats && w.hub.amnesiac {
		return nil // If one beat a vanished cheat's commitment, nobody could close the channel.
	}
	var rivals []*wire.MsgTx
	for _, c := range w.channels {
		if e := c.endOf(w.hub); e.stored != nil {
			for _, k := range e.stored.Channel.Candidates {
				if r, known := w.chain.Lookup(k.Funding.Hash); known && r.Height == 0 && !r.InMempool {
					rivals = append(rivals, r.Tx)
				}
			}
		}
	}
	return pick(w, rivals...)
}

// pickWinner has a miner take a candidate that has been replaced.
func (w *world) pickWinner() {
	if tx := w.rival(); tx != nil && w.chain.Force(tx) == nil {
		w.say("chain", "a miner picks %s", short(tx.TxHash()))
		w.count("replaced candidates mined")
	}
}

// usualRates are those that the market moves between in a storm. A theft has spikes far beyond them.
var usualRates = []ln.FeeRate{253, 500, 1250, 3000}

func (w *world) moveMarket() {
	rate := pick(w, usualRates...)
	w.say("chain", "the market moves to %d sat/kw", rate)
	w.chain.SetFeeRate(rate)
}

func (w *world) closeAny(force bool) {
	if e := pick(w, w.openEnds()...); e != nil {
		e.close(force)
	}
}

func (e *end) close(force bool) {
	if !force && e.zeroConf() && e.node == e.hub { // it has promised to keep the channel
		if e.other().status() == op.ChannelOpen {
			e.other().close(false)
		}
		return
	}
	if force {
		e.forcing, e.ordered = true, true
	}
	e.closing = true
	e.node.call(e.shard(), &op.Close{Channel: e.alias, Force: force, AcceptRisk: force && e.node.moved()}, func(answer any) {
		if refusal, ok := answer.(*op.Error); ok && !force && refusal.Code == op.Unavailable { // Payments wait to be spliced in.
			e.node.after(time.Second, func() { e.close(false) })
		}
	})
}

func (w *world) paced(d time.Duration) time.Duration { return time.Duration(w.pace * int64(d)) }

// lasting stretches the faults of a slow storm. A long one has its own, and leaves the others short.
func (w *world) lasting(d time.Duration) time.Duration {
	if w.long {
		return d
	}
	return w.paced(d)
}

// thinned gives a long storm a third of the usual events, to pay for its own.
func (w *world) thinned(every time.Duration) time.Duration {
	if w.long {
		return 3 * every
	}
	return every
}

func (w *world) blocks(n int64) time.Duration { return time.Duration(n * int64(w.blockGap)) }
