package sim

import (
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/simchain"
)

// This file works out what each wallet must end with, from the wire and the chain alone. So it holds for restored nodes too.

// account bounds that. The two differ only by how a splice's fee is shared, and by a satoshi for each channel.
type account struct {
	least, most ln.Msat
	// void says that a lie or a theft has parted one of its channels from the transcript.
	void bool
}

func (a *account) add(amount ln.Msat) { a.least, a.most = a.least+amount, a.most+amount }

type accounts map[*node]*account

// checkAccounts is the rule that no wallet ends with more or less than its account.
func (w *world) checkAccounts() {
	all := w.accounts()
	for _, n := range where(w.nodes, func(n *node) bool { return n.honest() && !n.gone && !all[n].void }) {
		var has ln.Msat
		for _, coin := range n.wallet().Coins {
			has += coin.Amount.Msat()
		}
		if a := w.accounts()[n]; has < a.least || has > a.most { // a block may have come with the answer
			w.fail("%v ends with %d msat, where the wire and the chain give from %d to %d", n, has, a.least, a.most)
			return
		}
		if w.count("wallets held to their accounts"); n.amnesiac {
			w.count("restored wallets held to their accounts")
		}
	}
}

func (w *world) accounts() accounts {
	all, moved := accounts{}, map[*node]ln.Msat{}
	for _, n := range w.nodes {
		all[n] = &account{}
	}
	for _, p := range w.payouts {
		moved[p.from.node] -= w.paidTo(p.request.Script).Msat()
	}
	for _, c := range where(w.channels, func(c *channel) bool { return w.depth(c.first.at.Hash) > 0 }) {
		c.enter(all)
	}
	for _, r := range w.minedTxs() {
		w.enterTx(all, r)
	}
	for n, a := range all {
		a.add(n.deposited.Msat() + moved[n])
	}
	return all
}

func (w *world) paidTo(script []byte) (sum ln.Sat) {
	for _, r := range w.minedTxs() {
		for _, out := range where(r.Tx.TxOut, func(out *wire.TxOut) bool { return slices.Equal(out.PkScript, script) }) {
			sum += ln.Sat(out.Value)
		}
	}
	return sum
}

// enter takes from each wallet what it has put into the channel, and gives it what a cooperative close pays.
func (c *channel) enter(all accounts) {
	last, tx := c.current()
	for side, e := range c.ends {
		a, push := all[e.node], c.proposal.Push
		if side == 0 {
			push = -push
		}
		a.void = a.void || !c.honest()
		a.add(push - last.balances[side])
		for f := last; f.parent != nil; f = f.parent {
			price := c.priceIn(f)
			if e.node != c.hub {
				price = -price
			}
			a.add((e.pushedIn(f) + price).Msat())
		}
		if tx == nil || isCommitment(tx) {
			continue
		}
		a.add(c.ends[0].sheet().balances[side])
		if r, _ := c.chain.Lookup(tx.TxHash()); side == 0 {
			a.add(-r.Fee.Msat())
		}
		slack := ln.Sat(1)
		if len(tx.TxOut) == 1 {
			slack = c.proposal.DustLimit
		}
		a.least, a.most = a.least-slack.Msat(), a.most+slack.Msat()
	}
}

// enterTx charges a transaction's fee, and gives the outputs of a close to whoever has spent them.
func (w *world) enterTx(all accounts, r simchain.Record) {
	var spliced []*channel
	own := -r.Fee
	for _, in := range r.Tx.TxIn {
		parent, _ := w.chain.Lookup(in.PreviousOutPoint.Hash)
		switch c, out := w.byFunding[in.PreviousOutPoint], parent.Tx.TxOut[in.PreviousOutPoint.Index]; {
		case c != nil && c.fundings[r.ID] == nil:
			return
		case c != nil:
			spliced = append(spliced, c)
		case txscript.IsPayToWitnessScriptHash(out.PkScript):
			own += ln.Sat(out.Value)
		}
	}
	if len(spliced) > 0 {
		for n, a := range all {
			if share := w.feeShare(n, r); share > 0 {
				a.least -= share.Msat()
			}
		}
		return
	}
	for _, at := range w.lockedOutputs(r) {
		own -= ln.Sat(r.Tx.TxOut[at.Index].Value)
	}
	all[w.publishers[r.ID][0]].add(own.Msat())
}

// lockedOutputs lists those that pay a script and fund no channel.
func (w *world) lockedOutputs(r simchain.Record) (all []wire.OutPoint) {
	for i, out := range r.Tx.TxOut {
		if at := (wire.OutPoint{Hash: r.ID, Index: uint32(i)}); txscript.IsPayToWitnessScriptHash(out.PkScript) && w.byFunding[at] == nil {
			all = append(all, at)
		}
	}
	return all
}
