package timeline

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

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

func (m *matcher) nameWithdrawals() {
	for key, w := range m.Withdrawals {
		e, tx := identify(Withdrawal, key), m.txs[w.Answer.TxID]
		if tx == nil && w.Created.IsZero() {
			continue // Nothing dates it. A replacement that was mined is listed by itself.
		}
		e.Status, e.At, e.Key, e.Script, e.TxID, e.Description = m.statusOf(tx), cmp.Or(w.Created, minedAt(tx)), key, w.Script, w.Answer.TxID, w.Description
		e.Amount, e.Fee = cmp.Or(w.Answer.Amount, w.Amount).Msat(), w.Answer.Fee.Msat()
		e.Change = -e.Amount - e.Fee
		if w.Lost {
			e.Status, e.Reason = Failed, "another transaction has spent its coins"
		}
		if w.Withheld && tx == nil {
			e.Status, e.Reason, e.Change = Unknown, op.ErrWithheld.Message, 0
		}
		m.add(e)
	}
}

// nameDeposits lists those that the books have no row for yet: in the mempool, or in a splice that has not locked.
// A deposit is what one transaction pays one address.
func (m *matcher) nameDeposits(incoming []chain.Incoming) {
	expect := func(id chainhash.Hash, script []byte, amount ln.Sat) {
		e := m.ofTx(Deposit, id, script)
		e.Script, e.Amount, e.Change = script, e.Amount+amount.Msat(), e.Change+amount.Msat()
	}
	for _, in := range incoming {
		if m.txs[in.OutPoint.Hash] == nil {
			expect(in.OutPoint.Hash, in.Script, in.Amount)
		}
	}
	for _, b := range m.Shard.Channels {
		for _, k := range b.Candidates {
			for _, r := range k.ByRequest() {
				if tx := m.txs[r.TxID]; tx != nil && slices.ContainsFunc(tx.Deposits, func(p op.Paid) bool { return bytes.Equal(p.Script, r.Script) }) {
					expect(r.TxID, r.Script, r.Sent)
				}
			}
		}
	}
}

func (m *matcher) enterDeposit(row *ledger.Entry) {
	e := m.ofTx(Deposit, row.TxID, row.Script)
	e.book(row.Sums)
	e.Script, e.Amount = row.Script, e.rows.Amount
}
