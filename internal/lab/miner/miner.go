// Package miner is the chain's process: a simchain behind JSON-RPC, with blocks on a timer. In a run
// it also follows the fee market, keeps settlements waiting until their time, picks their winners,
// reorganises, and notes when each transaction and block appeared.
package miner

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/lab/workload"
)

// Role names the process.
const Role = "chain"

// Access says how to reach the chain's JSON-RPC.
type Access struct{ URL, User, Password string }

// Configure points a node's settings at the chain.
func (a Access) Configure(c *config.Config) {
	c.Chain.URL, c.Chain.User, c.Chain.Password = a.URL, a.User, a.Password
}

// Config describes the chain at its start.
type Config struct {
	// Addr is where others reach it. With port 0, one is chosen.
	Addr   string
	Market ln.FeeRate
}

// Timetable starts the timer.
type Timetable struct {
	Clock   record.Clock
	Seed    int64
	Chain   workload.Chain
	Splices []workload.Splice
}

// The process's methods.
const (
	// Start begins to serve.
	Start proc.Method[Config, Access] = "start"
	// Fund pays from the faucet.
	Fund proc.Method[[]*wire.TxOut, proc.None] = "fund"
	// Bury stops the timer, mines until all that can be mined is final, and answers with the height.
	Bury proc.Method[proc.None, int32] = "bury"
	// Confirm waits for some transactions, and mines one block, or as many as they need.
	Confirm proc.Method[[]chainhash.Hash, proc.None] = "confirm"
	// Begin makes blocks on the timer from time 0.
	Begin proc.Method[Timetable, proc.None] = "begin"
	// Allow names candidates, which are then mined as their wave says. Any other transaction that
	// spends a channel's funding waits.
	Allow proc.Method[map[chainhash.Hash]Origin, proc.None] = "allow"
	// Rush ends all that waiting, mines so many blocks at once, and answers with the height.
	Rush proc.Method[int, int32] = "rush"
	// Collect answers with what the chain has seen.
	Collect proc.Method[proc.None, record.Chain] = "collect"
)

type sighting struct {
	id       chainhash.Hash
	tx       *wire.MsgTx
	at       time.Time
	faucet   bool
	fundings []wire.OutPoint
}

type miner struct {
	chain *simchain.Chain
	// gate keeps requests out while a block is made, so that none slips a transaction into it unseen.
	gate sync.RWMutex

	mu sync.Mutex
	Timetable
	stopTimer context.CancelFunc
	sightings []*sighting
	seen      map[chainhash.Hash]*sighting
	origins   map[chainhash.Hash]Origin
	// elsewhere has the coins that something other than a candidate has spent.
	elsewhere   map[wire.OutPoint]bool
	minedAt     map[int32]time.Time
	reorganised map[int]bool
	reorgs      []record.Reorg
	rushing     bool
}

func newMiner() *miner {
	return &miner{
		chain: simchain.New(time.Now()), stopTimer: func() {}, seen: map[chainhash.Hash]*sighting{},
		origins: map[chainhash.Hash]Origin{}, elsewhere: map[wire.OutPoint]bool{}, reorganised: map[int]bool{},
		minedAt: map[int32]time.Time{},
	}
}

// Register sets up the process.
func Register(s *proc.Server) {
	m := newMiner()
	Start.Handle(s, m.start)
	Fund.Handle(s, m.fund)
	Bury.Handle(s, m.bury)
	Confirm.Handle(s, m.confirm)
	Begin.Handle(s, m.begin)
	Allow.Handle(s, m.allow)
	Rush.Handle(s, m.rush)
	Collect.Handle(s, m.collect)
}

func (m *miner) start(_ context.Context, cfg Config) (Access, error) {
	listener, err := net.Listen("tcp", proc.ListenAddr(cfg.Addr))
	if err != nil {
		return Access{}, err
	}
	m.chain.SetFeeRate(cfg.Market)
	host, _, _ := net.SplitHostPort(cfg.Addr)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	access := Access{URL: "http://" + net.JoinHostPort(host, port), User: "lab", Password: rand.Text()}
	rpc := simchain.NewServer(m.chain, simchain.ServerConfig{User: access.User, Password: access.Password})
	go func() {
		panic(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			m.gate.RLock()
			defer m.gate.RUnlock()
			rpc.ServeHTTP(w, r)
			m.notice(false)
		})))
	}()
	return access, nil
}

