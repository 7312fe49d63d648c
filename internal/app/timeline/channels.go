package timeline

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

var spliceStatuses = map[op.SpliceStatus]Status{
	op.SpliceQueued: Pending, op.SpliceNegotiating: Pending, op.SplicePending: Pending,
	op.SpliceLocked: Succeeded, op.SpliceCancelled: Failed, op.SpliceFailed: Failed, op.SpliceUnknown: Unknown,
}

func (m *matcher) nameSplices() {
	for _, s := range m.Splices {
		if e := m.add(splice(s)); e.Status != Failed {
			m.requests[request{s.Channel, s.Key}] = e
		}
	}
}

// enterSplice gives what no request of ours explains an entry of its own, as the fee with which we have bumped the peer's splice.
func (m *matcher) enterSplice(row *ledger.Entry) {
	sums := m.deliver(row).And(-min(0, row.Price), ledger.Others, ledger.Fees) // The price of capacity counts as a fee.
	e := m.requests[request{row.Channel, row.Key}]
	switch {
	case e != nil && (row.Key != "" || e.TxID == row.TxID):
	case sums.Change() == 0:
		return
	case sums.Amount == 0:
		e = m.ofSplice(ChainFee, row)
	default:
		e = m.ofSplice(SpliceOut, row)
		e.Amount -= sums.Amount
	}
	if len(row.Script) > 0 { // A request of format 8 shows its address only now.
		e.Script = row.Script
	}
	e.book(sums)
}

// ofSplice names an entry that only a locked splice tells of.
func (m *matcher) ofSplice(kind Kind, row *ledger.Entry) *Entry {
	e := identify(kind, row.TxID, row.Channel, row.Key)
	e.Status, e.At, e.Channel, e.Peer, e.TxID = Succeeded, row.At, row.Channel, row.Peer, row.TxID
	return m.add(e)
}

func splice(s *op.Splice) Entry {
	kind := SpliceOut
	switch {
	case s.Inbound != 0:
		kind = Purchase
	case s.Amount > 0:
		kind = SpliceIn
	}
	e := identify(kind, s.Channel, s.Key)
	e.Status, e.At, e.Channel, e.Key, e.TxID, e.Description = spliceStatuses[s.Status], s.Created, s.Channel, s.Key, s.TxID, s.Description
	e.Amount, e.Fee, e.Script = max(s.Amount, -s.Amount).Msat(), s.Fee.Msat(), s.To
	if e.Status != Succeeded {
		e.Reason = s.Reason
	}
	if kind == Purchase {
		e.Amount, e.Fee = s.Inbound.Msat(), e.Fee+e.Amount
	}
	e.Change = -e.Fee
	if kind == SpliceOut && len(e.Script) > 0 {
		e.Change -= e.Amount
	}
	return e
}

// nameChannels lists the openings and the closes. A channel that the shard still had is taken as it was then, as the books take it.
func (m *matcher) nameChannels(changing []op.ChannelBooks) {
	openings, final := map[ln.ShortID]*op.Opening{}, map[ln.ShortID]bool{}
	for _, b := range m.Closed {
		m.channels[b.Channel] = b
	}
	for _, b := range changing {
		m.unfinished[b.Channel] = b.ClosedAt.IsZero()
	}
	for i, b := range m.Shard.Channels {
		if _, proven := m.unfinished[b.Channel]; proven || b.Opener || b.Funded {
			m.channels[b.Channel] = &m.Shard.Channels[i]
		}
	}
	for _, b := range m.channels {
		openings[b.Channel] = &op.Opening{Channel: b.Channel, Peer: b.Peer, Opener: b.Opener, Start: b.Start}
		if b.ClosingTx != (chainhash.Hash{}) {
			m.closeOf(b.Channel)
		}
	}
	for _, o := range m.Openings {
		openings[o.Channel], final[o.Channel] = o, true
	}
	for _, alias := range slices.Sorted(maps.Keys(openings)) {
		o, b := openings[alias], m.channels[alias]
		status := succeededIf(final[alias] || b.Funded && !b.ClosedAt.IsZero())
		if status == Pending && !b.ClosedAt.IsZero() {
			status = Failed
		}
		if o.Start.TxID != (chainhash.Hash{}) {
			m.nameOpening(o, status)
		}
	}
}

// nameOpening gives the whole fee of a batch to its first channel. It leaves out what the receipts have counted.
func (m *matcher) nameOpening(o *op.Opening, status Status) {
	e, share := m.add(identify(Open, o.Channel)), o.Start.Share-o.Start.Repaid
	e.Status, e.At, e.Channel, e.Peer, e.TxID, e.Amount, e.Change = status, o.Start.At, o.Channel, o.Peer, o.Start.TxID, share, share
	if !o.Opener {
		return
	}
	if e.Change -= o.Start.Capacity.Msat(); m.fundings[e.TxID] == nil {
		m.fundings[e.TxID] = e
	}
	e.funded = true
}

func (m *matcher) enterOpening(row *ledger.Entry) {
	e := m.add(identify(Open, row.Channel))
	e.book(m.deliver(row))
	if !e.funded {
		m.gifts = append(m.gifts, e)
	}
}

// closeOf returns the entry for a channel's end, or nil if that has not begun.
func (m *matcher) closeOf(alias ln.ShortID) *Entry {
	b := m.channels[alias]
	if b == nil || b.ClosingTx == (chainhash.Hash{}) && b.ClosedAt.IsZero() {
		return nil
	}
	e := identify(Close, alias)
	walletLags := len(b.Closures) > 0 && b.Closures[0].Height >= m.Height+chain.FinalDepth
	e.Status, e.At, e.Channel, e.Peer, e.TxID = succeededIf(!b.ClosedAt.IsZero() && !walletLags && !m.unfinished[alias]), b.ClosedAt, alias, b.Peer, b.ClosingTx
	if e.estimated = b.ClosedAt.IsZero() || walletLags; e.estimated {
		e.Amount = b.Balance
		if p := b.Payout; p != nil && (p.Amount > 0 || len(b.Claimed) == 0) {
			e.Script, e.Change = p.Script, -cmp.Or(p.Amount.Msat(), b.Balance)
		}
	}
	return m.add(e)
}

// enterClose counts as the amount what has come out of the channel: to the wallet, to an address, or to where only a lost state knew.
func (m *matcher) enterClose(row *ledger.Entry) {
	e := m.closeOf(row.Channel)
	if e == nil {
		return // A claim has paid the wallet before the shard has read the close.
	}
	if tx := m.txs[row.TxID]; tx != nil && tx.Spliced && tx.TxID != e.TxID {
		m.enterRest(row)
		return
	}
	if e.book(row.Sums); e.estimated {
		return
	}
	switch row.Kind {
	case ledger.Sweep:
		e.Amount += row.Wallet
	case ledger.Withdrawal:
		e.Script, e.Amount = row.Script, e.Amount-row.Amount
	case ledger.Close:
		e.Amount += max(0, -row.Amount)
	}
}
