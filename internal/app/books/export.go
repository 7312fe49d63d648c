package books

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// Source reaches a node's groups. An answer is never an *op.Error.
type Source interface {
	Ask(to group.Index, request op.Request) (any, error)
	// AskShards asks every shard, as nearly at once as it can, and returns the answers in order. That of a shard
	// without slots is nil. Each shard must seem to keep the same slots for the whole export.
	AskShards(request op.Request) ([]any, error)
}

const (
	// pageRows bounds the work of one read, and so the wait of the payments behind it.
	pageRows = 500
	// openingRows is pageRows for the openings, which are small, and of which a hub has one for each channel.
	openingRows = 4000
	// heldRows bounds the first pages of all shards together, which are held for as long as the export is not read.
	heldRows = 8 * pageRows
)

// export is one run of Export. After its first error it reads and writes no more.
type export struct {
	source Source
	write  func(*ledger.Entry) error
	shards []*op.ShardBooks
	// peers has those of the accounts, and shardPeers those of one shard's other channels.
	peers, shardPeers map[ln.ShortID]ln.NodeID
	summary           Summary
	// clearings has those of all shards, and of the letters between them.
	clearings op.Clearings
	err       error
	// connected says that the wallet has a chain server. Without one it stays where it resumed, which matters only to a close.
	connected bool
}

// ErrApart comes before any entry. A close that its shard has not read would pass for a deposit, and one that is
// final before the wallet has read its sweeps for a loss. A shard that changes leader during the snapshot causes it too.
var ErrApart = op.Errorf(op.Unavailable, "the wallet and a shard have read the chain to different blocks")

// These come after some entries, in place of a difference that would be false.
var (
	errPruned     = op.Errorf(op.Unavailable, "history was pruned during the export; run it again")
	errUnreadLock = op.Errorf(op.Unavailable, "a splice has locked in a block that the wallet has yet to read; run the export again")
)

// Export takes a snapshot of the balances, and passes write every entry up to that moment, grouped by their kind of record.
func Export(source Source, write func(*ledger.Entry) error) (*Summary, error) {
	x := &export{source: source, write: write, peers: map[ln.ShortID]ln.NodeID{}, shardPeers: map[ln.ShortID]ln.NodeID{}}
	// The wallet goes first, since a channel must know of each transaction that it has.
	txs := x.wallet()
	if err, ok := errors.AsType[*op.Error](x.err); ok && err.Message == op.ErrWalletRereads.Message {
		return nil, errors.Join(err, ErrApart) // which the caller waits out
	}
	x.snapshot()
	if x.err != nil {
		return nil, x.err
	}
	height := x.walletUnchangedTo()
	for _, shard := range x.shards {
		if missesClose(shard, txs) || shard.Height >= height+chain.FinalDepth && (x.connected || mayHaveClosedPast(shard, height)) {
			return nil, cmp.Or[error](x.err, ErrApart)
		}
	}
	x.chain(txs)
	days := x.prunedDays()
	x.payments()
	if !maps.Equal(days, x.prunedDays()) {
		x.fail(errPruned)
	}
	x.enterPruned(days)
	x.forwards()
	x.halves()
	return &x.summary, x.err
}

// missesClose reports whether a block that a shard has not read pays the address of one of its closes.
func missesClose(shard *op.ShardBooks, txs []*mined) bool {
	for _, tx := range slices.Backward(txs) {
		if tx.Height <= shard.Height {
			break
		}
		if slices.ContainsFunc(shard.Channels, func(b op.ChannelBooks) bool {
			return len(b.Script) > 0 && b.ClosedAt.IsZero() && bytes.Equal(b.Script, tx.Script)
		}) {
			return true
		}
	}
	return false
}

// archivedAfter is fewer blocks than a shard lists a channel for, once that has closed.
const archivedAfter = 90

// mayHaveClosedPast reports whether a shard may have ended a close whose sweeps are past a height.
func mayHaveClosedPast(shard *op.ShardBooks, height int32) bool {
	return shard.Height >= height+archivedAfter || slices.ContainsFunc(shard.Channels, func(b op.ChannelBooks) bool {
		return len(b.Closures) > 0 && b.Closures[0].Height >= height+chain.FinalDepth
	})
}

func (x *export) fail(err error) { x.err = cmp.Or(x.err, err) }

func (x *export) enter(e ledger.Entry) {
	if x.err == nil {
		e.Peer = cmp.Or(e.Peer, x.peers[e.Channel], x.shardPeers[e.Channel])
		x.summary.Entries.Add(e.Sums)
		x.err = x.write(&e)
	}
}

