package timeline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
)

// OnChain is all of a node's rows about the chain.
type OnChain struct {
	// Height is the wallet's.
	Height   int32
	Incoming []chain.Incoming
	Txs      []*op.WalletTx
	// Withdrawals are by idempotency key.
	Withdrawals map[string]*op.Withdrawal
	Splices     []*op.Splice
	Resizes     []*op.Resized
	Openings    []*op.Opening
	Closed      []*op.ChannelBooks
}

// matcher gives each of the wallet's transactions to the request or the channel that made it.
type matcher struct {
	*OnChain
	byID map[chainhash.Hash]*op.WalletTx
	// explained has the transactions whose fee and outputs an entry has counted, apart from any deposit.
	explained map[chainhash.Hash]bool
}

func (rows *OnChain) entries(changing []op.ChannelBooks) []Entry {
	m := &matcher{OnChain: rows, byID: map[chainhash.Hash]*op.WalletTx{}, explained: map[chainhash.Hash]bool{}}
	for _, tx := range rows.Txs {
		m.byID[tx.TxID] = tx
	}
	entries := slices.Concat(m.withdrawals(), m.splices(), m.channels(changing), m.incoming())
	for _, tx := range rows.Txs {
		entries = append(entries, m.rest(tx)...)
	}
	return entries
}

func (m *matcher) statusOf(tx *op.WalletTx) Status {
	return succeededIf(tx != nil && tx.Height > 0 && m.Height-tx.Height+1 >= chain.FinalDepth)
}

// minedAt is the time of a transaction's block, or zero. A miner may date that up to two hours ahead.
func minedAt(tx *op.WalletTx) time.Time {
	switch {
	case tx == nil:
		return time.Time{}
	case tx.Stamp != 0 && tx.Stamp.Time().Before(tx.At):
		return tx.Stamp.Time()
	}
	return tx.At
}

func (m *matcher) withdrawals() (entries []Entry) {
	for key, w := range m.Withdrawals {
		e, tx := identify(Withdrawal, key), m.byID[w.Answer.TxID]
		if tx == nil && w.Created.IsZero() {
			continue // Nothing dates it. A replacement that was mined is listed by itself.
		}
		e.Status, e.At, e.Key, e.Script, e.TxID, e.Description = m.statusOf(tx), cmp.Or(w.Created, minedAt(tx)), key, w.Script, w.Answer.TxID, w.Description
		e.Amount, e.Fee = cmp.Or(w.Answer.Amount, w.Amount).Msat(), w.Answer.Fee.Msat()
		e.Change = -e.Amount - e.Fee
		if w.Lost {
			e.Status, e.Reason = Failed, "another transaction has spent its coins"
		}
		entries, m.explained[e.TxID] = append(entries, e), true
	}
	return entries
}

// deposit is what one transaction pays one address.
func deposit(id chainhash.Hash, paid op.Paid) Entry {
	e := identify(Deposit, id, paid.Script)
	e.Status, e.TxID, e.Script, e.Amount, e.Change = Pending, id, paid.Script, paid.Amount.Msat(), paid.Amount.Msat()
	return e
}

func (m *matcher) incoming() []Entry {
	byID := map[string]Entry{}
	for _, in := range m.Incoming {
		if m.byID[in.OutPoint.Hash] == nil {
			e := deposit(in.OutPoint.Hash, op.Paid{Script: in.Script, Amount: in.Amount})
			e.Amount += byID[e.ID].Amount
			e.Change = e.Amount
			byID[e.ID] = e
		}
	}
	return slices.Collect(maps.Values(byID))
}

// rest lists a transaction's deposits, and what no request or channel has explained: a fee bump, or the work of a state that is lost.
func (m *matcher) rest(tx *op.WalletTx) (entries []Entry) {
	for _, paid := range tx.Deposits {
		entries = append(entries, deposit(tx.TxID, paid))
	}
	if change := besidesDeposits(tx); !m.explained[tx.TxID] && change != 0 {
		var e Entry
		switch own := tx.Parent == (chainhash.Hash{}); {
		case own && change == -tx.Fee.Msat():
			e = identify(ChainFee, tx.TxID)
			e.Fee = -change
		case own:
			e = identify(Withdrawal, tx.TxID)
			e.Script, e.Amount, e.Fee = tx.To, -change-tx.Fee.Msat(), tx.Fee.Msat()
		case tx.Swept:
			e = identify(Close, tx.TxID)
			e.Amount = change
		default: // It is part of a splice.
			return m.dated(entries, tx)
		}
		e.TxID, e.Change = tx.TxID, change
		entries = append(entries, e)
	}
	return m.dated(entries, tx)
}

func (m *matcher) dated(entries []Entry, tx *op.WalletTx) []Entry {
	for i := range entries {
		entries[i].Status, entries[i].At = m.statusOf(tx), minedAt(tx)
	}
	return entries
}

// besidesDeposits is what a transaction adds to the wallet at its change addresses, less what it spends.
func besidesDeposits(tx *op.WalletTx) ln.Msat {
	change := tx.Received - tx.Spent
	for _, paid := range tx.Deposits {
		change -= paid.Amount
	}
	return change.Msat()
}
