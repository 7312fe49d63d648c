package chain

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// While no server has an estimate, a mempool with more than a block in it shows a rise before three blocks do.

const (
	// backlogPolls is the number of polls between two readings of it.
	backlogPolls = 60
	// maxBacklog is the most transactions that a server is asked to describe, since it does nothing else meanwhile.
	maxBacklog = 30_000
)

// readBacklog returns the rate that it would take to get into the next block, or zero if the mempool does not show that.
func (c *Client) readBacklog(ctx context.Context) ln.FeeRate {
	ctx, cancel := context.WithTimeout(ctx, c.rpc.patience/2)
	defer cancel()
	type entry struct {
		VSize int64
		Fees  struct{ Base float64 }
		// Fee is where btcd has it.
		Fee float64
	}
	var ids []chainhash.Hash
	var entries map[string]entry
	if c.rpc.Call(ctx, &ids, "getrawmempool") != nil || len(ids) == 0 || len(ids) > maxBacklog || c.rpc.Call(ctx, &entries, "getrawmempool", true) != nil {
		return 0
	}
	rate := func(e entry) ln.FeeRate {
		return EstimatedRate(1000 * max(e.Fees.Base, e.Fee) / float64(max(1, e.VSize)))
	}
	room := int64(blockchain.MaxBlockBaseSize)
	for _, e := range slices.SortedFunc(maps.Values(entries), func(a, b entry) int { return cmp.Compare(rate(b), rate(a)) }) {
		if room -= e.VSize; room < 0 {
			return rate(e)
		}
	}
	return 0
}