// ask returns an empty answer after an error.
func ask[A any](x *export, to group.Index, request op.Request) *A {
	if x.err == nil {
		var answer any
		answer, x.err = x.source.Ask(to, request)
		if x.err == nil {
			return answer.(*A)
		}
	}
	return new(A)
}

// askShards returns no answers after an error.
func askShards[A any](x *export, request op.Request) (typed []*A) {
	var answers []any
	if x.err == nil {
		answers, x.err = x.source.AskShards(request)
	}
	for i := 0; i < len(answers) && x.err == nil; i++ {
		typed = append(typed, cmp.Or[any](answers[i], new(A)).(*A))
	}
	return typed
}

// pager makes the request for the page after a key.
type pager func(after []byte) op.Request

func rowsOf(table op.Table, limit int) pager {
	return func(after []byte) op.Request {
		return &op.ListRows{Table: table, After: after, Limit: limit, Brief: true}
	}
}

// eachControlRow reads one of the control group's lists.
func eachControlRow[T any](x *export, request pager, visit func(key []byte, row *T)) {
	readOn(x, group.Control, ask[op.Rows](x, group.Control, request(nil)), request, visit)
}

// firstPages asks all shards at once, since most of those pages are also the last.
func (x *export) firstPages(table op.Table) []*op.Rows {
	return askShards[op.Rows](x, rowsOf(table, min(pageRows, 1+heldRows/len(x.shards)))(nil))
}

// eachShardRow reads a table from every shard.
func eachShardRow[T any](x *export, table op.Table, visit func(shard *op.ShardBooks, row *T)) {
	for i, first := range x.firstPages(table) {
		readShard(x, i, first, rowsOf(table, pageRows), visit)
	}
}

func readShard[T any](x *export, shard int, first *op.Rows, request pager, visit func(shard *op.ShardBooks, row *T)) {
	readOn(x, group.Shard(shard), first, request, func(_ []byte, row *T) { visit(x.shards[shard], row) })
}

// readOn visits a page, and those after it.
func readOn[T any](x *export, from group.Index, page *op.Rows, request pager, visit func(key []byte, row *T)) {
	for {
		for _, row := range page.Rows {
			visit(row.Key, codec.Stored[T](row.Value))
		}
		if !page.More {
			return
		}
		page = ask[op.Rows](x, from, request(page.Last()))
	}
}

func (x *export) payments() {
	eachShardRow(x, op.PaymentTable, func(shard *op.ShardBooks, p *op.Payment) {
		if e, moved := ledger.OfPayment(p); moved && shard.Covers(e.At) && shard.Covers(p.Filed) {
			x.enter(e)
		}
	})
	eachShardRow(x, op.InvoiceTable, func(shard *op.ShardBooks, inv *op.Invoice) {
		if e, moved := ledger.OfInvoice(inv); moved && shard.Covers(e.At) && shard.Covers(inv.Filed) {
			x.enter(e)
		}
	})
}

// prunedDays joins the shards' sums for each day.
func (x *export) prunedDays() map[int64]op.Pruned {
	days := map[int64]op.Pruned{}
	eachShardRow(x, op.PrunedTable, func(_ *op.ShardBooks, p *op.Pruned) {
		p.Add(days[p.Day.Unix()])
		p.Day = p.Day.UTC() // so that it can be compared
		days[p.Day.Unix()] = *p
	})
	return days
}

func (x *export) enterPruned(days map[int64]op.Pruned) {
	for _, day := range slices.Sorted(maps.Keys(days)) {
		for _, e := range ledger.OfPruned(new(days[day])) {
			x.enter(e)
		}
	}
}

// forwards joins the shards' rows into one entry an hour.
func (x *export) forwards() {
	hours := map[int64]op.Forwards{}
	add := func(f *op.Forwards) {
		sum := hours[f.Hour.Unix()]
		hours[f.Hour.Unix()] = op.Forwards{Hour: f.Hour, Count: sum.Count + f.Count, Amount: sum.Amount + f.Amount, Fees: sum.Fees + f.Fees}
	}
	for _, shard := range x.shards {
		// The present hour's row has grown since the balances were read.
		add(&shard.Forwards)
	}
	eachShardRow(x, op.ForwardTable, func(shard *op.ShardBooks, f *op.Forwards) {
		if !f.Hour.Equal(shard.Forwards.Hour) && shard.Covers(f.Hour) {
			add(f)
		}
	})
	for _, hour := range slices.Sorted(maps.Keys(hours)) {
		if f := hours[hour]; f.Count > 0 {
			x.enter(ledger.OfForwards(&f))
		}
	}
}
