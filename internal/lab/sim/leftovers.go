package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// leftover is an unspent output of a close, or of one of its HTLC transactions.
type leftover struct {
	*channel
	at     wire.OutPoint
	amount ln.Sat
	isHTLC bool
}

// awaitLeftovers is the rule that honest nodes leave nothing of worth in a close, even if they have lost their disks.
func (w *world) awaitLeftovers() {
	w.await(10*time.Minute, "every output of a close must be spent", w.inexcusableLeftover)
	for _, l := range w.leftovers() {
		w.count("outputs left: " + string(l.excuse()))
	}
}

func (w *world) inexcusableLeftover() string {
	for _, l := range w.leftovers() {
		if l.excuse() == inexcusable {
			return fmt.Sprintf("%v has left %d sat in %v (an HTLC: %t)", l.channel, l.amount, l.at, l.isHTLC)
		}
	}
	return ""
}

func (w *world) leftovers() (all []leftover) {
	for _, c := range where(w.channels, (*channel).honest) {
		f, tx := c.current()
		owner := c.ownerOf(tx)
		if owner == nil || c.cheat() != nil {
			continue // chargeClose judges a penalty
		}
		s := owner.contents[owner.numbers[tx.TxHash()]].sheet(f.balances, c.proposal.FeeRate)
		all = append(all, c.leftIn(tx, slices.Concat(s.open[:]...))...)
	}
	return all
}

func (c *channel) leftIn(tx *wire.MsgTx, htlcs []update) (all []leftover) {
	r, _ := c.chain.Lookup(tx.TxHash())
	for _, at := range c.lockedOutputs(r) {
		amount := ln.Sat(tx.TxOut[at.Index].Value)
		if spender, _ := c.spender(at); spender != nil {
			all = append(all, c.leftIn(spender, nil)...)
		} else if amount > anchor {
			all = append(all, leftover{c, at, amount, slices.ContainsFunc(htlcs, func(u update) bool { return u.amount.Sat() == amount })})
		}
	}
	return all
}

// excuse names an open bug, unless the output is not worth its claim in the market as it stands. Each bug is bounded by what it may cost: one close, or only its HTLCs.
func (l leftover) excuse() excuse {
	hub, peer := l.hub, l.endOf(l.hub).other().node
	switch {
	case l.amount < 2*l.chain.FeeRate().Fee(l.claimWeight()):
		return tooSmall
	case l.fundedLate() && l.amount == l.proposal.Push.Sat():
		return "its channel was funded too late"
	case hub.amnesiac && peer.amnesiac:
		return "operator-11, both ends have lost their disks"
	case l.unfindable():
		return "seeds-138280883, a node cannot find its own commitment of a forgotten channel unless the peer keeps a backup"
	case !l.isHTLC || l.sound():
		return inexcusable
	case peer.standard:
		return "stale-1, an end is not spliced"
	}
	return inexcusable
}

// unfindable reports whether the node that closed the channel has forgotten it since, and has no backup with its peer.
func (c *channel) unfindable() bool {
	_, tx := c.current()
	owner := c.ownerOf(tx)
	return owner != nil && owner.forgotten && !c.hasPeerStorage()
}

func (c *channel) hasPeerStorage() bool { return !c.endOf(c.hub).other().node.standard }

// hidden reports whether a node cannot find the commitment that has closed a channel which it has forgotten. With no
// backup from its peer, it knows one only by the output that pays its balance in the peer's commitment.
func (e *end) hidden() bool {
	f, tx := e.current()
	owner := e.ownerOf(tx)
	if owner == nil || !e.forgotten || e.hasPeerStorage() {
		return false
	}
	_, balance := e.outputs(owner.contents[owner.numbers[tx.TxHash()]].sheet(f.balances, e.proposal.FeeRate), e.side)
	return e.node.birth > 0 && (owner == e || balance == 0)
}
