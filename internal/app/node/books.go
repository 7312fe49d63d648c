package node

import (
	"context"
	"errors"
	"time"

	"harborlane.example/spliced/internal/books"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/ledger"
)

// readPatience is how long an export waits for each of its reads.
const readPatience = time.Minute

// apartWait is the time between its tries while the wallet and a shard are at different blocks.
const apartWait = 250 * time.Millisecond

// ExportBooks passes write each entry of the node's accounts, and then sets them against its balances.
func (n *Node) ExportBooks(ctx context.Context, write func(*ledger.Entry) error) (*books.Summary, error) {
	for patience := time.Now().Add(readPatience); ; {
		summary, err := books.Export(booksSource{ctx, n}, write)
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

type booksSource struct {
	ctx  context.Context
	node *Node
}

func (s booksSource) Ask(to group.Index, request any) (any, error) {
	return s.ask(s.ctx, to, request)
}

func (s booksSource) ask(ctx context.Context, to group.Index, request any) (any, error) {
	return promptly(ctx, readPatience, func(ctx context.Context) (any, error) { return s.node.ask(ctx, to, request) })
}

func (s booksSource) AskShards(request any) ([]any, error) {
	return fanOut(s.ctx, group.Shard(0), group.Shard(s.node.cfg.Shards), func(ctx context.Context, to group.Index) (any, error) {
		return s.ask(ctx, to, request)
	})
}
