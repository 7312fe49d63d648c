package chain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bell"
	"harborlane.example/spliced/internal/ln"
)

// Config says how to reach a bitcoind or btcd.
type Config struct {
	URL, User, Password string
	// Fees is "estimatesmartfee" (bitcoind's call, and the default), "estimatefee" (btcd's), or a
	// fixed rate in sat/vB.
	Fees string
	// Poll is the time between looks at the tip, and between tries while the server is away. It is
	// 250 ms if zero.
	Poll time.Duration
	Log  *slog.Logger
}

// Client is a Source over JSON-RPC, to be shared by all the nodes of a process.
//
// One goroutine moves the tip, answers look-ups and downloads blocks. It takes an answer only if the
// server had that same tip before and after giving it, so all that the Client reports describes one
// chain at one moment. Broadcasts have a goroutine of their own, so that a rescan cannot delay them.
type Client struct {
	rpc     *RPC
	log     *slog.Logger
	poll    time.Duration
	fees    feeSource
	genesis chainhash.Hash
	lookout *Lookout
	stop    context.CancelFunc
	running sync.WaitGroup
	// These wake the goroutines that follow, broadcast and look into the mempool.
	asked, posted, peeked bell.Bell

	// Only the following goroutine uses these.
	outputs  map[wire.OutPoint]remembered
	feesRead time.Time
	// Only the broadcasting goroutine uses this.
	cheap cheapTxs

	mu      sync.Mutex
	tip     Cursor
	feeRate ln.FeeRate
	// best holds some of the hashes of the chain that ends at tip.
	best    map[int32]chainhash.Hash
	blocks  blockCache
	waiting map[Cursor][]func(*Block)
	lookups []lookup
	peeks   []peek
	outbox  []*outgoing
	sending map[chainhash.Hash]*outgoing
}

var _ Source = (*Client)(nil)

// Dial fails if the server cannot be reached now. Later the Client waits out any absence.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	if u, err := url.Parse(cfg.URL); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		// The text is left out, since a URL can hold a password.
		return nil, errors.New("chain url: must look like http://127.0.0.1:8332")
	}
	fees, err := parseFees(cfg.Fees)
	if err != nil {
		return nil, err
	}
	c := &Client{
		rpc: NewRPC(cfg.URL, cfg.User, cfg.Password), log: cfg.Log, poll: cfg.Poll, fees: fees, feeRate: fees.initial,
		asked: bell.New(), posted: bell.New(), peeked: bell.New(),
		outputs: map[wire.OutPoint]remembered{}, best: map[int32]chainhash.Hash{},
		blocks:  blockCache{byHash: map[chainhash.Hash]*Block{}},
		waiting: map[Cursor][]func(*Block){}, sending: map[chainhash.Hash]*outgoing{},
	}
	if c.log == nil {
		c.log = slog.New(slog.DiscardHandler)
	}
	if c.poll <= 0 {
		c.poll = 250 * time.Millisecond
	}
	if err := c.greet(ctx); err != nil {
		c.rpc.Close()
		return nil, fmt.Errorf("chain server: %w", err)
	}
	ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.running.Go(func() { c.repeat(ctx, "following the chain", c.asked, c.follow) })
	c.running.Go(func() { c.repeat(ctx, "broadcasting", c.posted, c.send) })
	c.running.Go(func() { c.repeat(ctx, "looking into the mempool", c.peeked, c.servePeeks) })
	return c, nil
}

func (c *Client) greet(ctx context.Context) error {
	if err := c.rpc.Call(ctx, &c.genesis, "getblockhash", 0); err != nil {
		return err
	}
	if err := c.moveTip(ctx); err != nil {
		return err
	}
	err := c.readFees(ctx)
	if HasCode(err, CodeNoMethod) {
		return fmt.Errorf("fees: the server lacks this call; use estimatesmartfee with bitcoind and estimatefee with btcd: %w", err)
	}
	if err != nil {
		c.log.Warn("no fee estimate yet", "assuming_sat_per_vbyte", c.feeRate.SatPerVByte(), "error", err)
	}
	return nil
}

// Close returns once no callback can run any more. Those still owed never do.
func (c *Client) Close() {
	c.stop()
	c.running.Wait()
	c.rpc.Close()
}

// Genesis tells which network the server is on.
func (c *Client) Genesis() chainhash.Hash { return c.genesis }

// Tip implements Source.
func (c *Client) Tip() Cursor {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tip
}

// Lookout implements Source.
func (c *Client) Lookout() *Lookout { return c.lookout }

// FeeRate implements Source.
func (c *Client) FeeRate() ln.FeeRate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.feeRate
}

// repeat runs turn at each poll and each signal. While turn fails it runs only at polls, and the
// log hears when that begins and ends.
func (c *Client) repeat(ctx context.Context, job string, signal <-chan struct{}, turn func(context.Context) error) {
	ticker := time.NewTicker(c.poll)
	defer ticker.Stop()
	for listening := signal; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-listening:
		}
		err := turn(ctx)
		switch {
		case err != nil && listening != nil && ctx.Err() == nil:
			c.log.Warn("chain server is not answering; trying again", "while", job, "error", err)
			listening = nil
		case err == nil && listening == nil:
			c.log.Info("chain server is back", "while", job)
			listening = signal
		}
	}
}
