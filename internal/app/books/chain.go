package books

import (
	"math"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/money/ledger"
)

// mined is one of the wallet's transactions.
type mined struct {
	*op.WalletTx
	// left is the part of its change to the wallet that no entry has explained yet.
	left ln.Msat
	// funds says that it opened or spliced a channel.
	funds bool
	// key is that of the withdrawal that made it.
	key string
}

func unexplained(tx *op.WalletTx) *mined {
	return &mined{WalletTx: tx, left: (tx.Received - tx.Spent).Msat()}
}

// account is a channel, with its Balance brought up to date as entries are made.
type account struct {
	op.ChannelBooks
	// unfunded says that all of its Balance has moved on trust, and is lost if it closes so.
	unfunded bool
	// late has the sweeps that were mined after it closed.
	late []revision
	// swept adds up the earlier ones, and windfall is what they brought beyond Expected, which has its rows.
	swept, windfall ln.Msat
}

// onChain matches the wallet's transactions with what the channels and settlements say that they did.
type onChain struct {
	*export
	txs      []*mined
	byID     map[chainhash.Hash]*mined
	accounts []*account
	byAlias  map[ln.ShortID]*account
}

// walletReads is how often the wallet is read before a difference is taken to be its own, and reported.
const walletReads = 4

// wallet reads the balance and the transactions up to its height. A reorg between the two sets them apart.
func (x *export) wallet() (txs []*mined) {
	for range walletReads {
		wallet := ask[op.WalletBooks](x, group.Control, &op.GetBooks{})
		x.summary.Height, x.summary.Wallet, x.connected, txs = wallet.Height, wallet.Held.Msat(), wallet.Tip > 0, nil
		var sum ln.Msat
		eachControlRow(x, rowsOf(op.WalletTable, pageRows), func(_ []byte, tx *op.WalletTx) {
			if tx.Height <= wallet.Height {
				m := unexplained(tx)
				txs, sum = append(txs, m), sum+m.left
			}
		})
		if sum == x.summary.Wallet {
			break
		}
	}
	return txs
}

// walletUnchangedTo is the last block of which the wallet's reading is still true. So blocks that bring it nothing hold up no export, however fast they come.
func (x *export) walletUnchangedTo() int32 {
	height := ask[op.WalletBooks](x, group.Control, &op.GetBooks{}).Height
	_, last := feed.Place(&op.WalletTx{Height: x.summary.Height, Index: math.MaxInt32})
	if len(ask[op.Rows](x, group.Control, rowsOf(op.WalletTable, 1)(last)).Rows) > 0 {
		return x.summary.Height
	}
	return height
}

func (x *export) chain(txs []*mined) {
	c := &onChain{export: x, txs: txs, byID: map[chainhash.Hash]*mined{}, byAlias: map[ln.ShortID]*account{}}
	for _, tx := range txs {
		c.byID[tx.TxID] = tx
	}
	c.withdrawals()
	for _, shard := range x.shards {
		for i := range shard.Channels {
			c.open(&shard.Channels[i])
		}
	}
	eachShardRow(x, op.ClosedTable, func(shard *op.ShardBooks, b *op.ChannelBooks) {
		if shard.Covers(b.ClosedAt) {
			c.open(b)
		}
	})
	c.postings()
	eachShardRow(x, op.ResizeTable, c.locked)
	for _, a := range c.accounts {
		c.pending(a)
	}
	c.deposits()
	c.settlements()
	c.sweeps()
	for _, a := range c.accounts {
		c.finish(a)
	}
	for _, tx := range c.txs {
		c.remainder(tx)
	}
}

func withdrawalPages(after []byte) op.Request {
	return &op.ListWithdrawals{After: after, Limit: pageRows}
}

// withdrawals finds the keys of their transactions. Format 5 did not record the replacement of one of everything,
// which is then known by its address and by what it spent.
func (c *onChain) withdrawals() {
	type sweep struct {
		to    string
		spent ln.Sat
	}
	replaced := map[sweep][]string{}
	eachControlRow(c.export, withdrawalPages, func(key []byte, w *op.Withdrawal) {
		if tx := c.byID[w.Answer.TxID]; tx != nil {
			tx.key, tx.To = string(key), w.Script
		} else if s := (sweep{string(w.Script), w.Answer.Amount + w.Answer.Fee}); w.Amount == 0 && !w.Lost {
			replaced[s] = append(replaced[s], string(key))
		}
	})
	for _, tx := range c.txs {
		if s := (sweep{string(tx.To), tx.Spent}); tx.key == "" && len(replaced[s]) > 0 {
			tx.key, replaced[s] = replaced[s][0], replaced[s][1:]
		}
	}
}

// deposits enters what each address got.
func (c *onChain) deposits() {
	for _, tx := range c.txs {
		if tx.Fee > 0 && tx.key == "" {
			continue // It spends only our coins and is no withdrawal: another wallet with our seed has moved them.
		}
		for _, paid := range tx.Deposits {
			if paid.Amount > 0 {
				e := tx.deposit(paid)
				tx.left -= e.Wallet
				c.enter(e)
			}
		}
	}
}

