package timeline

import (
	"cmp"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// matcher gives each of the ledger's rows to the entry of the request, channel or transaction that made it.
type matcher struct {
	*books.Wallet
	txs  map[chainhash.Hash]*op.WalletTx
	byID map[string]*Entry
	// requests has the splices that have not failed, and fundings the first of our openings in each transaction.
	requests map[request]*Entry
	fundings map[chainhash.Hash]*Entry
	channels map[ln.ShortID]*op.ChannelBooks
	// unfinished says of those that the shard still has whether they have yet to close.
	unfinished map[ln.ShortID]bool
	clearing
}

type request struct {
	channel ln.ShortID
	key     string
}

func match(rows *books.Wallet, incoming []chain.Incoming, t *op.Timeline) *matcher {
	m := &matcher{
		Wallet: rows, txs: map[chainhash.Hash]*op.WalletTx{}, byID: map[string]*Entry{},
		requests: map[request]*Entry{}, fundings: map[chainhash.Hash]*Entry{}, channels: map[ln.ShortID]*op.ChannelBooks{},
		unfinished: map[ln.ShortID]bool{},
	}
	for _, tx := range rows.Txs {
		m.txs[tx.TxID] = tx
	}
	m.nameWithdrawals()
	m.nameDeposits(incoming)
	m.nameSplices()
	m.nameChannels(t.Changing)
	for i := range rows.Entries {
		m.enter(&rows.Entries[i])
	}
	m.clear(t.Amended)
	return m
}

// add returns the entry that has e's id, which is e unless there was one.
func (m *matcher) add(e Entry) *Entry {
	if m.byID[e.ID] == nil {
		m.byID[e.ID] = &e
	}
	return m.byID[e.ID]
}

func (m *matcher) enter(row *ledger.Entry) {
	switch {
	case row.Hash != ln.Hash{}:
		m.post(row)
	case row.Kind == ledger.PossibleLoss: // It moves no money.
	case row.Kind == ledger.Deposit:
		m.enterDeposit(row)
	case row.Kind == ledger.Splice:
		m.enterSplice(row)
	case row.Kind == ledger.Open:
		m.enterOpening(row)
	case row.Channel != 0:
		m.enterClose(row)
	default:
		m.enterRest(row)
	}
}

// entries leaves out what has turned out to be no event in the life of the wallet's money.
func (m *matcher) entries() (entries []Entry) {
	for _, e := range m.byID {
		if e.Status == Succeeded && !e.booked && e.Kind != Close { // Another group has yet to read the block, or the splice to lock.
			e.Status = Pending
		}
		if !e.estimated {
			e.total()
		}
		if idle := e.Change == 0 && e.Fee == 0; idle && (e.Kind == Open && !e.funded && e.Amount == 0 || e.Kind == Close && e.TxID == chainhash.Hash{}) {
			continue
		}
		e.Amount = max(0, e.Amount) // A close can cost the wallet more than it brings.
		entries = append(entries, *e)
	}
	return entries
}

// ofTx names an entry that only a transaction of the wallet's tells of.
func (m *matcher) ofTx(kind Kind, id chainhash.Hash, parts ...any) *Entry {
	e, tx := identify(kind, append([]any{id}, parts...)...), m.txs[id]
	e.Status, e.At, e.TxID = m.statusOf(tx), minedAt(tx), id
	return m.add(e)
}

// enterRest takes what a transaction did for no channel that is known: a withdrawal, a fee, or the work of a state that is lost.
func (m *matcher) enterRest(row *ledger.Entry) {
	tx, e := cmp.Or(m.txs[row.TxID], new(op.WalletTx)), m.fundings[row.TxID]
	switch asked := m.byID[identify(Withdrawal, row.Key).ID]; {
	case row.Kind == ledger.Withdrawal && asked != nil:
		e = asked
	case e != nil:
	case row.Kind == ledger.ChainFee || row.Kind == ledger.SettlementFee:
		e = m.ofTx(ChainFee, row.TxID)
	case row.Kind == ledger.Withdrawal:
		e = m.ofTx(Withdrawal, row.TxID)
		e.Script, e.Amount = row.Script, -row.Amount
	case tx.Height == 0: // Its channel has yet to be read with it.
		return
	case row.Wallet < 0:
		e = m.ofTx(SpliceIn, row.TxID)
		e.Amount -= row.Wallet
	case tx.Spliced:
		e = m.ofTx(SpliceOut, row.TxID)
		e.Amount += row.Wallet
	default:
		e = m.ofTx(Close, row.TxID)
		e.Amount += row.Wallet
	}
	e.book(row.Sums)
}
