package electrum

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
)

// The servers of a world.
const independent, hubs, third = 0, 1, 2

// world is a chain, its Electrum servers and one Client, on virtual time.
type world struct {
	*testing.T
	sim    *simchain.Chain
	fronts [3]*simchain.Electrum
	down   [3]atomic.Bool
	cfg    Config
	client *Client
}

func inWorld(t *testing.T, run func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))) // after the genesis block
		w := &world{T: t, sim: simchain.New(time.Now())}
		for i := range w.fronts {
			w.fronts[i] = simchain.NewElectrum(w.sim)
		}
		w.cfg = Config{Network: consensus.Regtest, Dir: t.TempDir(), Dial: w.dial, Servers: []Server{{Addr: "0", Independent: true}, {Addr: "1"}}}
		run(w)
	})
}

func (w *world) dial(_ context.Context, addr string) (net.Conn, error) {
	i, _ := strconv.Atoi(addr)
	if w.down[i].Load() {
		return nil, errors.New("connection refused")
	}
	ours, theirs := net.Pipe()
	go w.fronts[i].ServeConn(w.Context(), theirs)
	return ours, nil
}

func (w *world) start() {
	var err error
	w.client, err = Dial(w.Context(), w.cfg)
	require.NoError(w, err)
	w.Cleanup(w.client.Close)
	synctest.Wait()
}

func (w *world) mine(blocks int) {
	for range blocks {
		w.sim.Mine(time.Now())
	}
	synctest.Wait()
}

func (w *world) sight() chain.Sight { return w.client.Lookout().Sight(time.Now()) }

// plant has every session take this copy of a transaction first.
func (w *world) plant(tx *wire.MsgTx) {
	for _, one := range w.client.servers {
		one.txs.add(tx.TxHash(), tx)
	}
}

// traffic returns the bytes since its last call.
func (w *world) traffic() (bytes int64) {
	synctest.Wait()
	for _, front := range w.fronts {
		bytes += front.Bytes.Swap(0)
	}
	return bytes
}

// lock is the n'th witness script. Its spend must show n.
func lock(n int) (script, secret []byte) {
	secret = fmt.Append(nil, "secret ", n)
	script, _ = txscript.NewScriptBuilder().AddData(secret).AddOp(txscript.OP_EQUAL).Script()
	return script, secret
}

func output(n int) *wire.TxOut {
	script, _ := lock(n)
	return wire.NewTxOut(100_000, bolt3.ScriptOutput(script))
}

func (w *world) fund(outputs ...*wire.TxOut) []wire.OutPoint {
	funded, err := w.sim.Fund(outputs...)
	require.NoError(w, err)
	return funded
}

// spend moves the n'th output to the next script.
func spend(at wire.OutPoint, n int, left int64) *wire.MsgTx {
	script, secret := lock(n)
	return &wire.MsgTx{
		Version: 2, TxIn: []*wire.TxIn{wire.NewTxIn(&at, nil, wire.TxWitness{secret, script})},
		TxOut: []*wire.TxOut{wire.NewTxOut(left, output(n+1).PkScript)},
	}
}

// follower reads blocks as a group does.
type follower struct {
	*world
	query   chain.Query
	asked   *Client
	blocks  chan *chain.Block
	txs     map[int32][]*chain.Tx
	replays int
	// answers counts the Queries that have been answered.
	answers int
}

// watchFunding mines output(0), and follows the chain from there for its spend.
func (w *world) watchFunding() (*follower, wire.OutPoint) {
	funding := w.fund(output(0))[0]
	w.mine(1)
	f := &follower{world: w, query: chain.Query{Reader: "shard", After: w.sim.Tip(), Filter: chain.NewFilter()}, txs: map[int32][]*chain.Tx{}}
	f.query.Filter.AddOutput(funding, output(0))
	return f, funding
}

// read takes all the blocks that come within a time.
func (f *follower) read(within time.Duration) {
	for end := time.After(within); ; {
		if f.asked != f.client {
			blocks := make(chan *chain.Block, 1)
			f.asked, f.blocks = f.client, blocks
			f.client.NextMatching(f.query, func(b *chain.Block) { blocks <- b })
		}
		select {
		case b := <-f.blocks:
			f.asked = nil
			f.answers++
			f.take(b)
		case <-end:
			synctest.Wait()
			if len(f.blocks) == 0 {
				return
			}
			end = time.After(0)
		}
	}
}

// take reads a block, and the empty ones that come with it.
func (f *follower) take(b *chain.Block) {
	f.query.After, f.txs[b.Height] = b.Cursor, b.Txs
	f.query.Read.MoveTo(b)
	if b.Replay {
		f.replays++
	}
	if b.NextEmpty != nil {
		f.take(b.NextEmpty())
	}
}

// requireOnly checks that the follower is at the tip, and has been given just this transaction, whole and in its place.
func (f *follower) requireOnly(tx *wire.MsgTx) {
	f.Helper()
	require.Equal(f, f.sim.Tip(), f.query.After)
	mined, _ := f.sim.Lookup(tx.TxHash())
	require.Equal(f, []chain.Receipt{{Height: mined.Height, ID: mined.ID}}, f.query.Read.Txs)
	got := f.txs[mined.Height][0]
	require.Equal(f, tx.WitnessHash(), got.WitnessHash())
	require.Equal(f, f.sim.Block(mined.Height).Tx(mined.ID).Index, got.Index)
}

func await[T any](ask func(done func(T))) T {
	answer := make(chan T, 1)
	ask(func(value T) { answer <- value })
	select {
	case value := <-answer:
		return value
	case <-time.After(time.Hour):
		panic("no answer")
	}
}
