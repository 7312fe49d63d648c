package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/money/ledger"
)

// readPatience is how long an export waits for each of its reads.
const readPatience = time.Minute

// apartWait is the time between its tries while the wallet and a shard are at different blocks.
const apartWait = 250 * time.Millisecond

// ExportBooks passes write each entry of the node's accounts, and then sets them against its balances.
func (n *Node) ExportBooks(ctx context.Context, write func(*ledger.Entry) error) (*books.Summary, error) {
	for patience := time.Now().Add(readPatience); ; {
		summary, err := onOneMap(ctx, n, func(m *slot.Map) (*books.Summary, error) {
			emptied, err := promptly(ctx, readPatience, func(ctx context.Context) ([]group.Index, error) { return n.emptied(ctx, m) })
			if err != nil {
				return nil, err
			}
			return booksSource{ctx, n, m, emptied}.export(write, patience)
		})
		if !errors.Is(err, books.ErrApart) || time.Now().After(patience) {
			return summary, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(apartWait):
		}
	}
}

// booksSource shows an export the shards of one map, for as long as it runs. A move during the snapshot has it begin again.
// After that, each shard's rows are read from whichever groups have its slots by then.
type booksSource struct {
	ctx     context.Context
	node    *Node
	shards  *slot.Map
	emptied []group.Index
}

// export fails with slotsMoved only if it is worth another try.
func (s booksSource) export(write func(*ledger.Entry) error, patience time.Time) (*books.Summary, error) {
	begun := false
	summary, err := books.Export(s, func(e *ledger.Entry) error {
		begun = true
		return write(e)
	})
	if _, moved := errors.AsType[slotsMoved](err); moved && (begun || time.Now().After(patience)) {
		return nil, errMoving
	}
	return summary, err
}

func (s booksSource) Ask(to group.Index, request op.Request) (any, error) {
	return s.ask(s.ctx, to, request)
}

func (s booksSource) AskShards(request op.Request) ([]any, error) {
	owners := s.shards.Owners()
	if feed.ReadsSums(request) {
		owners = append(owners, s.emptied...)
	}
	answers, err := fanOut(s.ctx, owners, func(ctx context.Context, to group.Index) (any, error) { return s.ask(ctx, to, request) })
	byShard := make([]any, slices.Max(owners))
	for i, answer := range answers {
		byShard[owners[i]-group.Shard(0)] = answer
	}
	return byShard, err
}

func (s booksSource) ask(ctx context.Context, to group.Index, request op.Request) (any, error) {
	return promptly(ctx, readPatience, func(ctx context.Context) (any, error) {
		rows, lists := request.(*op.ListRows)
		switch {
		case to == group.Control || !s.node.cfg.Coordinator || slices.Contains(s.emptied, to):
			return s.node.ask(ctx, to, request)
		case lists && !feed.Moves(rows.Table): // The source of a merge refuses until that is over.
			return onOneMap(ctx, s.node, func(*slot.Map) (any, error) { return s.node.ask(ctx, to, request) })
		case lists:
			return s.rows(ctx, s.shards.Slots(to), rows)
		}
		return s.node.ask(ctx, to, &op.Scoped{Request: request, Slots: s.shards.Slots(to), Version: s.shards.Version, Steady: true})
	})
}

var errMoving = op.Errorf(op.Unavailable, "the export cannot follow a move of slots between shards; run it again")

func (s booksSource) rows(ctx context.Context, slots slot.Set, r *op.ListRows) (*op.Rows, error) {
	pages, err := onOneMap(ctx, s.node, func(m *slot.Map) ([]*op.Rows, error) {
		return fanOut(ctx, m.OwnersOf(slots), func(ctx context.Context, to group.Index) (*op.Rows, error) {
			request, merged := *r, !slots.Covers(m.Slots(to))
			if merged {
				request.Slots = slots
			}
			page, err := callScoped[op.Rows](ctx, s.node, m, to, &request)
			if err == nil && merged && request.Slots == nil {
				return nil, errMoving
			}
			return page, err
		})
	})
	return mergeRows(pages, r.Limit), err
}
