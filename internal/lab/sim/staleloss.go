package sim

import (
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/ledger"
)

// This file brings a stale hub to its HTLCs' deadlines, and holds its export to what that has cost.

// absence is how many blocks the storm gains, so that a payer can outlast its expiry and a claim window.
const absence = 350

// burdenLostState gives the hub what is hardest to recover from, before or after its backup: held forwards, and closes of its own.
func (w *world) burdenLostState() {
	if !w.corner.absent {
		return
	}
	phones := where(w.openEnds(), func(e *end) bool { return e.node != w.hub && e.other().stored != nil })
	for _, from := range phones {
		if to := pick(w, phones...); to.node != from.node {
			w.start(from, to, ln.Msat(10_000_000+w.rand.Int64N(30_000_000)), pick(w, holdThenSettle, holdThenCancel))
		}
		if w.oneIn(4) {
			w.after(w.between(time.Second, 4*time.Second), func() {
				if w.storming && !w.hub.amnesiac {
					from.other().close(true)
				}
			})
		}
	}
}

// keepPeersAway has some peers miss the hub's restore, so that nothing but a deadline can move it to publish.
func (w *world) keepPeersAway() {
	for _, n := range w.peers() {
		if w.corner.absent && w.oneIn(2) {
			n.keepOffline(pick(w, w.calmAt-w.now, w.longOutage()))
		}
	}
}

// learnCommitment numbers a commitment that a hub publishes on a channel from after its restore. The simulator no
// longer reads that hub's disks, so it compares the obscured number with that of one of the peer's.
func (e *end) learnCommitment(tx *wire.MsgTx) {
	peer := e.other()
	if e.node != e.hub || e.stale || !isCommitment(tx) || !peer.node.sound() || len(peer.old) == 0 || e.ownerOf(tx) != nil {
		return
	}
	e.number(tx)
}

// number makes a commitment this end's, by comparing its obscured number with that of one of its peer's.
func (e *end) number(tx *wire.MsgTx) {
	peer := e.other()
	obscured := func(tx *wire.MsgTx) uint64 {
		return uint64(tx.TxIn[0].Sequence&0xffffff)<<24 | uint64(tx.LockTime&0xffffff)
	}
	known := peer.old[0]
	e.numbers[tx.TxHash()] = obscured(tx) ^ obscured(known) ^ peer.numbers[known.TxHash()]
}

// closingID is the reference of the channel's close in an export.
func (c *channel) closingID() string {
	_, tx := c.current()
	return tx.TxHash().String()
}

// staleCost is what one close has cost the hub in outputs, and how much of that it has been shown.
type staleCost struct{ lost, shown, bookedByHash ln.Msat }

// checkStaleLosses is the rule that each output which a stale hub has lost is in its export: as a loss if its payee has
// shown the preimage in a close that the hub can find, and its payer has taken it back, and otherwise at least as a possible loss.
func (w *world) checkStaleLosses() {
	hub := w.hub
	if hub.staleSince == 0 || hub.liar || hub.thief {
		return
	}
	// A close books its losses when its last sweep is final, and the script has waited only for that to be mined.
	final := w.chain.Tip().Height + chain.FinalDepth
	w.until(time.Minute, func() bool { return w.chain.Tip().Height >= final })
	booked, possible := hub.bookedLosses(), map[string]ln.Msat{}
	summary := hub.export(func(e *ledger.Entry) error {
		possible[e.Reference] += e.PossibleLoss
		return nil
	})
	if !summary.Reconciled() {
		w.fail("the stale hub's books do not reconcile: %+v", *summary)
	}
	costs := map[*channel]staleCost{}
	for _, p := range w.payments {
		l, shown, lost := p.lostOutput()
		if !lost || !l.payer.endOf(hub).stale {
			continue
		}
		k, amount := costs[l.payer.channel], l.amount.Sat().Msat()
		k.lost, k.bookedByHash = k.lost+amount, k.bookedByHash+min(amount, booked[p.order.Hash.String()]+w.policy.Fee(p.order.Amount))
		if shown {
			k.shown += amount
			w.count("outputs that a stale hub knew it had lost")
		}
		costs[l.payer.channel] = k
		w.say(hub, "LOST THE OUTPUT of %v: %v", p, l)
		w.count("outputs that a stale hub lost")
	}
	for _, c := range where(w.channels, func(c *channel) bool { return costs[c].lost > 0 }) {
		if c.endOf(hub).hidden() {
			w.count("losses not exported: seed-hub-1, the hub cannot find the close")
			continue
		}
		k, id := costs[c], c.closingID()
		if sure := booked[id] + k.bookedByHash; sure < k.shown || sure+possible[id] < k.lost {
			w.fail("the close of %v cost the stale hub %d msat, of which it was shown %d, and it exports a loss of %d and a possible loss of %d", c, k.lost, k.shown, sure, possible[id])
		}
	}
}

// lostOutput returns the HTLC of a forward whose output was the hub's by right, and has not reached it.
func (p *payment) lostOutput() (l leg, shown, lost bool) {
	if !p.forwarded() || p.to.proposal == nil || !p.from.node.sound() || !p.to.node.sound() || p.from.cheat() != nil || p.to.cheat() != nil {
		return l, false, false
	}
	in, out := p.legs()
	if out.fate == delivered {
		shown = in.fate == returned && out.spentAt != 0 && !out.payer.hidden()
		return in, shown, in.closedAt != 0 && (in.fate == returned || in.fate == unclaimed) && in.amount.Sat() > uneconomic
	}
	lost = out.closedAt != 0 && out.fate == unclaimed && in.fate != delivered && out.amount.Sat() > uneconomic
	if payee := p.to.node; lost && out.payer.stale && !payee.standard && !payee.wasGone {
		p.from.fail("the stale hub has left its offer for %v, whose payee would have helped: %v", p, out)
	}
	return out, false, lost
}
