package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// towerThefts are the ways in which the hub robs phones that are off for good. Each seed draws one.
var towerThefts = []func(w *world, victims []*node){
	(*world).withholdSignatures, (*world).publishOldCommitments, (*world).timeOutSettledHTLCs, (*world).stallUntilPhonesClose,
}

// robAbsentPhones takes the place of the wind-up.
func (w *world) robAbsentPhones() {
	w.heal()
	w.miner.gap, w.miner.lag = func() time.Duration { return calmGap }, 20*ms
	w.nextBlock()
	w.sleep(40 * time.Second) // The longest wait between a phone's tries is 30 s.
	towerThefts[w.tower.theft](w, where(w.peers(), func(n *node) bool { return n.sound() && !n.gone }))
	w.sleep(0)
}

// guardedEnds returns the hub's ends of the channels that some phones call guarded.
func (w *world) guardedEnds(phones ...*node) (ends []*end) {
	for _, n := range phones {
		for _, e := range where(w.endsOf(n), func(e *end) bool { return e.view().Guard == op.Guarded && w.hub.sound() }) {
			ends = append(ends, e.other())
		}
	}
	return ends
}

// endRuns has each phone do as an app would before it is stopped, and then vanish.
func (w *world) endRuns(phones []*node) {
	for _, n := range phones {
		w.await(time.Minute, "a run must be able to end", func() string { return ask[op.Duty](n, n.shardOfPeer(w.hub), &op.GetDuty{}).Open })
		n.leave()
	}
	w.hub.liar, w.miner.gap = true, w.hurry
}

// bury waits until the close of each channel has that many blocks on it.
func (w *world) bury(ends []*end, blocks int) {
	w.await(20*time.Minute, "the hub's closes must be buried", func() string {
		for _, e := range ends {
			if _, tx := e.current(); tx == nil || w.depth(tx.TxHash()) <= blocks+chain.FinalDepth {
				return fmt.Sprintf("that of %v is not", e)
			}
		}
		return ""
	})
}

// publishOldCommitments has any revoked commitment of each channel mined, on any funding.
func (w *world) publishOldCommitments(phones []*node) {
	// If a splice was the last thing in the storm, no revoked commitment could be mined.
	for _, p := range w.offerHeldPayments(phones) {
		p.settle()
	}
	w.sleep(20 * time.Second)
	robbed := w.guardedEnds(phones...)
	w.endRuns(phones)
	robbed = where(robbed, func(e *end) bool { return e.publishBefore(e.other().stored.Channel.RemoteNumber) })
	w.bury(robbed, towerDelay)
	for _, e := range robbed {
		e.checkPunished()
	}
}

// withholdSignatures has each phone settle a payment that the hub never signs for. The hub then closes, to take it back.
func (w *world) withholdSignatures(phones []*node) {
	held := w.offerHeldPayments(phones)
	for _, n := range phones {
		n.keepOffline(24 * time.Hour)
	}
	for _, p := range held {
		p.settle()
	}
	w.endRuns(phones)
	w.bury(w.closeOn(held), claimWindow)
	w.checkClaimed(held, "payments claimed by the tower")
}

// stallUntilPhonesClose is the same, but the phones close in their last runs, in a spike that their prepaid claims cannot pay.
func (w *world) stallUntilPhonesClose(phones []*node) {
	held := w.offerHeldPayments(phones)
	for _, n := range phones {
		n.keepOffline(24 * time.Hour)
	}
	for _, p := range held {
		p.settle()
	}
	w.chain.SetFeeRate(ln.SatPerVByte(25))
	w.sleep(5 * time.Second)
	w.miner.gap = func() time.Duration { return time.Hour } // A phone that saw its close mined would claim by itself.
	w.nextBlock()
	for _, p := range held {
		p.to.node.call(p.to.shard(), &op.Close{Channel: p.to.alias, Force: true}, nil)
		p.from.closing, p.from.forcing = true, true
	}
	w.sleep(time.Second)
	var robbed []*end
	held = where(held, func(p *payment) bool {
		view := p.to.view()
		return view.Guard == op.Guarded && view.ClosingTx != chainhash.Hash{}
	})
	for _, p := range held {
		robbed = append(robbed, p.from)
	}
	w.endRuns(phones)
	w.nextBlock()
	w.bury(robbed, claimWindow)
	w.checkClaimed(held, "payments claimed on a phone's own commitment")
}

func (w *world) checkClaimed(held []*payment, counted string) {
	for _, p := range held {
		if l := p.from.legOf(p.order.Hash); l.fate != delivered {
			w.fail("%v is settled on a channel that its payee called guarded, and the tower has not claimed it: %v", p, l)
		}
		w.count(counted)
	}
}

