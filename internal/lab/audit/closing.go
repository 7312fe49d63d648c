package audit

import (
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
)

const (
	// theHub and nobody stand beside the peers' numbers as owners of coins.
	theHub, nobody = -1, -2
	// sweepMargin is how many times the market's feerate a node may pay to get its money back.
	sweepMargin = 3
)

// closer counts the coins after channels were force-closed.
type closer struct {
	*auditor
	after  *ledger
	owners map[wire.OutPoint]int
	// want is what each wallet must hold.
	want map[int]ln.Sat
	// commitments has the transactions that closed the channels.
	commitments map[chainhash.Hash]bool
}

// checkClosing checks that each end got its balance back, less the fees of its own transactions.
func (a *auditor) checkClosing() {
	closing := a.run.Closing
	if closing == nil {
		return
	}
	if closing.Unfinished != "" {
		a.fail("A force-close did not finish: %s", closing.Unfinished)
		return
	}
	c := &closer{a, newLedger(closing.Chain), map[wire.OutPoint]int{}, map[int]ln.Sat{}, map[chainhash.Hash]bool{}}
	before, after := byOwner(a.run.HubWallet, a.run.Wallets), byOwner(closing.HubWallet, closing.Wallets)
	for owner, w := range after {
		c.want[owner] = total(before[owner])
		for _, coin := range w.Coins {
			c.owners[coin.OutPoint] = owner
		}
	}
	for _, n := range closing.Channels {
		c.credit(&a.channels[n])
	}
	for _, tx := range c.after.txs {
		if old := a.ledger.byID[tx.id]; tx.Height > 0 && (old == nil || old.Height == 0) && !c.commitments[tx.id] {
			c.charge(tx)
		}
	}
	b := &books{ledger: c.after, claimed: map[wire.OutPoint]bool{}}
	for owner, w := range after {
		name := fmt.Sprint("peer ", owner)
		if owner == theHub {
			name = "the hub"
		}
		a.checkWallet(name+" after the closes", w, c.want[owner], b)
	}
}

func byOwner(hub op.Wallet, peers []record.Wallet) map[int]op.Wallet {
	wallets := map[int]op.Wallet{theHub: hub}
	for _, w := range peers {
		wallets[w.Peer] = w.Wallet
	}
	return wallets
}

// credit gives each end what its commitment owes it. The hub opened the channel, and pays for that.
func (c *closer) credit(ch *channel) {
	if ch.peer == nil || ch.hub == nil {
		return
	}
	commitment := c.after.spender(ch.hub.Funding)
	if commitment == nil {
		c.fail("Channel %d shows as closed, but its funding is unspent", ch.number)
		return
	}
	c.commitments[commitment.id] = true
	c.want[ch.Peer] += ch.peer.Local.Sat()
	c.want[theHub] += ch.hub.Local.Sat() - commitmentCost(ch.hub.CommitFeeRate)
	c.result.Closed++
}

// charge books a sweep or a fee bump to the wallet where its outputs end up.
func (c *closer) charge(tx *chainTx) {
	owner, fee := c.ownerOf(tx), c.after.fee(tx)
	market := ln.SatPerVByte(c.plan.Chain.FeeRate.Peak())
	if most := (sweepMargin * max(market, ln.MinFeeRate)).Fee(weight(tx) + emptyCommitmentWeight); owner == nobody || fee > most {
		c.fail("Transaction %v, made during the closes, pays no wallet or burns %d sat in fees", tx.id, fee)
	}
	c.want[owner] -= fee
	for _, in := range tx.Tx.TxIn {
		if o := in.PreviousOutPoint; c.commitments[o.Hash] && c.after.output(o).Value == anchorSat {
			c.want[owner] += anchorSat
		}
	}
}

func (c *closer) ownerOf(tx *chainTx) int {
	for i := range tx.Tx.TxOut {
		o := wire.OutPoint{Hash: tx.id, Index: uint32(i)}
		if owner, ok := c.owners[o]; ok {
			return owner
		} else if next := c.after.spender(o); next != nil {
			return c.ownerOf(next)
		}
	}
	return nobody
}
