package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain/consensus"
)

const maxBestHashes = 1 << 14

var errTipMoved = errors.New("the tip moved during the call")

// Next implements Source.
func (c *Client) Next(after Cursor, deliver func(*Block)) {
	c.mu.Lock()
	b := c.blocks.byHash[c.best[after.Height+1]]
	if b != nil && (b.Prev == after.Hash || after.Hash == chainhash.Hash{}) {
		c.mu.Unlock()
		deliver(b)
		return
	}
	c.waiting[after] = append(c.waiting[after], deliver)
	if after != c.tip {
		c.asked.Ring()
	}
	c.mu.Unlock()
}

// follow is one turn of the following goroutine.
func (c *Client) follow(ctx context.Context) error {
	c.mu.Lock()
	c.blocks.trim(time.Now())
	c.mu.Unlock()
	poll := c.moveTip
	if !c.greeted {
		poll = c.greet
	}
	active, _ := c.rpc.current()
	began := time.Now()
	if err := poll(ctx); err != nil {
		if !errors.Is(err, context.Canceled) {
			c.lookout.Failed(err)
			if !c.rpc.returnedSince(active, began) {
				c.rpc.leave(active, c.tip.Height)
			}
		}
		return c.again(err)
	}
	// A call that hangs from here on keeps the next poll back, so it counts as that poll's.
	c.lookout.Asked(time.Now())
	defer c.lookout.Withdrawn()
	return c.again(errors.Join(c.serveBlocks(ctx), c.serveOutputs(ctx)))
}

// again repeats at once a turn that ended through no fault of the server's: a new block, a suspension or a change of server.
func (c *Client) again(err error) error {
	if errors.Is(err, errTipMoved) || errors.Is(err, errMoreHeaders) || errors.Is(err, context.Canceled) {
		c.asked.Ring()
		return nil
	}
	return err
}

// moveTip polls the server, and tells the Lookout what it said.
func (c *Client) moveTip(ctx context.Context) error {
	asked := time.Now()
	c.lookout.Asked(asked)
	var info chainInfo
	var hash chainhash.Hash
	// In this order, a block that is found between the two does not look like one that the tip lacks.
	calls := []*call{newCall(&info, "getblockchaininfo"), newCall(&hash, "getbestblockhash")}
	if err := c.rpc.batch(ctx, calls...); err != nil {
		return err
	}
	// The first may fail alone, as it does for btcd's limited user. The other evidence must do then.
	if err := calls[1].err; err != nil {
		return err
	}
	if err := c.adopt(ctx, hash); err != nil {
		return err
	}
	c.inquire(ctx)
	if err := c.readPace(ctx); err != nil {
		return err
	}
	// The answer ends the wait after a suspension, so the fees must be today's by then.
	if err := c.readFees(ctx); err != nil {
		return err
	}
	// A suspension must be known before the blocks that it hid are, even one before the first tick.
	c.lookout.Beat(time.Now())
	c.lookout.Answered(asked, Report{
		Height: c.tip.Height, Stamp: c.tipStamp(), Checked: c.headers, Seal: c.seal, Pace: c.dates.pace,
		Headers: max(info.Headers, info.Blocks), Claimed: c.inquiry.height, Initial: info.InitialBlockDownload,
		Unpriced: c.awaitsEstimate(),
	})
	c.peeked.Ring()
	return nil
}

// blockHeader is the part of getblockheader's answer that we read.
type blockHeader struct {
	Height int32
	Time   int64
	Prev   chainhash.Hash `json:"previousblockhash"`
	// Work is that of the chain up to the block. btcd leaves it out.
	Work Hex `json:"chainwork"`
}

// compareWork calls two equal if either is unknown.
func compareWork(a, b Hex) int {
	if len(a) == 0 || len(b) == 0 {
		return 0
	}
	return new(big.Int).SetBytes(a).Cmp(new(big.Int).SetBytes(b))
}