// timeOutSettledHTLCs takes the hub back to a snapshot in which completed payments are still in flight. Its own code
// then publishes those commitments, and the HTLC-timeout transactions on them.
func (w *world) timeOutSettledHTLCs(phones []*node) {
	held := w.offerHeldPayments(phones)
	for _, m := range w.hub.machines {
		m.takeBackup()
	}
	// A tower that has the phone's claim leaves no second stage to punish, so it is down while half of them are settled.
	for i, p := range slices.Backward(held) {
		if i == (len(held)-1)/2 {
			w.sleep(time.Second)
			w.tower.downUntil = w.now + 3*time.Second
		}
		p.settle()
	}
	w.sleep(5 * time.Second)
	w.endRuns(phones)
	w.hub.amnesiac = true
	for _, m := range w.hub.machines {
		m.restore("hub")
	}
	w.sleep(30 * time.Second)
	robbed := w.closeOn(held)
	w.bury(robbed, 2*claimWindow+towerDelay)
	for _, p := range held {
		p.from.checkPunished()
		p.checkSecondStagePunished()
	}
}

// offerHeldPayments has the hub pay on each guarded channel with room, and returns the payments that the phones hold.
func (w *world) offerHeldPayments(phones []*node) []*payment {
	const least = 20_000_000
	var offered []*payment
	for _, e := range w.guardedEnds(phones...) {
		if room := e.stored.Channel.Spendable; !e.closing && room >= 2*least {
			offered = append(offered, w.begin(e, e.other(), (least+ln.Msat(w.rand.Int64N(int64(room/2))))/1000*1000, holdForScript))
		}
	}
	w.sleep(5 * time.Second)
	return where(offered, func(p *payment) bool { return p.from.legOf(p.order.Hash).fate == unclaimed })
}

func (p *payment) settle() {
	p.intent = holdThenSettle
	n := p.to.node
	ask[op.Invoice](n, n.shardOf(p.order.Hash[:]), &op.SettleInvoice{Preimage: p.preimage})
}

// closeOn has the hub force-close the channels of some payments, whatever its disk may be.
func (w *world) closeOn(payments []*payment) (ends []*end) {
	for _, p := range payments {
		ends = append(ends, p.from)
		w.hub.call(p.from.shard(), &op.Close{Channel: p.from.alias, Force: true, AcceptRisk: true}, nil)
	}
	return ends
}

// checkPunished fails the run unless the cheat's balance, as the wire gives it, has gone to a penalty.
func (e *end) checkPunished() {
	const worthPunishing = 2000
	f, tx := e.current()
	_, balance := e.outputs(e.contents[e.numbers[tx.TxHash()]].sheet(f.balances, e.proposal.FeeRate), e.side)
	switch {
	case balance < worthPunishing:
	case slices.ContainsFunc(outputsWorth(tx, balance), e.punishedInTime):
		e.count("balances swept by the tower")
	default:
		e.fail("%v can keep %d sat of a revoked commitment, which its peer called guarded", e, balance)
	}
}

// checkSecondStagePunished does the same for the output of the transaction that has timed the payment out.
func (p *payment) checkSecondStagePunished() {
	e := p.from
	_, commitment := e.current()
	for _, htlc := range outputsWorth(commitment, p.order.Amount.Sat()) {
		second, _ := e.spender(htlc)
		if second == nil {
			continue // It waits for the phone.
		}
		input := slices.IndexFunc(second.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == htlc })
		if _, claimed := bolt3.PreimageIn(second.TxIn[input].Witness); claimed {
			continue // The tower still had the phone's claim, so there is no second stage.
		}
		if bolt3.PunishesDelayed(second.TxIn[input].Witness) {
			continue // That is the cheat's balance, which happens to have the payment's amount.
		}
		if !e.punishedInTime(wire.OutPoint{Hash: second.TxHash(), Index: uint32(input)}) {
			e.fail("%v can keep the second stage of %v, on a channel which its peer called guarded", e, p)
		}
		e.count("second stages swept by the tower")
	}
}

// punishedInTime reports whether a penalty has taken a delayed output before the cheat could sweep it.
func (w *world) punishedInTime(at wire.OutPoint) bool {
	spender, depth := w.spender(at)
	return spender != nil && bolt3.PunishesDelayed(spender.TxIn[0].Witness) && w.depth(at.Hash)-depth < towerDelay
}

func outputsWorth(tx *wire.MsgTx, amount ln.Sat) (all []wire.OutPoint) {
	for i, out := range tx.TxOut {
		if ln.Sat(out.Value) == amount {
			all = append(all, wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)})
		}
	}
	return all
}
