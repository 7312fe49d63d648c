package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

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

func (c *Client) block(ctx context.Context, at Cursor) (*Block, error) {
	if b := c.blocks.byHash[at.Hash]; b != nil {
		return b, nil
	}
	raw, err := c.fetch(ctx, "getblock", at.Hash, 0)
	if err != nil {
		return nil, err
	}
	c.fitWindow(1, len(raw))
	return c.keep(at, raw)
}

func (c *Client) keep(at Cursor, raw []byte) (*Block, error) {
	var msg wire.MsgBlock
	if err := msg.Deserialize(bytes.NewReader(raw)); err != nil {
		return nil, fmt.Errorf("block %v: %w", at.Hash, err)
	}
	b := NewBlock(at.Height, &msg)
	if b.Hash != at.Hash {
		return nil, fmt.Errorf("asked for block %v and got %v", at.Hash, b.Hash)
	}
	if at.Height > c.tip.Height-pricedBlocks {
		c.prices.note(at.Height, &msg)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks.add(b, len(raw))
	return b, nil
}

// fitWindow leaves room for blocks that are twice the size of the last ones, in hexadecimal.
func (c *Client) fitWindow(blocks, size int) {
	c.window = int32(min(maxWindow, windowBytes/4*blocks/max(size, 1)))
}

// readAhead caches the blocks from a height on, if that one is not cached and the last were small. What the
// server refuses is left for block to ask for by itself.
func (c *Client) readAhead(ctx context.Context, from int32) error {
	count := min(c.window, c.tip.Height-from+1)
	if count < 2 || c.blocks.byHash[c.best[from]] != nil {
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
	if err := c.download(ctx, exchange{calls: byHash, most: windowBytes}); errors.Is(err, errTooLong) {
		return nil
	} else if err != nil {
		return err
	}
	size := 0
	for i, raw := range raws {
		if len(raw) == 0 { // refused
			return nil
		}
		at := Cursor{from + int32(i), hashes[i]}
		if _, err := c.keep(at, raw); err != nil {
			return err
		}
		c.mu.Lock()
		c.noteBest(at)
		c.mu.Unlock()
		size += len(raw)
	}
	c.fitWindow(len(raws), size)
	return nil
}

// fetch asks for something by its hash, which comes in hexadecimal. That proves itself, so what the active server
// refuses, as it does a block that it has pruned, may come from any other.
func (c *Client) fetch(ctx context.Context, method string, params ...any) ([]byte, error) {
	var raw Hex
	one := newCall(&raw, method, params...)
	err := c.download(ctx, exchange{calls: []*call{one}})
	if err == nil && one.err != nil {
		err = c.rpc.elsewhere(ctx, one)
	}
	return raw, err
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
