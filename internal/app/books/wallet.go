package books

import (
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// Wallet is the books of a node with one shard, without the payments and invoices, which are many and each have their own row.
// Unlike an export it never waits for the groups to reach one block, and it books the wallet's unmined transactions too.
type Wallet struct {
	// Entries are those that an export has, once nothing is unmined.
	Entries []ledger.Entry
	// The rest is what they were made from. Height is the wallet's, and Shard has the channels that have no final row yet.
	Height      int32
	Shard       *op.ShardBooks
	Txs         []*op.WalletTx
	Withdrawals map[string]*op.Withdrawal
	Splices     []*op.Splice
	Openings    []*op.Opening
	Closed      []*op.ChannelBooks
}

// ReadWallet reads each list before the one that its items move on to, so that none is missed. The wallet had read the chain to height before.
func ReadWallet(source Source, height int32) (*Wallet, error) {
	w := &Wallet{Height: height, Withdrawals: map[string]*op.Withdrawal{}}
	x := &export{source: source, peers: map[ln.ShortID]ln.NodeID{}, shardPeers: map[ln.ShortID]ln.NodeID{}, connected: true}
	x.write = func(e *ledger.Entry) error {
		w.Entries = append(w.Entries, *e)
		return nil
	}
	eachControlRow(x, withdrawalPages, func(key []byte, row *op.Withdrawal) { w.Withdrawals[string(key)] = row })
	var txs []*mined
	eachControlRow(x, func(after []byte) op.Request { return &op.ListWalletTxs{After: after, Limit: pageRows} }, func(_ []byte, tx *op.WalletTx) {
		booked := *tx
		booked.Deposits = slices.Clone(tx.Deposits)
		w.Txs, txs = append(w.Txs, tx), append(txs, unexplained(&booked))
	})
	w.Shard = ask[op.ShardBooks](x, group.Shard(0), &op.GetBooks{AsStored: format.Has(format.StoredBooks)})
	x.shards = []*op.ShardBooks{w.Shard}
	x.chain(txs)
	w.Splices, w.Openings, w.Closed = wholeTable[op.Splice](x, op.SpliceTable), wholeTable[op.Opening](x, op.OpeningTable), wholeTable[op.ChannelBooks](x, op.ClosedTable)
	return w, x.err
}

func wholeTable[T any](x *export, table op.Table) (rows []*T) {
	pages := func(after []byte) op.Request { return &op.ListRows{Table: table, After: after, Limit: pageRows} }
	readShard(x, 0, ask[op.Rows](x, group.Shard(0), pages(nil)), pages, func(_ *op.ShardBooks, row *T) { rows = append(rows, row) })
	return rows
}
