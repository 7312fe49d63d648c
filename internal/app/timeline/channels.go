package timeline

import (
	"cmp"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

var spliceStatuses = map[op.SpliceStatus]Status{
	op.SpliceQueued: Pending, op.SpliceNegotiating: Pending, op.SplicePending: Pending,
	op.SpliceLocked: Succeeded, op.SpliceCancelled: Failed, op.SpliceFailed: Failed, op.SpliceUnknown: Unknown,
}

func (m *matcher) splices() (entries []Entry) {
	scripts := map[string][]byte{} // A request of format 8 shows its address only once it has locked.
	for _, r := range m.Resizes {
		m.explained[r.TxID] = true
		for _, one := range r.ByRequest() {
			scripts[one.Key] = one.Script
		}
	}
	for _, s := range m.Splices {
		e := splice(s, scripts[s.Key])
		entries, m.explained[s.TxID] = append(entries, e), true
	}
	return entries
}

func splice(s *op.Splice, script []byte) Entry {
	kind := SpliceOut
	switch {
	case s.Inbound != 0:
		kind = Purchase
	case s.Amount > 0:
		kind = SpliceIn
	}
	e := identify(kind, s.Channel, s.Key)
	e.Status, e.At, e.Channel, e.Key, e.TxID, e.Description = spliceStatuses[s.Status], s.Created, s.Channel, s.Key, s.TxID, s.Description
	e.Amount, e.Fee, e.Script = max(s.Amount, -s.Amount).Msat(), s.Fee.Msat(), script
	if len(s.To) > 0 {
		e.Script = s.To
	}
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

// channels lists the openings and the closes. A channel that has just changed may be both in changing and in a table, whose row is the later.
func (m *matcher) channels(changing []op.ChannelBooks) (entries []Entry) {
	books, openings, final := map[ln.ShortID]*op.ChannelBooks{}, map[ln.ShortID]*op.Opening{}, map[ln.ShortID]bool{}
	for i := range changing {
		books[changing[i].Channel] = &changing[i]
	}
	for _, b := range m.Closed {
		books[b.Channel] = b
	}
	for _, b := range books {
		openings[b.Channel] = &op.Opening{Channel: b.Channel, Peer: b.Peer, Opener: b.Opener, Start: b.Start}
	}
	for _, o := range m.Openings {
		openings[o.Channel], final[o.Channel] = o, true
	}
	for _, alias := range slices.Sorted(maps.Keys(openings)) {
		o, b := openings[alias], books[alias]
		status := succeededIf(final[alias] || b.Funded && !b.ClosedAt.IsZero())
		if status == Pending && !b.ClosedAt.IsZero() {
			status = Failed
		}
		if o.Start.TxID != (chainhash.Hash{}) && (o.Opener || o.Start.Share > o.Start.Repaid) {
			entries = append(entries, m.opening(o, status))
		}
	}
	for _, alias := range slices.Sorted(maps.Keys(books)) {
		if b := books[alias]; b.ClosingTx != (chainhash.Hash{}) {
			entries = append(entries, m.close(b))
		}
	}
	return entries
}

// opening gives the whole fee of a batch to its first channel. It leaves out what the receipts have counted.
func (m *matcher) opening(o *op.Opening, status Status) Entry {
	e, share := identify(Open, o.Channel), o.Start.Share-o.Start.Repaid
	e.Status, e.At, e.Channel, e.Peer, e.TxID, e.Amount, e.Change = status, o.Start.At, o.Channel, o.Peer, o.Start.TxID, share, share
	if !o.Opener {
		return e
	}
	if tx := m.byID[e.TxID]; tx != nil && !m.explained[e.TxID] {
		e.Fee, m.explained[e.TxID] = tx.Fee.Msat(), true
	}
	e.Change -= o.Start.Capacity.Msat() + e.Fee
	return e
}

// close counts as its fee all of the channel's balance that has not come out of it.
func (m *matcher) close(b *op.ChannelBooks) Entry {
	e := identify(Close, b.Channel)
	e.Status, e.At, e.Channel, e.Peer, e.TxID = succeededIf(!b.ClosedAt.IsZero()), b.ClosedAt, b.Channel, b.Peer, b.ClosingTx
	var swept, sent ln.Msat
	for _, tx := range m.Txs {
		if !m.explained[tx.TxID] && (tx.TxID == b.ClosingTx || tx.Parent == b.ClosingTx || slices.Contains(b.Claimed, tx.Parent)) {
			swept, m.explained[tx.TxID] = swept+besidesDeposits(tx), true
		}
	}
	if p := b.Payout; p != nil && (p.Amount > 0 || e.Status == Pending && len(b.Claimed) == 0) {
		e.Script, sent = p.Script, cmp.Or(p.Amount.Msat(), b.Balance)
	}
	if e.Status == Pending {
		e.Amount, e.Change = b.Balance, -sent
		return e
	}
	e.Amount, e.Fee, e.Change = max(0, swept+sent), max(0, b.Balance-swept-sent), swept-b.Balance
	return e
}
