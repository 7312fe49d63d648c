package node

import (
	"context"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// relayPatience is the longest that an answer waits for the chain server's word on its transaction.
const relayPatience = 2 * time.Second

// Refusal says why the chain server has refused a transaction of the wallet's, or is empty if none is known to have.
// It cannot fail, since the transaction stands either way.
func (n *Node) Refusal(ctx context.Context, id chainhash.Hash) string {
	patience := relayPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for gap := 10 * time.Millisecond; ; gap *= 2 {
		relay, err := call[op.Relay](ctx, n, group.Control, &op.GetRelay{TxID: id})
		switch {
		case err != nil:
			return ""
		case !relay.Unanswered:
			return relay.Refusal
		}
		select {
		case <-time.After(gap):
		case <-ctx.Done():
			return ""
		}
	}
}
