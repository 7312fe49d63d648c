package node

import (
	"cmp"
	"context"

	"harborlane.example/spliced/internal/app/timeline"
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// checkLabel checks the description of a payment on chain.
func checkLabel(description string) error {
	if len(description) > invoice.MaxDescription {
		return op.BadField("description", "has %d bytes, and the limit is %d", len(description), invoice.MaxDescription)
	}
	return nil
}

func (n *Node) keepsHistory() bool {
	return !n.cfg.Coordinator && n.cfg.Shards == 1
}

// History lists all that has changed a wallet's money, newest first.
func (n *Node) History(ctx context.Context, p Page) (*Listing[timeline.Entry], error) {
	if !n.keepsHistory() {
		return nil, op.Errorf(op.Unsupported, "only a phone has one history; a hub has its lists and the export")
	}
	onChain, err := n.onChainRows(ctx)
	if err != nil {
		return nil, err
	}
	page := &op.Timeline{Indexing: true}
	for page.Indexing {
		if page, err = call[op.Timeline](ctx, n, group.Shard(0), &op.ReadTimeline{After: p.After, Limit: p.Size}); err != nil {
			return nil, err
		}
	}
	// A channel that has just finished opening or closing is in the page, or else in the tables by now.
	if err := n.channelRows(ctx, onChain); err != nil {
		return nil, err
	}
	entries, next := timeline.Page(page, onChain, p.After, p.Size)
	return &Listing[timeline.Entry]{Items: entries, Next: next}, nil
}

// onChainRows reads each list before the one that its items move on to, so that none is missed.
func (n *Node) onChainRows(ctx context.Context) (*timeline.OnChain, error) {
	wallet, err := call[op.Wallet](ctx, n, group.Control, &op.GetWallet{WithAddresses: true})
	if err != nil {
		return nil, err
	}
	rows := &timeline.OnChain{Height: wallet.Height, Incoming: n.Incoming(ctx, wallet), Withdrawals: map[string]*op.Withdrawal{}}
	err = eachRow(ctx, n, group.Control, func(after []byte) op.Request { return &op.ListWithdrawals{After: after, Limit: rowsAtOnce} },
		func(key []byte, w *op.Withdrawal) { rows.Withdrawals[string(key)] = w })
	if err != nil {
		return nil, err
	}
	return rows, eachRow(ctx, n, group.Control, func(after []byte) op.Request { return &op.ListWalletTxs{After: after, Limit: rowsAtOnce} },
		func(_ []byte, tx *op.WalletTx) { rows.Txs = append(rows.Txs, tx) })
}

func (n *Node) channelRows(ctx context.Context, rows *timeline.OnChain) error {
	return cmp.Or(
		wholeTable(ctx, n, op.SpliceTable, &rows.Splices), wholeTable(ctx, n, op.ResizeTable, &rows.Resizes),
		wholeTable(ctx, n, op.OpeningTable, &rows.Openings), wholeTable(ctx, n, op.ClosedTable, &rows.Closed))
}

// rowsAtOnce bounds one read, and so the wait of the payments behind it.
const rowsAtOnce = 1000

func wholeTable[T any](ctx context.Context, n *Node, table op.Table, into *[]*T) error {
	return eachRow(ctx, n, group.Shard(0), func(after []byte) op.Request { return &op.ListRows{Table: table, After: after, Limit: rowsAtOnce} },
		func(_ []byte, row *T) { *into = append(*into, row) })
}

func eachRow[T any](ctx context.Context, n *Node, from group.Index, request func(after []byte) op.Request, visit func(key []byte, row *T)) error {
	for after := []byte(nil); ; {
		page, err := call[op.Rows](ctx, n, from, request(after))
		if err != nil {
			return err
		}
		for _, row := range page.Rows {
			visit(row.Key, codec.Stored[T](row.Value))
		}
		if !page.More {
			return nil
		}
		after = page.Last()
	}
}
