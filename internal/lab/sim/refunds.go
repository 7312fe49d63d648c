package sim

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
)

// This file has the rules of delayed refunds.

// refundDelay is for how many blocks after a peer's commitment is mined it cannot make one.
const refundDelay = 720 + claimWindow

// allowDelayedRefunds has that corner's peers act as if they had vaults. They ship nothing, and so can still return from old disks.
func (w *world) allowDelayedRefunds() {
	for _, n := range w.peers() {
		n.verdict.Vaulted = n.verdict.Vaulted || w.corner.refunds
	}
}

// checkDelayedOffer is the rule that no other payment waits for a delayed refund, that only the hub has to punish one,
// and that its payer has a vault.
func (e *end) checkDelayedOffer(m *lnwire.UpdateAddHTLC) {
	if !m.Delayed {
		return
	}
	e.count("HTLCs with a delayed refund")
	if p := e.byHash[m.Hash]; e.other().node != e.hub || p != nil && p.to.node == e.node {
		e.fail("%v has offered a delayed refund to another node than the hub, or for an invoice of its own", e)
	}
	if !e.node.verdict.Vaulted {
		e.fail("%v has no vault, and has offered a delayed refund", e)
	}
	if e.corner.refunds && e.oneIn(4) {
		e.after(e.upTo(5*time.Second), e.leaveAmidRefunds)
	}
}

// leaveAmidRefunds has a payer go on chain with such an HTLC, honestly or by a revoked commitment.
func (e *end) leaveAmidRefunds() {
	if !e.storming || e.closing || !e.sound() {
		return
	}
	holdsOne := func(tx *wire.MsgTx) bool {
		s := e.contents[e.numbers[tx.TxHash()]].sheet([2]ln.Msat{}, 0)
		return slices.ContainsFunc(s.open[e.side], func(u update) bool { return u.delayed })
	}
	if e.oneIn(2) {
		e.close(true)
		return
	}
	all := e.old
	e.old = where(all, holdsOne)
	e.cheatAndLeave()
	e.old = all
}

// payAmidCandidates has the peers pay while their channels have some, until the storm ends.
func (w *world) payAmidCandidates() {
	if !w.corner.refunds || !w.storming {
		return
	}
	for _, from := range where(w.openEnds(), func(e *end) bool { return e.node != w.hub && len(e.stored.Channel.Candidates) > 0 }) {
		w.start(from, from.farEnd(), max(1, min(w.volleyAmount(), from.stored.Channel.Spendable/8)), pick(w, accept, holdThenSettle, holdThenCancel))
	}
	w.after(w.between(200*ms, 2*time.Second), w.payAmidCandidates)
}

// checkRefunds is the rule that no cheat keeps such an HTLC of a hub that has its disk, and that none is refunded before it expires.
func (w *world) checkRefunds() {
	for _, c := range w.channels {
		if !c.funded {
			continue
		}
		f, tx := c.current()
		if payer := c.ownerOf(tx); payer != nil && payer.node != w.hub {
			s := payer.contents[payer.numbers[tx.TxHash()]].sheet(f.balances, 0)
			for _, u := range where(s.open[payer.side], func(u update) bool { return u.delayed }) {
				payer.checkRefund(u, f, tx)
			}
		}
	}
}

func (e *end) checkRefund(u update, f *funding, commitment *wire.MsgTx) {
	if f.parent != nil {
		e.count("delayed refunds in a commitment on a splice")
	}
	if e.heightOf(commitment)+refundDelay <= u.expiry {
		e.fail("%v could take back an HTLC before its expiry of %d", e, u.expiry)
	}
	l := leg{update: u, payer: e, fate: unclaimed}
	if e.byHash[u.hash] == nil {
		return
	}
	l.follow(commitment)
	switch {
	case e.cheat() != e:
		e.count("HTLCs with a delayed refund " + string(l.fate))
	case !e.hub.sound():
	case l.spentAt == 0 && u.amount.Sat() <= uneconomic: // The run may end before the last blocks of its penalty.
	case l.spentAt == 0 || l.spentAt >= e.heightOf(commitment)+refundDelay:
		e.fail("%v can keep %d msat of a revoked commitment by a delayed refund", e, u.amount)
	default:
		e.count("delayed refunds punished")
	}
}

// behindRefundDelay reports whether a request is a payment that its payer may have to take back by a delayed refund.
func (w *world) behindRefundDelay(r *request) bool {
	p := w.paymentOrderedBy(r)
	return p != nil && p.from.status() == op.ChannelForceClosing && p.from.offered[p.order.Hash].delayed
}
