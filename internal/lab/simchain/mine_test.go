package simchain

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/database"
	_ "github.com/btcsuite/btcd/database/ffldb"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
)

// holds checks a block's transactions after the coinbase, and their order.
func holds(t *testing.T, b *chain.Block, txs ...*wire.MsgTx) {
	t.Helper()
	var want, got []chainhash.Hash
	for _, tx := range txs {
		want = append(want, tx.TxHash())
	}
	for _, tx := range b.Txs[1:] {
		got = append(got, tx.ID)
	}
	require.Equal(t, want, got)
}

func TestMinesByAncestorFeeRate(t *testing.T) {
	c := New(epoch)
	coins := fund(t, c, 3, chaintest.Anyone)
	parent, middling, cheap := spend(coins[:1], 100_000, worth-100_200), spend(coins[1:2], worth-1000), spend(coins[2:], worth-200)
	submit(t, c, parent, middling, cheap)
	// The poor child could not carry its parent, but pays the market rate for itself.
	poor, rich := spend(out(parent, 0), 99_500), spend(out(parent, 1), worth-110_000)
	submit(t, c, poor, rich)
	holds(t, c.Mine(epoch), parent, rich, middling, poor)
	holds(t, c.Mine(epoch))
	c.SetFeeRate(ln.SatPerVByte(2))
	holds(t, c.Mine(epoch), cheap)
}

func TestFullBlocksAndLargeFunding(t *testing.T) {
	c := New(epoch)
	c.SetFeeRate(ln.SatPerVByte(500))
	coins, err := c.Fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(2e8, chaintest.Anyone)}, 25_000)...)
	require.NoError(t, err)
	c.Mine(epoch)
	require.InDelta(t, blockchain.MaxBlockWeight-7000, blockchain.GetBlockWeight(btcutil.NewBlock(c.tip().msg)), 7000)
	require.False(t, c.Output(coins[len(coins)-1]).Unspent)
	c.Mine(epoch)
	require.Equal(t, chain.Output{Unspent: true, Amount: 2e8, Script: chaintest.Anyone, Confirmations: 1}, c.Output(coins[len(coins)-1]))

	_, err = c.Fund(wire.NewTxOut(1, chaintest.Anyone), wire.NewTxOut(int64(ln.MaxMoney), chaintest.Anyone))
	require.ErrorContains(t, err, "outputs[1]")
	require.Empty(t, c.Mempool())
}

func TestHoldAndForce(t *testing.T) {
	c := New(epoch)
	coins := fund(t, c, 2, chaintest.Anyone)
	oldest, newest, other := spend(coins[:1], worth-100), spend(coins[:1], worth-5000), spend(coins[1:], worth-5000)
	c.Hold(coins...)
	submit(t, c, oldest, newest, spend(out(newest, 0), worth/2), other)
	holds(t, c.Mine(epoch))

	require.NoError(t, c.Force(oldest))
	require.ErrorContains(t, c.Submit(newest), "txn-mempool-conflict")
	holds(t, c.Mine(epoch), oldest)
	require.NoError(t, c.Force(oldest))
	require.Error(t, c.Force(newest))
	c.Release(coins...)
	holds(t, c.Mine(epoch), other)
	require.Empty(t, c.Mempool())
}

func TestReorg(t *testing.T) {
	c := New(epoch)
	coins := fund(t, c, 2, chaintest.Anyone)
	fork := c.Tip()
	loser, winner, bystander := spend(coins[:1], worth-5000), spend(coins[:1], worth-100), spend(coins[1:], worth-1000)
	submit(t, c, loser, bystander)
	c.Mine(epoch)
	old := c.Mine(epoch).Cursor
	orphan, locked := spend(out(loser, 0), worth/2), spend(out(bystander, 0), worth/2)
	locked.TxIn[0].Sequence = 2
	submit(t, c, orphan, locked)
	var next *chain.Block
	c.Source().Next(old, func(b *chain.Block) { next = b })

	pool := c.Mempool()
	require.Error(t, c.Reorg(epoch, 2, winner, spend(coins[1:], worth+1)))
	require.ErrorContains(t, c.Reorg(epoch, 4), "depth")
	require.Equal(t, old, c.Tip())
	require.Equal(t, pool, c.Mempool())
	require.Nil(t, next)

	require.NoError(t, c.Reorg(epoch, 2, winner))
	require.Equal(t, old.Height+1, c.Tip().Height)
	require.Equal(t, fork.Hash, next.Prev)
	holds(t, c.Block(c.Tip().Height), winner, bystander)
	require.Empty(t, c.Mempool(), "the orphan lost its parent, and the lock starts again")
	require.False(t, c.Output(out(loser, 0)[0]).Unspent)
}

