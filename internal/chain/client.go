package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/sys/bell"
)

// Config says how to reach a bitcoind or btcd.
type Config struct {
	// Network is regtest if nil.
	Network             *consensus.Network
	URL, User, Password string
	// CookieFile, if set, is bitcoind's, and replaces User and Password.
	CookieFile string
	// Fallbacks take over from a server that fails or falls behind.
	Fallbacks []Server
	// MaxTipAge and Quorum are the Lookout's. Paced has the tip's age judged by the chain's own Pace.
	MaxTipAge time.Duration
	Quorum    int
	Paced     bool
	// ServersClock has that age go by the server's clock where ours is well ahead of it, as a phone's may be.
	ServersClock bool
	// Fees is "estimatesmartfee" (bitcoind's call, and the default), "estimatefee" (btcd's), or a
	// fixed rate in sat/vB.
	Fees string
	// Poll is the time between looks at the tip, and between tries while the server is away. It is
	// 250 ms if zero.
	Poll time.Duration
	// Offline may be nil.
	Offline *Offline
	Log     *slog.Logger
}

// Offline lets Dial succeed without a server. The Client is then blind, with a tip of zero, until one answers.
type Offline struct {
	// Genesis is the first block of the chain that it must be on.
	Genesis chainhash.Hash
	// After is how long Dial waits for it.
	After time.Duration
}

// Client is a Source over JSON-RPC, to be shared by all the nodes of a process.
//
// One goroutine moves the tip, answers look-ups and downloads blocks. It takes an answer only if the
// server had that same tip before and after giving it, so all that the Client reports describes one
// chain at one moment. Broadcasts have a goroutine of their own, so that a rescan cannot delay them.
type Client struct {
	rpc          *servers
	log          *slog.Logger
	poll         time.Duration
	paced        bool
	serversClock bool
	fees         feeSource
	network      *consensus.Network
	genesis      chainhash.Hash
	lookout      *Lookout
	stop         context.CancelFunc
	running      sync.WaitGroup
	draining     sync.Once
	dialled      time.Time
	// These wake the goroutines that follow, broadcast and look into the mempool.
	asked, posted, peeked bell.Bell

	// Only the following goroutine uses these.
	outputs  map[wire.OutPoint]remembered
	feesRead time.Time
	// feesFrom is the server that was in use then, and feesAt its height.
	feesFrom *server
	feesAt   int32
	// feesAstray is since when requests for an estimate have had no answer, if the last had none.
	feesAstray time.Time
	// backlogRead is when the mempool was last priced.
	backlogRead time.Time
	estimation  *estimation
	prices      prices
	inquiry     inquiry
	dates       dates
	// headers end at the tip. They are nil on regtest.
	headers *consensus.Headers
	// seal is the tip's, or nil.
	seal []byte
	// work is the tip's, if the server says.
	work Hex
	// window is how many blocks to ask for at once.
	window   int32
	corrupt  corruptBlock
	refusing bool
	greeted  bool
	// Only the broadcasting goroutine uses these.
	// cheap has those that the mempool refused for their own fee, and recent those that it accepted.
	cheap, recent rawTxs
	aside         []*outgoing
	accepted      acceptedTxs
	// peeksFail is since when looks into the mempool have failed. Only their goroutine uses it, and pool.
	peeksFail time.Time
	pool      poolInputs

	scan mempoolScan

	mu      sync.Mutex
	tip     Cursor
	feeRate ln.FeeRate
	// backlog is what readBacklog gave, while there is no estimate.
	backlog ln.FeeRate
	// best holds some of the hashes of the chain that ends at tip.
	best    map[int32]chainhash.Hash
	blocks  blockCache
	waiting map[Cursor][]func(*Block)
	lookups []lookup
	peeks   []peek
	outbox  []*outgoing
	sending map[chainhash.Hash]*outgoing
	// copying counts the copies that the servers on standby have yet to answer for.
	copying int
}

var _ Source = (*Client)(nil)

