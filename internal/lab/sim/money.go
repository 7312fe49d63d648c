package sim

import (
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

// checkBalances holds a channel at rest against its transcript to the millisatoshi, and each splice in
// the chain against the request behind it.
func (c *channel) checkBalances() {
	for _, e := range c.ends {
		v, splices := e.viewWithSplices()
		f := c.fundings[v.Funding.Hash]
		want := e.contents[v.LocalNumber].sheet(f.balances, 0).balances
		if v.Settled && (v.Local != want[e.side] || v.Remote != want[1-e.side]) {
			c.fail("%v shows balances of %d and %d msat, not %d and %d", e, v.Local, v.Remote, want[e.side], want[1-e.side])
		}
		locked := where(splices, func(s op.Splice) bool { return s.Status == op.SpliceLocked })
		for ; f.parent != nil; f = f.parent {
			moved := (f.balances[e.side] - f.parent.balances[e.side]).Sat() - e.pushedIn(f)
			if e.node == c.hub {
				moved -= c.priceIn(f)
			}
			r, _ := c.chain.Lookup(f.at.Hash)
			// Whoever replaces the other's splice pays for that, and asks for nothing.
			asked := -r.Fee <= moved && moved <= 0
			inIt := func(s op.Splice) bool { return s.TxID == f.at.Hash }
			if carried := where(locked, inIt); len(carried) > 0 {
				rest := moved
				asked = true
				for _, s := range carried {
					rest -= s.Amount
					if s.Amount < 0 {
						rest += s.Fee
					}
					asked = asked && s.Fee <= feeLimit && (s.Inbound == 0 || c.priceIn(f) == -s.Amount)
				}
				asked = asked && rest == 0
				locked = slices.DeleteFunc(locked, inIt)
			}
			if !asked {
				c.fail("splice %v moved %d sat for %v, which is not what it asked for", f.at.Hash, moved, e)
			}
		}
		if len(locked) > 0 {
			c.fail("%v reports request %s locked, and the chain has no such splice", e, locked[0].Key)
		}
	}
}

// viewWithSplices reads both on one funding. A treasury rule's splice can lock between two questions.
func (e *end) viewWithSplices() (*op.Channel, []op.Splice) {
	for {
		v, splices := e.view(), ask[op.Splices](e.node, e.shard(), &op.ListSplices{Channel: e.alias}).Splices
		if !e.corner.treasury || e.view().Funding == v.Funding {
			return v, splices
		}
	}
}

// uneconomic is the most that an output can hold and yet cost more to claim than it brings.
const uneconomic ln.Sat = 3000

// notWorthPunishing is the same for an output of a revoked commitment. With fixed keys, its penalty weighs a tenth more.
const notWorthPunishing = uneconomic * 11 / 10

// countMoney checks, once every channel is closed, that each sound node's wallet holds what it began
// with, plus what it was paid, less what it paid and the fees of its own transactions. No money is
// made on a chain, so nobody can have more either, beyond the fees that others paid for it.
func (w *world) countMoney() {
	due := map[*node]ln.Msat{}
	for _, n := range w.nodes {
		due[n] = n.earned
	}
	w.chargePayouts(due)
	w.checkSwapIns()
	for _, p := range where(w.payments, func(p *payment) bool { return !p.followed }) {
		amount := p.order.Amount
		if p.sent {
			due[p.from.node] -= amount
			if len(p.order.Hints) > 0 && (p.purchase == nil || p.purchase.standing) {
				due[p.from.node] -= w.policy.Fee(amount)
			}
		}
		if p.received {
			due[p.to.node] += amount - p.kept()
			due[w.hub] += p.kept()
		}
	}
	for _, c := range w.channels {
		if w.depth(c.first.at.Hash) > 0 {
			due[c.ends[0].node] -= c.proposal.Push
			due[c.ends[1].node] += c.proposal.Push
			c.chargeClose(due)
			c.chargeInbound(due)
		} else if opener := c.ends[0].node; c.funded && w.beaten(c.first) && opener.sound() && w.counts["double spends"] == 0 {
			w.fail("%v published the funding of %v, and spent its coin elsewhere", opener, c)
		}
	}
	for height := int32(simchain.StartHeight); height <= w.chain.Tip().Height; height++ {
		for _, tx := range w.chain.Block(height).Txs[1:] {
			r, _ := w.chain.Lookup(tx.ID)
			for _, n := range w.nodes {
				due[n] -= w.feeShare(n, r).Msat()
			}
		}
	}
	for _, n := range w.nodes {
		if !n.sound() {
			continue
		}
		wallet := n.wallet()
		for _, coin := range wallet.Coins {
			if out := w.chain.Output(coin.OutPoint); out.Amount != coin.Amount {
				w.fail("%v counts %d sat in %v, where the chain has %d", n, coin.Amount, coin.OutPoint, out.Amount)
			}
		}
		if has, want := wallet.Spendable+wallet.AnchorReserve, n.deposited+due[n].Sat(); has < want {
			w.fail("%v ends with %d sat, which is %d less than its due", n, has, want-has)
		}
	}
}

// feeShare is the most that a node can have paid of a transaction's fee.
func (w *world) feeShare(n *node, r simchain.Record) (fee ln.Sat) {
	if slices.Contains(w.publishers[r.ID], n) {
		return r.Fee
	}
	for _, in := range r.Tx.TxIn {
		if c := w.byFunding[in.PreviousOutPoint]; c != nil && c.endOf(n) != nil {
			if c.fundings[r.ID] == nil {
				return r.Fee
			}
			fee += feeLimit
		}
	}
	return min(fee, r.Fee)
}

// unrecovered finds a peer's balance that still lies in a commitment of the hub's. A peer that has lost
// its state may lose HTLCs, but its seed alone must find that.
func (w *world) unrecovered() string {
	for _, c := range w.channels {
		if !c.funded || w.depth(c.first.at.Hash) == 0 {
			continue
		}
		f, tx := c.current()
		hub := c.endOf(c.hub)
		if tx == nil || hub.other().node.liar {
			continue
		}
		id := tx.TxHash()
		number, own := hub.numbers[id]
		if !own {
			continue
		}
		_, owed := c.outputs(hub.contents[number].sheet(f.balances, c.proposal.FeeRate), hub.other().side)
		for i, out := range tx.TxOut {
			if ln.Sat(out.Value) == owed && owed > uneconomic && w.chain.Output(wire.OutPoint{Hash: id, Index: uint32(i)}).Unspent {
				return fmt.Sprintf("output %d of %v, which closed %v, holds %d sat", i, id, c, owed)
			}
		}
	}
	return ""
}

// chargeClose checks that nothing of worth is left in a channel's last transaction, and allows for the rest.
func (c *channel) chargeClose(due map[*node]ln.Msat) {
	f, tx := c.current()
	if tx == nil {
		c.fail("%v is reported closed, and its funding is unspent", c)
		return
	}
	if !isCommitment(tx) {
		c.count("cooperative closes")
		return
	}
	c.count("forced closes")
	id := tx.TxHash()
	cheat := c.cheat()
	if cheat != nil {
		c.count("penalties")
		if cheat.other().stale && !cheat.cheatedPastBackup() {
			c.count("penalties of stale nodes")
		}
	}
	// What an end may leave unclaimed has a limit in sum, to which its anchors add.
	left := map[*node]ln.Msat{}
	// A payee that stays away for longer than an HTLC lasts can lose it, whichever commitment holds it.
	for _, owner := range c.ends {
		if number, own := owner.numbers[id]; own {
			for side, offered := range owner.contents[number].sheet(f.balances, c.proposal.FeeRate).open {
				for _, u := range offered {
					p, to := c.byHash[u.hash], c.ends[1-side]
					switch {
					case p == nil || p.followed:
					case p.to == to && p.lostByPayee():
						due[to.node] -= u.amount
					case p.from == to.other():
						p.allowHubLoss(due, left)
					}
				}
			}
		}
	}
	for i, out := range tx.TxOut {
		amount := ln.Sat(out.Value)
		switch {
		case amount <= uneconomic, cheat != nil && amount <= notWorthPunishing:
			left[c.ends[0].node] += amount.Msat()
			left[c.ends[1].node] += amount.Msat()
		case !c.chain.Output(wire.OutPoint{Hash: id, Index: uint32(i)}).Unspent:
		case f == c.first && amount == c.proposal.Push.Sat() && c.fundedLate():
			due[c.ends[1].node] -= c.proposal.Push
		case cheat != nil && cheat.cheatedPastBackup() && amount != cheat.victimsBalance():
			c.count("outputs left: unlisted-2, revoked after the backup")
		case c.sound() || cheat != nil:
			c.fail("output %d of %v, which closed %v, holds %d sat that nobody has claimed", i, id, c, amount)
		}
	}
	for n, sum := range left {
		due[n] -= min(sum, (mostUnclaimed + 2*anchor).Msat())
	}
}

// fundedLate reports whether the funding was mined only when the side that did not open had leave to forget it.
func (c *channel) fundedLate() bool {
	r, _ := c.chain.Lookup(c.first.at.Hash)
	return r.Height > c.ends[1].since+2016
}

// lostByPayee reports whether a payment that the count has given its payee never reached it, with an excuse.
// Outputs that are uneconomic at any price are allowed for already.
func (p *payment) lostByPayee() bool {
	_, out := p.legs()
	return p.received && out.fate == returned && out.amount.Sat() > uneconomic && out.payeeExcuse(p.releasedAt) != inexcusable
}

// allowHubLoss allows for a forward with an unsound end that the hub paid for and did not collect, with an excuse.
func (p *payment) allowHubLoss(due, left map[*node]ln.Msat) {
	if !p.forwarded() || p.to.proposal == nil {
		return
	}
	in, out := p.legs()
	// A liar's wire may not show that it was paid.
	if !p.received && out.fate != delivered || in.fate == delivered || in.amount.Sat() <= uneconomic {
		return
	}
	switch forwardExcuse(in, out) {
	case inexcusable:
	case tooSmall:
		left[p.from.hub] += in.amount
	default:
		due[p.from.hub] -= in.amount
	}
}
