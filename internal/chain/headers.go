package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain/consensus"
)

// On a public network the Client takes no tip on its server's word. It checks the headers that lead there, and
// every block that it delivers is one of those.

// errMoreHeaders ends a turn that has made progress, so that a long walk back does not hold up the polls.
var errMoreHeaders = errors.New("earlier headers are still to be read")

// SlowClock is how far behind our clock may be unnoticed. A node that refused true blocks for its own clock's sake could not punish
// a cheat, while a forger gains at most an eighth off the difficulty by dating its blocks that much later.
const SlowClock = 48 * time.Hour

// badChainError is about the chain that a server is on, and so holds for as long as it has the same tip.
type badChainError struct{ error }

func (e badChainError) Unwrap() error { return e.error }

func badChain(err error) error {
	if err == nil {
		return nil
	}
	return badChainError{err}
}

// vetTip is checkTip that sets a server aside if its chain is bad. Its height must neither draw the Client to it, nor make a good server look behind.
func (c *Client) vetTip(ctx context.Context, from *server, tip Cursor, prev chainhash.Hash) (*consensus.Headers, error) {
	checked, err := c.checkTip(ctx, tip, prev)
	if _, bad := errors.AsType[badChainError](err); bad && c.rpc.refuse(from, tip.Hash) {
		c.witness(from, 0)
	}
	return checked, err
}

// checkTip returns the checked headers that end at a server's tip. They have at least the work of the Client's own.
func (c *Client) checkTip(ctx context.Context, tip Cursor, prev chainhash.Hash) (*consensus.Headers, error) {
	anchor, err := c.network.Anchor(tip.Height)
	if err != nil {
		return nil, badChain(err)
	}
	branch, fork, err := c.findFork(ctx, tip, prev, anchor)
	if err != nil {
		return nil, err
	}
	for more := true; more; more = fork < tip.Height {
		headers, err := c.readHeaders(ctx, fork+1, min(tip.Height-fork, c.network.Period()))
		if err != nil {
			return nil, err
		}
		branch, err = c.extend(ctx, branch, fork, headers)
		if err != nil {
			return nil, badChain(err)
		}
		fork = branch.Height()
	}
	switch {
	case branch.Hash(tip.Height) != tip.Hash:
		return nil, badChain(fmt.Errorf("its best block, %v, is not the one that it has at height %d", tip.Hash, tip.Height))
	case c.headers != nil && branch.CompareWork(c.headers) < 0:
		return nil, badChain(fmt.Errorf("the server has gone from height %d to a chain with less work, at %d", c.tip.Height, tip.Height))
	}
	return branch, c.checkTipBlock(ctx, tip)
}

// extend takes headers that are too late for our clock if they are not for the server's. That is only its word, so the difficulty
// is bounded as for a light phone, and the node is blind while it reads them.
func (c *Client) extend(ctx context.Context, branch *consensus.Headers, fork int32, headers []wire.BlockHeader) (*consensus.Headers, error) {
	latest := time.Now().Add(SlowClock)
	longer, err := branch.ExtendAhead(fork, headers, latest)
	if err != nil || !slices.ContainsFunc(headers, func(h wire.BlockHeader) bool { return h.Timestamp.After(latest) }) {
		return longer, err
	}
	active, _ := c.rpc.current()
	c.askTime(ctx, active)
	return branch.Extend(fork, headers, latest.Add(max(0, -time.Duration(active.ahead.Load()))))
}

// checkTipBlock proves what headers cannot: the height, and that a signet's signers have built on this chain. Readers then find the block in the cache.
func (c *Client) checkTipBlock(ctx context.Context, tip Cursor) error {
	_, err := c.block(ctx, tip)
	if errors.Is(err, consensus.ErrUnsigned) {
		return badChain(fmt.Errorf("%w: its block %d is not signed for this signet's challenge", errWrongNetwork, tip.Height))
	}
	if errors.Is(err, errCorrupt) {
		return badChain(err)
	}
	return err
}

// findFork returns checked headers, and a height up to which the server's chain has them.
func (c *Client) findFork(ctx context.Context, tip Cursor, prev chainhash.Hash, anchor int32) (*consensus.Headers, int32, error) {
	if c.headers == nil {
		first, err := c.readHeaders(ctx, anchor, 1)
		if err != nil {
			return nil, 0, err
		}
		begun, err := c.network.NewHeaders(anchor, &first[0])
		return begun, anchor, badChain(err)
	}
	if (Cursor{tip.Height - 1, prev}) == c.tip {
		return c.headers, c.tip.Height, nil
	}
	for fork, step := min(tip.Height, c.tip.Height), int32(1); ; fork, step = max(fork-step, c.headers.Base()), 2*step {
		var theirs chainhash.Hash
		if err := c.rpc.Call(ctx, &theirs, "getblockhash", fork); err != nil {
			return nil, 0, err
		}
		if fork >= c.headers.Base() && theirs == c.headers.Hash(fork) {
			return c.headers, fork, nil
		}
		if fork <= c.headers.Base() {
			return nil, 0, badChain(fmt.Errorf("its chain, which ends at height %d, has none of our blocks since %d", tip.Height, c.headers.Base()))
		}
	}
}

// checkedHash returns the hash at a height up to the tip's.
func (c *Client) checkedHash(ctx context.Context, height int32) (chainhash.Hash, error) {
	if period := c.network.Period(); height < c.headers.Base() {
		earlier, err := c.readHeaders(ctx, c.headers.Base()-period, period)
		if err != nil {
			return chainhash.Hash{}, err
		}
		longer, err := c.headers.Prepend(earlier)
		if err != nil {
			return chainhash.Hash{}, corrupt("the chain before block", c.headers.Hash(c.headers.Base()), err)
		}
		c.headers = longer
	}
	if height < c.headers.Base() {
		return chainhash.Hash{}, errMoreHeaders
	}
	return c.headers.Hash(height), nil
}

// readHeaders downloads consecutive headers of the server's best chain.
func (c *Client) readHeaders(ctx context.Context, from, count int32) ([]wire.BlockHeader, error) {
	if count == 0 {
		return nil, nil
	}
	hashes, raws := make([]chainhash.Hash, count), make([]Hex, count)
	var byHeight, byHash []*call
	for i := range count {
		byHeight = append(byHeight, newCall(&hashes[i], "getblockhash", from+i))
		byHash = append(byHash, newCall(&raws[i], "getblockheader", &hashes[i], false))
	}
	for _, calls := range [][]*call{byHeight, byHash} {
		if err := c.download(ctx, exchange{calls: calls}); err != nil {
			return nil, err
		}
		if err := firstRefusal(calls); err != nil {
			return nil, err
		}
	}
	headers := make([]wire.BlockHeader, count)
	for i, raw := range raws {
		header, err := c.verifyHeader(hashes[i], raw)
		if err != nil {
			return nil, badChain(err)
		}
		headers[i] = *header
	}
	return headers, nil
}
