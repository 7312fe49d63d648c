package node

import (
	"context"

	"harborlane.example/spliced/internal/app/timeline"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/chain"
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
	incoming := func(w *op.Wallet) []chain.Incoming { return n.Incoming(ctx, w) }
	entries, next, err := timeline.Read(oneShard{ctx, n}, incoming, p.After, p.Size)
	for i := 0; i < len(entries) && err == nil; i++ {
		if e := &entries[i]; e.Preimage != nil && e.Address != "" {
			e.Action, err = n.ActionOf(ctx, e.Key)
		}
	}
	if err != nil {
		return nil, err
	}
	return &Listing[timeline.Entry]{Items: entries, Next: next}, nil
}

// oneShard is the books.Source of a node that keeps a history.
type oneShard struct {
	ctx  context.Context
	node *Node
}

func (s oneShard) Ask(to group.Index, request op.Request) (any, error) {
	return s.node.ask(s.ctx, to, request)
}

func (s oneShard) AskShards(request op.Request) ([]any, error) {
	answer, err := s.Ask(group.Shard(0), request)
	return []any{answer}, err
}
