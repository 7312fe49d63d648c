package chain

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// maxCheapBytes bounds the transactions that wait for a child. Each is sent again in the next block.
const maxCheapBytes = 32 << 20

// rawTxs holds transactions that a child may need.
type rawTxs struct {
	byID  map[chainhash.Hash]Hex
	bytes int
}

func (c *rawTxs) add(id chainhash.Hash, raw Hex) {
	if c.byID == nil || c.bytes > maxCheapBytes {
		*c = rawTxs{byID: map[chainhash.Hash]Hex{}}
	}
	c.bytes += len(raw) - len(c.byID[id])
	c.byID[id] = raw
}

// take removes a transaction, and returns it or nil.
func (c *rawTxs) take(id chainhash.Hash) Hex {
	raw := c.byID[id]
	delete(c.byID, id)
	c.bytes -= len(raw)
	return raw
}

// BelowFloor reports whether a transaction was refused for its own feerate: by a full mempool, or by the server's -minrelaytxfee.
func BelowFloor(refusal error) bool {
	return Says(refusal, "mempool min fee not met", "mempool full", "min relay fee not met")
}

// sendWithParent takes a refused transaction. A commitment cannot raise its fee, so below the mempool's floor
// it gets in only together with its child. The result replaces the refusal.
func (c *Client) sendWithParent(ctx context.Context, out *outgoing, refusal error) error {
	if BelowFloor(refusal) {
		c.cheap.add(out.id, out.raw)
		return refusal
	}
	if !HasCode(refusal, CodeVerify) { // the code for an input that is missing
		return refusal
	}
	parents := c.cheapParents(ctx, out)
	if len(parents) == 0 {
		return refusal
	}
	err := c.submitPackage(ctx, parents, out)
	if err == nil || !strings.Contains(err.Error(), "not-child-with-unconfirmed-parents") {
		return err
	}
	// Bitcoin Core 28 and 29 also want the parents that they already have.
	for _, spent := range out.spends {
		var known struct {
			Hex           Hex
			Confirmations int
		}
		if c.rpc.Call(ctx, &known, "getrawtransaction", spent.Hash, 1) == nil && known.Confirmations == 0 {
			parents[spent.Hash] = known.Hex
		}
	}
	return c.submitPackage(ctx, parents, out)
}

// cheapParents leaves out any that has been mined since it was refused, which would spoil the package.
func (c *Client) cheapParents(ctx context.Context, child *outgoing) map[chainhash.Hash]Hex {
	parents := map[chainhash.Hash]Hex{}
	for _, spent := range child.spends {
		raw := c.cheap.byID[spent.Hash]
		if raw == nil {
			continue
		}
		var mined *struct{}
		if c.rpc.Call(ctx, &mined, "gettxout", spent.Hash, spent.Index, false) != nil || mined == nil {
			parents[spent.Hash] = raw
		}
	}
	return parents
}

func (c *Client) submitPackage(ctx context.Context, parents map[chainhash.Hash]Hex, child *outgoing) error {
	var result packageResult
	if err := c.rpc.Call(ctx, &result, "submitpackage", append(slices.Collect(maps.Values(parents)), child.raw), anyFeeRate); err != nil {
		return err
	}
	return result.err()
}

// packageResult is the part of submitpackage's answer that we read.
type packageResult struct {
	Message string `json:"package_msg"`
	// ByWTxID has the reasons, since Message says only "transaction failed".
	ByWTxID map[string]struct{ Error string } `json:"tx-results"`
}

func (r *packageResult) err() error {
	if r.Message == "success" {
		return nil
	}
	reasons := []string{r.Message}
	for _, tx := range r.ByWTxID {
		if tx.Error != "" {
			reasons = append(reasons, tx.Error)
		}
	}
	slices.Sort(reasons[1:])
	return fmt.Errorf("submitpackage: %q", strings.Join(reasons, "; "))
}