// adopt makes a block the tip.
func (c *Client) adopt(ctx context.Context, hash chainhash.Hash) error {
	if hash == c.tip.Hash {
		return nil
	}
	from, _ := c.rpc.current()
	var header blockHeader
	var first chainhash.Hash
	// The server may have been started again on another network.
	calls := []*call{newCall(&header, "getblockheader", hash, true), newCall(&first, "getblockhash", 0)}
	if err := c.rpc.batch(ctx, calls...); err != nil {
		return err
	}
	if err := cmp.Or(calls[1].err, checkNetwork(first, c.genesis), calls[0].err); err != nil {
		return err
	}
	if header.Height < c.tip.Height && compareWork(header.Work, c.work) <= 0 {
		// A server that is rebuilding its index would call spent outputs unspent.
		return fmt.Errorf("the server has gone back from height %d to %d", c.tip.Height, header.Height)
	}
	tip, extends := Cursor{header.Height, hash}, header.Prev == c.tip.Hash
	var checked *consensus.Headers
	if c.network.Public() {
		var err error
		checked, err = c.vetTip(ctx, from, tip, header.Prev)
		if err != nil {
			return err
		}
		extends, header.Time = checked.Hash(tip.Height-1) == c.tip.Hash, checked.Time().Unix()
	}
	if extends && len(c.outputs) > 0 {
		b, err := c.block(ctx, tip)
		if err != nil && !withheld(err) { // Whoever waits for a withheld block hears why.
			return err
		}
		maps.DeleteFunc(c.outputs, func(o wire.OutPoint, r remembered) bool { return b == nil || !r.Unspent || b.Spender(o) != nil })
	} else {
		clear(c.outputs)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !extends {
		clear(c.best)
	}
	c.tip, c.headers, c.work, c.dates = tip, checked, header.Work, dates{stamp: time.Unix(header.Time, 0)}
	c.seal = nil
	if b := c.blocks.byHash[hash]; b != nil {
		c.seal = b.seal
	}
	c.noteBest(tip)
	return nil
}

func (c *Client) noteBest(at Cursor) {
	if len(c.best) >= maxBestHashes {
		clear(c.best)
	}
	c.best[at.Height] = at.Hash
}

// atTip makes calls whose answers must describe the chain that ends at the Client's tip.
func (c *Client) atTip(ctx context.Context, calls ...*call) error {
	var before, after chainhash.Hash
	calls = slices.Concat([]*call{newCall(&before, "getbestblockhash")}, calls, []*call{newCall(&after, "getbestblockhash")})
	if err := c.rpc.batch(ctx, calls...); err != nil {
		return err
	}
	if err := errors.Join(calls[0].err, calls[len(calls)-1].err); err != nil {
		return err
	}
	if before != c.tip.Hash || after != c.tip.Hash {
		return errTipMoved
	}
	return firstRefusal(calls)
}

func firstRefusal(calls []*call) error {
	for _, call := range calls {
		if call.err != nil {
			return call.err
		}
	}
	return nil
}

// serveBlocks gives a block to each waiting reader for whom there is one.
func (c *Client) serveBlocks(ctx context.Context) error {
	var refusal error
	c.mu.Lock()
	cursors := slices.Collect(maps.Keys(c.waiting))
	c.mu.Unlock()
	for _, after := range cursors {
		b, err := c.following(ctx, after)
		if err != nil && !withheld(err) {
			return err
		}
		if b == nil {
			if err != nil {
				refusal = err
				c.lookout.Refused(after.Height+1, err)
			}
			continue
		}
		c.mu.Lock()
		readers := c.waiting[after]
		delete(c.waiting, after)
		c.mu.Unlock()
		for _, deliver := range readers {
			deliver(b)
		}
	}
	// A refusal is no failure of the turn, or a reader that has long stopped would slow all the others.
	if refusal != nil && !c.refusing {
		c.log.Warn("chain server does not give a block that is wanted; trying again", "error", refusal)
	}
	c.refusing = refusal != nil
	return nil
}

// following returns nil if there is no such block yet.
func (c *Client) following(ctx context.Context, after Cursor) (*Block, error) {
	if after.Height > c.tip.Height {
		if outdone, err := c.outdone(ctx, after); !outdone {
			return nil, err
		}
	}
	fork, err := c.forkHeight(ctx, after)
	if err != nil || fork == c.tip.Height {
		return nil, err
	}
	if err := c.readAhead(ctx, fork+1); err != nil {
		return nil, err
	}
	hash, err := c.hashAt(ctx, fork+1)
	if err != nil {
		return nil, err
	}
	return c.block(ctx, Cursor{fork + 1, hash})
}

// outdone reports whether a block above the tip is on a chain with no more work. Otherwise the server has yet to reach it.
func (c *Client) outdone(ctx context.Context, at Cursor) (bool, error) {
	if len(c.work) == 0 || at.Hash == (chainhash.Hash{}) {
		return false, nil
	}
	var header blockHeader
	err := c.rpc.Call(ctx, &header, "getblockheader", at.Hash, true)
	if errors.As(err, new(*RPCError)) {
		return false, nil
	}
	return err == nil && len(header.Work) > 0 && compareWork(header.Work, c.work) <= 0, err
}

// forkHeight walks back from a block to the best chain.
func (c *Client) forkHeight(ctx context.Context, from Cursor) (int32, error) {
	at := from
	for at.Hash != (chainhash.Hash{}) && at.Height > 0 {
		if at.Height <= c.tip.Height {
			if hash, err := c.hashAt(ctx, at.Height); err != nil || hash == at.Hash {
				return at.Height, err
			}
		}
		if b := c.blocks.byHash[at.Hash]; b != nil {
			at = Cursor{at.Height - 1, b.Prev}
			continue
		}
		header, err := fetch(ctx, c, c.verifyHeader, "getblockheader", at.Hash, false)
		if HasCode(err, CodeNotFound) {
			// Another server gave the reader that block. All that was not final may be lost with it, or more, which only the reader can tell.
			c.log.Warn("chain server never saw a block that we did; reading the last blocks again", "height", at.Height, "hash", at.Hash)
			return max(0, min(c.tip.Height-1, at.Height-1, from.Height-(FinalDepth-1))), nil
		}
		if err != nil {
			return 0, err
		}
		at = Cursor{at.Height - 1, header.PrevBlock}
	}
	return at.Height, nil
}

func (c *Client) hashAt(ctx context.Context, height int32) (chainhash.Hash, error) {
	hash, ok := c.best[height]
	if ok {
		return hash, nil
	}
	var err error
	if c.headers != nil {
		hash, err = c.checkedHash(ctx, height)
	} else {
		err = c.atTip(ctx, newCall(&hash, "getblockhash", height))
	}
	if err != nil {
		return hash, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteBest(Cursor{height, hash})
	return hash, nil
}