// notice records the transactions that are new to the mempool.
func (m *miner) notice(faucet bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range m.chain.Mempool() {
		if m.seen[id] != nil {
			continue
		}
		found, _ := m.chain.Lookup(id)
		s := &sighting{id, found.Tx, time.Now(), faucet, fundingsSpent(found.Tx)}
		m.seen[id], m.sightings = s, append(m.sightings, s)
		if len(s.fundings) == 0 {
			for _, in := range s.tx.TxIn {
				m.elsewhere[in.PreviousOutPoint] = true
			}
		}
	}
}

func (m *miner) fund(_ context.Context, outputs []*wire.TxOut) (proc.None, error) {
	m.gate.Lock()
	defer m.gate.Unlock()
	_, err := m.chain.Fund(outputs...)
	m.notice(true)
	return proc.None{}, err
}

// mine makes a block, and returns whether it holds more than its coinbase.
func (m *miner) mine(mayReorganise bool) bool {
	m.gate.Lock()
	defer m.gate.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	var races []*race
	if !m.rushing {
		races = m.races()
		due := m.pickWinners(races)
		for _, id := range m.chain.Mempool() {
			if !due[id] {
				m.chain.Hold(m.seen[id].fundings...)
				defer m.chain.Release(m.seen[id].fundings...)
			}
		}
	}
	now := time.Now()
	if !mayReorganise || !m.reorganise(races, now) {
		m.chain.Mine(now)
	}
	height := m.chain.Tip().Height
	m.minedAt[height] = now
	return len(m.chain.Block(height).Txs) > 1
}

func (m *miner) rush(_ context.Context, blocks int) (int32, error) {
	m.mu.Lock()
	m.rushing = true
	m.mu.Unlock()
	for range blocks {
		m.mine(false)
	}
	return m.chain.Tip().Height, nil
}

func (m *miner) confirm(_ context.Context, ids []chainhash.Hash) (proc.None, error) {
	unknown := func(id chainhash.Hash) bool {
		_, known := m.chain.Lookup(id)
		return !known
	}
	unmined := func(id chainhash.Hash) bool {
		found, _ := m.chain.Lookup(id)
		return found.Height == 0
	}
	for slices.ContainsFunc(ids, unknown) {
		time.Sleep(10 * time.Millisecond)
	}
	for {
		filled := m.mine(false)
		if !slices.ContainsFunc(ids, unmined) {
			return proc.None{}, nil
		} else if !filled {
			return proc.None{}, errors.New("a funding transaction cannot be mined")
		}
	}
}

// fundingsSpent finds the inputs that spend a 2-of-2: a dummy, two signatures and the script.
func fundingsSpent(tx *wire.MsgTx) (spent []wire.OutPoint) {
	for _, in := range tx.TxIn {
		if len(in.Witness) == 4 && len(in.Witness[0]) == 0 {
			spent = append(spent, in.PreviousOutPoint)
		}
	}
	return spent
}

func (m *miner) bury(context.Context, proc.None) (int32, error) {
	m.mu.Lock()
	m.stopTimer()
	m.mu.Unlock()
	for empty := 0; empty < chain.FinalDepth; empty++ {
		if m.mine(false) {
			empty = 0
		}
	}
	return m.chain.Tip().Height, nil
}

func (m *miner) begin(ctx context.Context, t Timetable) (proc.None, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Timetable = t
	ctx, m.stopTimer = context.WithCancel(ctx)
	every := func(period time.Duration, do func()) {
		for at := period; t.Clock.Until(ctx, at); at += period {
			do()
		}
	}
	follow := func() { m.chain.SetFeeRate(Market(t.Chain, t.Clock.Now())) }
	go every(100*time.Millisecond, follow)
	go every(t.Chain.BlockEvery, func() {
		follow()
		m.mine(true)
	})
	return proc.None{}, nil
}

// Market is the market feerate at time t.
func Market(c workload.Chain, t time.Duration) ln.FeeRate {
	return max(ln.MinFeeRate, ln.SatPerVByte(c.FeeRate.At(t)))
}

func (m *miner) collect(context.Context, proc.None) (record.Chain, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := record.Chain{Reorgs: m.reorgs, MinedAt: map[int32]time.Duration{}}
	for height, at := range m.minedAt {
		c.MinedAt[height] = at.Sub(m.Clock.Zero)
	}
	for _, s := range m.sightings {
		found, _ := m.chain.Lookup(s.id)
		c.Txs = append(c.Txs, record.Seen{Tx: found.Tx, At: s.at.Sub(m.Clock.Zero), Faucet: s.faucet, Height: found.Height})
	}
	return c, nil
}