// churn does random things to a chain, valid or not, and calls visit with each block ever connected.
func churn(t *testing.T, c *Chain, seed uint64, visit func(*block)) (coins []wire.OutPoint) {
	rng, now := rand.New(rand.NewPCG(seed, 0)), epoch
	var read func(*chain.Block)
	read = func(b *chain.Block) {
		visit(c.blocks[b.Hash])
		c.Source().Next(b.Cursor, read)
	}
	c.Source().Next(chain.Cursor{}, read)
	coins = fund(t, c, 10, chaintest.Anyone)
	c.Mine(now)
	c.Mine(now)
	draw := func() *wire.MsgTx {
		recent := coins[max(0, len(coins)-16):]
		inputs := []wire.OutPoint{recent[rng.IntN(len(recent))], coins[rng.IntN(len(coins))]}[:1+rng.IntN(2)]
		total := -rng.Int64N(3000)
		for _, o := range inputs {
			total += c.known[o.Hash].MsgTx().TxOut[o.Index].Value
		}
		tx := spend(inputs, total/2, total/2)
		tx.TxIn[0].Sequence = []uint32{0, 0, 0, 1, 3, wire.SequenceLockTimeIsSeconds | 1}[rng.IntN(6)]
		tx.LockTime = uint32(c.Tip().Height) - 2 + rng.Uint32N(4)
		return tx
	}
	for range 1500 {
		tx, accept := draw(), c.Submit
		switch n := rng.IntN(100); {
		case n < 8:
			now = now.Add(time.Duration(rng.IntN(400)) * time.Second)
			c.Mine(now)
		case n < 10:
			fund(t, c, 1, chaintest.Anyone)
			coins = append(coins, out(c.known[c.faucet.Hash].MsgTx(), 0)...)
		case n < 14:
			accept = func(tx *wire.MsgTx) error { return c.Reorg(now, 1+rng.IntN(2), tx) }
		case n < 20:
			accept = c.Force
		}
		if accept(tx) == nil {
			coins = slices.Concat(coins, out(tx, 0), out(tx, 1))
		}
	}
	return coins
}

// With regtest's own subsidy, btcd's full block validation must take every block of every branch,
// and end with the same coins.
func TestBlocksPassFullValidation(t *testing.T) {
	for seed := range uint64(3) {
		db, err := database.Create("ffldb", t.TempDir(), consensus.Regtest.Net)
		require.NoError(t, err)
		judge, err := blockchain.New(&blockchain.Config{DB: db, ChainParams: consensus.Regtest.Params, TimeSource: blockchain.NewMedianTime(), UtxoCacheMaxSize: 1 << 20})
		require.NoError(t, err)
		c, mined := newChain(consensus.Regtest, epoch, 50e8), 0
		coins := churn(t, c, seed, func(b *block) {
			_, _, err := judge.ProcessBlock(btcutil.NewBlock(b.msg), blockchain.BFNone)
			require.NoError(t, err, "seed %d, height %d", seed, b.Height)
			mined += len(b.Txs) - 1
		})
		require.Equal(t, judge.BestSnapshot().Hash, c.Tip().Hash)
		for _, o := range coins {
			u, err := judge.FetchUtxoEntry(o)
			require.NoError(t, err)
			require.Equal(t, u != nil && !u.IsSpent(), c.Output(o).Unspent)
		}
		require.Greater(t, mined, 100)
		require.Greater(t, len(c.blocks), len(c.best)+5, "too few reorgs")
		require.NoError(t, db.Close())
	}
}

func TestSameCallsGiveSameChain(t *testing.T) {
	a, b := New(epoch), New(epoch)
	churn(t, a, 9, func(*block) {})
	churn(t, b, 9, func(*block) {})
	require.Equal(t, a.Tip(), b.Tip())
	require.Equal(t, a.Mempool(), b.Mempool())
}
