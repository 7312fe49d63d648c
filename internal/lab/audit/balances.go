package audit

import (
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
)

// books is what each wallet must hold.
type books struct {
	ledger *ledger
	hub    ln.Sat
	peers  map[int]ln.Sat
	// claimed has the outputs that some wallet has counted.
	claimed map[wire.OutPoint]bool
}

// checkBalances starts from the faucet, applies the settled payments, the locked splices and the fees
// that the chain collected, and compares the result with every channel and wallet.
func (a *auditor) checkBalances() {
	r, before := a.result, len(a.breaches)
	a.balanceBooks()
	switch {
	case len(a.breaches) > before:
		r.Balances = Wrong
	case r.UnfinishedChannels+r.UnfinishedWallets > 0:
		r.Balances = Unfinished
		a.fail("No balance is wrong, but for want of a drain %d channels were checked only to within what was under way on them, and %d wallets not at all",
			r.UnfinishedChannels, r.UnfinishedWallets)
	default:
		r.Balances = Exact
	}
}

func (a *auditor) balanceBooks() {
	b := &books{ledger: a.ledger, hub: a.run.Funds.Hub, peers: map[int]ln.Sat{}, claimed: map[wire.OutPoint]bool{}}
	for peer, sat := range a.run.Funds.Peers {
		b.peers[peer] = sat
	}
	elsewhere := map[chainhash.Hash]int{}
	for _, d := range a.run.DoubleSpends {
		elsewhere[d.TxID] = a.channels[d.Channel].Peer
		if tx := a.ledger.byID[d.TxID]; tx == nil || tx.Height == 0 {
			a.fail("The lab did not mine the double spend of channel %d", d.Channel)
		}
	}
	// The hub pays the miners, and the members pay their quoted fees towards that.
	for _, tx := range a.ledger.txs {
		if peer, spent := elsewhere[tx.id]; spent && tx.Height > 0 {
			b.peers[peer] -= ln.Sat(tx.Tx.TxOut[0].Value) + a.ledger.fee(tx)
		} else if tx.Height > 0 && !tx.Faucet {
			b.hub -= a.ledger.fee(tx)
		}
	}
	for _, c := range a.run.Onboarding.Channels {
		b.hub -= a.ledger.unspent(c.Funding)
	}
	a.checkRoutingPeers(b)
	gain := -a.firstPayments
	splicing := map[int]bool{}
	for i := range a.channels {
		c := &a.channels[i]
		b.hub -= 2 * c.Opening
		if c.peer == nil || c.hub == nil {
			a.fail("Channel %d is missing at one end", i)
			continue
		}
		a.checkChannel(c, b)
		if a.isSplicing(c) {
			splicing[c.Peer] = true
		}
		gain += c.hub.Local - c.Opening.Msat()
	}
	if want := ln.Msat(a.result.HubForwardingIncome); gain != want && a.result.UnfinishedChannels == 0 {
		a.fail("The hub gained %d msat by forwarding, but its fees come to %d", gain, want)
	}

	a.result.UnfinishedWallets = len(splicing)
	if len(splicing) > 0 || a.isSettling() {
		a.result.UnfinishedWallets++
	} else {
		a.checkWallet("the hub", a.run.HubWallet, b.hub, b)
	}
	wallets := make([]op.Wallet, len(a.plan.Peers))
	for _, w := range a.run.Wallets {
		wallets[w.Peer] = w.Wallet
	}
	for peer, w := range wallets {
		if !splicing[peer] {
			a.checkWallet(fmt.Sprint("peer ", peer), w, b.peers[peer], b)
		}
	}
}

// scheduled returns the amount that the schedule has the member splice.
func (a *auditor) scheduled(s *record.Splice) ln.Sat {
	return a.amounts[[2]int{s.Wave, s.Channel}]
}

// channelDelta is what a splice adds to the member's balance: a splice-out pays its fee from there.
func channelDelta(amount, fee ln.Sat) ln.Sat {
	if amount < 0 {
		return amount - fee
	}
	return amount
}

func (a *auditor) checkChannel(c *channel, b *books) {
	atPeer, atHub := c.Opening.Msat()+c.peerGain, c.Opening.Msat()+c.hubGain
	fundedBy := c.opened.Funding.Hash
	for _, s := range c.splices {
		if s.Stored.Status != op.SpliceLocked {
			continue
		}
		fee := s.Stored.Fee
		if fee < 0 || fee > s.Stored.FeeLimit {
			a.fail("The splice of channel %d cost %d sat, outside its limit of %d", c.number, fee, s.Stored.FeeLimit)
		}
		delta := channelDelta(a.scheduled(s), fee)
		atPeer += delta.Msat()
		b.peers[c.Peer] -= delta + fee
		b.hub += fee
		fundedBy = s.Stored.TxID
	}
	if a.isMoving(c) {
		a.checkMoving(c, atPeer, atHub)
		return
	}

	for _, end := range []struct {
		*op.Channel
		hub           bool
		local, remote ln.Msat
	}{{c.peer, false, atPeer, atHub}, {c.hub, true, atHub, atPeer}} {
		name := endName(end.hub)
		switch {
		case end.Status != op.ChannelOpen:
			a.fail("Channel %d is %s at the %s: %q", c.number, end.Status, name, end.CloseReason)
		case end.HTLCs > 0 || end.InFlight != 0:
			a.fail("Channel %d still has %d payments in flight at the %s", c.number, end.HTLCs, name)
		case end.Local != end.local || end.Remote != end.remote:
			a.fail("Channel %d has balances of %d and %d msat at the %s, not %d and %d",
				c.number, end.Local, end.Remote, name, end.local, end.remote)
		case end.Funding.Hash != fundedBy:
			a.fail("Channel %d is funded by %v at the %s, not by %v", c.number, end.Funding.Hash, name, fundedBy)
		case a.ledger.unspent(end.Funding).Msat() != atPeer+atHub:
			a.fail("Channel %d has %d sat on chain behind balances of %d msat", c.number, a.ledger.unspent(end.Funding), atPeer+atHub)
		}
	}
	if c.peer.Funding != c.hub.Funding || !a.numbersAgree(c) {
		a.fail("The ends of channel %d disagree on its funding or its commitment numbers", c.number)
	}
}

func total(w op.Wallet) ln.Sat { return w.Spendable + w.Pending + w.Reserved + w.AnchorReserve }

func (a *auditor) checkWallet(owner string, w op.Wallet, want ln.Sat, b *books) {
	var onChain ln.Sat
	for _, coin := range w.Coins {
		if !b.claimed[coin.OutPoint] && !a.fundings[coin.OutPoint] {
			onChain += b.ledger.unspent(coin.OutPoint)
		}
		b.claimed[coin.OutPoint] = true
	}
	switch shown := total(w); {
	case shown != want:
		a.fail("The wallet of %s shows %d sat, not %d", owner, shown, want)
	case onChain != want:
		a.fail("The coins of %s hold %d sat on chain, not %d", owner, onChain, want)
	case w.Reserved != 0:
		a.fail("The wallet of %s has not released %d sat", owner, w.Reserved)
	}
}