// Dial fails if no server can be reached now, unless it may be Offline, but waits for one that is warming up. Later the Client
// waits out any absence.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	log, poll := cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), cmp.Or(max(cfg.Poll, 0), 250*time.Millisecond)
	rpc, err := newServers(append([]Server{{cfg.URL, cfg.User, cfg.Password, cfg.CookieFile}}, cfg.Fallbacks...), log)
	if err != nil {
		return nil, err
	}
	fees, err := parseFees(cfg.Fees)
	if err != nil {
		return nil, err
	}
	c := &Client{
		network: cmp.Or(cfg.Network, consensus.Regtest),
		rpc:     rpc, log: log, poll: poll, paced: cfg.Paced, serversClock: cfg.ServersClock, fees: fees, feeRate: fees.initial,
		lookout: &Lookout{MaxTipAge: cfg.MaxTipAge, Quorum: cfg.Quorum, Period: min(poll, maxBeat), Floating: fees.method != ""},
		asked:   bell.New(), posted: bell.New(), peeked: bell.New(), scan: mempoolScan{wanted: bell.New()},
		outputs: map[wire.OutPoint]remembered{}, best: map[int32]chainhash.Hash{},
		blocks:  blockCache{byHash: map[chainhash.Hash]*Block{}},
		waiting: map[Cursor][]func(*Block){}, sending: map[chainhash.Hash]*outgoing{},
	}
	c.lookout.Unheard = c.unheard
	if c.network.Public() {
		c.genesis = *c.network.GenesisHash
	}
	if err := c.meet(ctx, cfg.Offline); err != nil {
		c.rpc.Close()
		return nil, fmt.Errorf("chain server: %w", err)
	}
	ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.dialled = time.Now()
	c.running.Go(func() { c.repeat(ctx, "following the chain", poll, c.asked, c.follow) })
	c.running.Go(func() { c.repeat(ctx, "broadcasting", poll, c.posted, c.send) })
	c.running.Go(func() { c.repeat(ctx, "looking into the mempool", poll, c.peeked, c.servePeeks) })
	c.running.Go(func() { c.serveScans(ctx) })
	c.running.Go(func() { c.beat(ctx) })
	if len(rpc.all) > 1 {
		for _, one := range rpc.all {
			c.running.Go(func() { c.inspect(ctx, one) })
			c.running.Go(func() { c.sendCopies(ctx, one) })
		}
		rpc.inspectAll()
	}
	return c, nil
}

// meet fails, if it may be offline, only for what waiting would not mend.
func (c *Client) meet(ctx context.Context, offline *Offline) error {
	if offline == nil {
		return c.greetAny(ctx)
	}
	c.genesis = offline.Genesis
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, offline.After)
	defer cancel()
	err := c.greetAny(ctx)
	if err == nil || errors.Is(err, errWrongNetwork) || errors.Is(err, errPassword) || HasCode(err, CodeNoMethod) {
		return err
	}
	if errors.Is(err, context.DeadlineExceeded) && offline.After < hangingFor {
		c.lookout.Expected(began) // It may be only far away.
	} else {
		c.lookout.Absent(time.Now(), err)
	}
	c.asked.Ring()
	return nil
}

// greetAny settles on the first server that answers.
func (c *Client) greetAny(ctx context.Context) error {
	for told := false; ; told = true {
		var failures []error
		// One that hangs must not hold up the others, but may be only slow, and the only one.
		for queue, i := slices.Clone(c.rpc.all), 0; i < len(queue); i++ {
			one, hurried := queue[i], len(c.rpc.all) > 1 && i < len(c.rpc.all)
			err := c.greetOne(ctx, one, hurried)
			switch {
			case err == nil:
				return nil
			case ctx.Err() != nil: // It stays in use, since nothing is known against it, or for the others.
				return errors.Join(append(failures, err)...)
			case hurried && errors.Is(err, context.DeadlineExceeded):
				queue = append(queue, one)
			default:
				failures = append(failures, err)
			}
		}
		err := errors.Join(failures...)
		if !slices.ContainsFunc(failures, func(err error) bool { return HasCode(err, CodeWarmingUp) }) {
			return err
		}
		if !told {
			c.log.Warn("chain server is warming up; waiting", "answer", err)
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(c.lookout.Period):
		}
	}
}

func (c *Client) greetOne(ctx context.Context, one *server, hurried bool) error {
	if hurried {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.rpc.patience)
		defer cancel()
	}
	c.rpc.use(one)
	if err := c.greet(ctx); err != nil {
		return err
	}
	one.info = &chainInfo{Blocks: c.tip.Height}
	return nil
}