func (tx *mined) deposit(paid op.Paid) ledger.Entry {
	amount := paid.Amount.Msat()
	return ledger.Entry{At: tx.At, Kind: ledger.Deposit, Reference: tx.TxID.String(), TxID: tx.TxID, Script: paid.Script, Sums: ledger.Move(amount, ledger.Others, ledger.Wallet)}
}

// fund enters a channel's part in a transaction.
func (c *onChain) fund(id chainhash.Hash, e ledger.Entry) {
	if tx := c.byID[id]; tx != nil {
		tx.left, tx.funds, e.At = tx.left-e.Wallet, true, tx.At
	}
	e.Reference, e.TxID = id.String(), id
	c.enter(e)
}

// open begins the account of a channel that is opening, has a candidate, or is or was closing.
func (c *onChain) open(b *op.ChannelBooks) {
	if c.byAlias[b.Channel] != nil {
		return // it was archived while we read
	}
	a := &account{ChannelBooks: *b}
	c.accounts, c.byAlias[b.Channel], c.peers[b.Channel] = append(c.accounts, a), a, b.Peer
	entered := (b.Opener || b.Funded) && c.enterOpening(&op.Opening{Channel: b.Channel, Opener: b.Opener, Start: b.Start})
	if !entered {
		a.Balance, a.unfunded = a.Balance-b.Start.Share, !recovered(a)
	}
}

// enterOpening reports false for a channel of ours whose funding the wallet has not seen mined.
func (c *onChain) enterOpening(o *op.Opening) (entered bool) {
	// The wallet and the shard read a block at different times. Only one of them may date the row, or it would move.
	e := ledger.OfOpening(o)
	switch {
	case !o.Opener:
		c.enter(e)
	case c.byID[o.Start.TxID] != nil:
		c.fund(o.Start.TxID, e)
	default:
		return false
	}
	return true
}

// postings enters the openings and the ledger's other rows, a shard at a time. So it never holds the peers of all channels.
func (c *onChain) postings() {
	openings, others := c.firstPages(op.OpeningTable), c.firstPages(op.LedgerTable)
	for i := range others {
		readShard(c.export, i, openings[i], rowsOf(op.OpeningTable, openingRows), func(shard *op.ShardBooks, o *op.Opening) {
			if c.byAlias[o.Channel] != nil || !shard.Covers(o.PostedAt) {
				return
			}
			c.shardPeers[o.Channel] = o.Peer
			entered := c.enterOpening(o)
			if !entered {
				c.summary.Channels -= o.Start.Share
			}
		})
		readShard(c.export, i, others[i], rowsOf(op.LedgerTable, pageRows), func(shard *op.ShardBooks, p *ledger.Posting) {
			if shard.Covers(p.At) && shard.Covers(p.Filed) {
				c.enter(p.Entry())
			}
		})
		clear(c.shardPeers)
	}
}

func (c *onChain) settlements() {
	for after, more := uint64(0), true; more; {
		page := ask[op.Settlements](c.export, group.Control, &op.ListSettlements{After: after, Limit: pageRows})
		for _, s := range page.Settlements {
			for _, tx := range s.Released {
				if c.byID[tx.TxID] != nil {
					c.fund(tx.TxID, ledger.Entry{Kind: ledger.SettlementFee, Sums: ledger.Move(tx.HubFee.Msat(), ledger.Wallet, ledger.Fees)})
				}
			}
			after = s.ID
		}
		more = page.More
	}
}

// remainder enters what a transaction did besides its work for channels.
func (c *onChain) remainder(tx *mined) {
	sums := ledger.Move(tx.left+tx.Fee.Msat(), ledger.Others, ledger.Wallet).And(tx.Fee.Msat(), ledger.Wallet, ledger.Fees)
	e := ledger.Entry{At: tx.At, Reference: tx.TxID.String(), TxID: tx.TxID, Sums: sums}
	switch {
	case e.Sums == ledger.Sums{}:
		return
	case e.Amount > 0 && tx.Swept && !tx.funds: // A lost state has swept a channel that this one never had.
		c.enter(ledger.Entry{At: tx.At, Kind: ledger.Close, Reference: tx.Parent.String(), TxID: tx.TxID, Sums: ledger.Move(e.Amount, ledger.Others, ledger.Channels)})
		e.Kind, e.Sums = ledger.Sweep, ledger.Move(e.Amount, ledger.Channels, ledger.Wallet)
	case e.Amount > 0:
		e.Kind, e.Script = ledger.Deposit, tx.Script
	case e.Amount == 0:
		e.Kind = ledger.ChainFee
	case tx.Parent == chainhash.Hash{}:
		e.Kind, e.Script, e.Key = ledger.Withdrawal, tx.To, tx.key
	default:
		e.Kind = ledger.Unknown
	}
	c.enter(e)
}
