package chain

import (
	"context"
	"errors"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// The cache counts blocks by their size on the wire, and none as less than minBlockCost.
	blockCacheBytes = 32 << 20
	minBlockCost    = 16 << 10
	// blockLife is ample for every reader that keeps up. Indexed, a block takes many times its size.
	blockLife = 30 * time.Second
	// A reader that is behind gets up to maxWindow small blocks in a round trip, in an answer of up to windowBytes.
	maxWindow   = 64
	windowBytes = 4 << 20
	// slowestDownload is how long arriving bytes count as the server's answer. The tip is not polled meanwhile.
	slowestDownload = 2 * time.Minute
	// longestRetry bounds the pause before a corrupt block is asked for again.
	longestRetry = 20 * time.Second
)

// blockCache drops its oldest download first. Nodes read blocks in order, so that is also the one
// least likely to be wanted again.
type blockCache struct {
	byHash map[chainhash.Hash]*Block
	queue  []cachedBlock
	bytes  int
}

type cachedBlock struct {
	hash chainhash.Hash
	cost int
	at   time.Time
}

func (c *blockCache) add(b *Block, size int) {
	cost := max(size, minBlockCost)
	c.byHash[b.Hash], c.queue, c.bytes = b, append(c.queue, cachedBlock{b.Hash, cost, time.Now()}), c.bytes+cost
	c.trim(time.Now())
}

func (c *blockCache) trim(now time.Time) {
	for len(c.queue) > 0 && (c.bytes > blockCacheBytes || now.Sub(c.queue[0].at) > blockLife) {
		delete(c.byHash, c.queue[0].hash)
		c.queue, c.bytes = c.queue[1:], c.bytes-c.queue[0].cost
	}
}

// corruptBlock is the last block of which no server had a sound copy. A full block is too large to ask for at every poll.
type corruptBlock struct {
	hash chainhash.Hash
	err  error
	// It is asked for again at retry, after twice the last pause.
	retry time.Time
	pause time.Duration
}

func (c *Client) block(ctx context.Context, at Cursor) (*Block, error) {
	if b := c.blocks.byHash[at.Hash]; b != nil {
		return b, nil
	}
	var last corruptBlock
	if c.corrupt.hash == at.Hash {
		last = c.corrupt
	}
	if time.Now().Before(last.retry) {
		return nil, last.err
	}
	verify := func(_ chainhash.Hash, raw []byte) (*wire.MsgBlock, error) { return c.verifyBlock(at, raw) }
	msg, err := fetch(ctx, c, verify, "getblock", at.Hash, 0)
	if errors.Is(err, errCorrupt) {
		pause := min(max(2*last.pause, c.poll), longestRetry)
		c.corrupt = corruptBlock{at.Hash, err, time.Now().Add(pause), pause}
	}
	if err != nil {
		return nil, err
	}
	c.fitWindow(1, msg.SerializeSize())
	return c.keep(at.Height, msg), nil
}

// keep takes a block from verifyBlock.
func (c *Client) keep(height int32, msg *wire.MsgBlock) *Block {
	b, size := NewBlock(height, msg), msg.SerializeSize()
	if height >= c.tip.Height {
		b.seal = encodeSeal(c.network, msg)
	}
	if height > c.tip.Height-pricedBlocks {
		b.Price = PriceOf(msg, blockchain.CalcBlockSubsidy(height, c.network.Params))
		c.prices.note(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks.add(b, size)
	return b
}

// fitWindow leaves room for blocks that are twice the size of the last ones, in hexadecimal.
func (c *Client) fitWindow(blocks, size int) {
	c.window = int32(min(maxWindow, windowBytes/4*blocks/max(size, 1)))
}

// readAhead caches the blocks from a height on, if that one is not cached and the last were small. What the
// server refuses or corrupts is left for block to ask for by itself.
func (c *Client) readAhead(ctx context.Context, from int32) error {
	count := min(c.window, c.tip.Height-from+1)
	if count < 2 || c.blocks.byHash[c.best[from]] != nil || c.headers != nil && from < c.headers.Base() {
		return nil
	}
	hashes, raws := make([]chainhash.Hash, count), make([]Hex, count)
	var byHeight, byHash []*call
	for i := range count {
		byHeight = append(byHeight, newCall(&hashes[i], "getblockhash", from+i))
		byHash = append(byHash, newCall(&raws[i], "getblock", &hashes[i], 0))
	}
	if err := c.atTip(ctx, byHeight...); err != nil {
		return err
	}
	c.window = 0
	if err := c.download(ctx, exchange{calls: byHash, most: windowBytes}); errors.Is(err, errTooLong) || errors.Is(err, errForbidden) {
		return nil
	} else if err != nil {
		return err
	}
	size := 0
	for i, raw := range raws {
		at := Cursor{from + int32(i), hashes[i]}
		msg, _ := c.verifyBlock(at, raw)
		if msg == nil || c.headers != nil && c.headers.Hash(at.Height) != at.Hash {
			return nil
		}
		c.keep(at.Height, msg)
		c.mu.Lock()
		c.noteBest(at)
		c.mu.Unlock()
		size += len(raw)
	}
	c.fitWindow(len(raws), size)
	return nil
}

// fetch asks for something in hexadecimal, by its hash. verify proves the answer, so what the active server
// refuses or corrupts may come from any other. If none has it, the error is the active server's.
func fetch[T any](ctx context.Context, c *Client, verify func(chainhash.Hash, []byte) (*T, error), method string, hash chainhash.Hash, terse any) (*T, error) {
	var raw Hex
	one := newCall(&raw, method, hash, terse)
	if err := c.download(ctx, exchange{calls: []*call{one}}); errors.Is(err, errForbidden) {
		one.err = err
	} else if err != nil {
		return nil, err
	}
	if one.err == nil {
		sound, err := verify(hash, raw)
		if err == nil {
			return sound, nil
		}
		c.log.Warn("chain server gave corrupt data; asking again", "error", err)
		one.err = err
	}
	for _, other := range c.rpc.standby() {
		if other.Call(ctx, &raw, method, hash, terse) != nil {
			continue
		}
		if sound, err := verify(hash, raw); err == nil {
			return sound, nil
		}
	}
	return nil, one.err
}

// withheld reports whether err is about one thing that the server cannot give, and not about the server as a whole.
func withheld(err error) bool {
	return errors.As(err, new(*RPCError)) || errors.Is(err, errCorrupt) || errors.Is(err, errForbidden)
}

func (c *Client) download(ctx context.Context, x exchange) error {
	began := time.Now()
	x.heard = func() {
		if now := time.Now(); now.Sub(began) < slowestDownload {
			c.lookout.Heard(now)
		}
	}
	return c.rpc.download(ctx, x, c.tip.Height)
}