func (c *Client) greet(ctx context.Context) error {
	var genesis chainhash.Hash
	if err := c.rpc.Call(ctx, &genesis, "getblockhash", 0); err != nil {
		return err
	}
	if c.genesis == (chainhash.Hash{}) {
		c.genesis = genesis
	} else if err := checkNetwork(genesis, c.genesis); err != nil {
		return err
	}
	if err := c.moveTip(ctx); err != nil {
		return err
	}
	c.greeted = true
	return nil
}

// Close first sends what is still to be broadcast. It returns once no callback can run any more. Those still owed never do.
func (c *Client) Close() {
	c.draining.Do(c.drainOutbox)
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
	return max(c.feeRate, c.backlog)
}

// maxBeat bounds the time that a suspension can go unnoticed, however seldom the server is polled.
const maxBeat = time.Second

// beat shows the Lookout that the process is running. The following goroutine cannot, since it may be
// stuck in a call.
func (c *Client) beat(ctx context.Context) {
	ticker := time.NewTicker(c.lookout.Period)
	defer ticker.Stop()
	var awake time.Time
	for logged := UnsyncedCause(""); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		c.lookout.Beat(now)
		sight := c.lookout.Sight(now)
		if !sight.Awake.Equal(awake) {
			if awake = sight.Awake; sight.Waking {
				c.rpc.renew()
			}
			c.rpc.inspectAll()
		}
		switch {
		case sight.Waking:
			c.asked.Ring()
		case sight.ChainUnsynced == logged:
		case sight.ChainUnsynced == "":
			logged = ""
			c.log.Info("the chain can be seen again")
		default:
			logged = sight.ChainUnsynced
			c.log.Warn("cannot see the chain; taking no new payment", "reason", sight.Reason)
		}
	}
}

// inspect keeps an eye on one of several servers.
func (c *Client) inspect(ctx context.Context, one *server) {
	c.repeatUrgently(ctx, "inspecting "+one.name, inspectPolls*c.poll, nil, one.wanted, func(ctx context.Context) error {
		began := time.Now()
		_, before := c.rpc.current() // the term, since a server can be left and taken up again during one inspection
		height, err := c.rpc.inspect(ctx, one, c.genesis, c.network.Challenge)
		if err == nil {
			c.witness(one, height)
		} else if errors.Is(err, errRefusedTip) {
			c.witness(one, 0)
		}
		// On a public network its claim is checked before it can blind the node.
		if _, term := c.rpc.current(); term != before || c.network.Public() && height-maxLag > c.Tip().Height {
			c.asked.Ring()
		}
		c.rpc.noteInspection(one, began, c.lookout.Sight(time.Now()).Awake, err)
		return err
	})
}

func (c *Client) witness(one *server, height int32) {
	c.lookout.Witness(time.Now(), "the server "+one.name, height)
}

// firstRetry is well under failingFor, so that one failure between long polls does not blind the node.
const firstRetry = 250 * time.Millisecond

// repeat runs turn once a period and at each signal. While turn fails it ignores signals and backs off
// from firstRetry to the period, and the log hears when that begins and ends.
func (c *Client) repeat(ctx context.Context, job string, period time.Duration, signal <-chan struct{}, turn func(context.Context) error) {
	c.repeatUrgently(ctx, job, period, signal, nil, turn)
}

// repeatUrgently is repeat with a second signal, which is never ignored.
func (c *Client) repeatUrgently(ctx context.Context, job string, period time.Duration, signal, urgent <-chan struct{}, turn func(context.Context) error) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	var retry <-chan time.Time
	backoff := firstRetry
	for listening, failing := signal, false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-listening:
		case <-urgent:
		case <-retry:
		}
		err := turn(ctx)
		if err == nil {
			retry, backoff = nil, firstRetry
		} else if backoff < period {
			retry, backoff = time.After(backoff), 2*backoff
		}
		switch {
		case err != nil && !failing && ctx.Err() == nil:
			c.log.Warn("chain server is not answering; trying again", "while", job, "error", err)
			listening, failing = nil, true
		case err == nil && failing:
			c.log.Info("chain server is back", "while", job)
			listening, failing = signal, false
		}
	}
}
