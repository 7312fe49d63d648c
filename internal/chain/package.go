package chain

import (
	"context"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// maxCheapBytes bounds the transactions that wait for a child. Each is sent again in the next block.
const maxCheapBytes = 32 << 20

// cheapTxs holds the transactions that a full mempool refused for their own fee.
type cheapTxs struct {
	byID  map[chainhash.Hash]Hex
	bytes int
}

func (c *cheapTxs) add(id chainhash.Hash, raw Hex) {
	if c.byID == nil || c.bytes > maxCheapBytes {
		*c = cheapTxs{byID: map[chainhash.Hash]Hex{}}
	}
	c.bytes += len(raw) - len(c.byID[id])
	c.byID[id] = raw
}

// sendWithParent takes a refused transaction. A commitment cannot raise its fee, so in a full mempool
// it gets in only together with its child. The result replaces the refusal.
func (c *Client) sendWithParent(ctx context.Context, out *outgoing, refusal error) error {
	if says(refusal, "mempool min fee not met", "mempool full") {
		c.cheap.add(out.id, out.raw)
		return refusal
	}
	if !HasCode(refusal, CodeVerify) || len(out.parents) == 0 { // the code for an input that is missing
		return refusal
	}
	parent := c.cheap.byID[out.parents[0]]
	if parent == nil {
		return refusal
	}
	var result struct {
		Message string `json:"package_msg"`
	}
	if err := c.rpc.Call(ctx, &result, "submitpackage", []Hex{parent, out.raw}, anyFeeRate); err != nil {
		return err
	}
	if result.Message != "success" {
		return fmt.Errorf("submitpackage: %q", result.Message)
	}
	return nil
}
