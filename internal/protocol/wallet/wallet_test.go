package wallet

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

const market ln.FeeRate = 1250

var (
	epoch     = time.Unix(1_700_000_000, 0)
	cursorKey = []byte("cursor")
)

// rig runs a wallet as the control group does, storing its cursor only when Connect asks.
type rig struct {
	t     testing.TB
	chain *simchain.Chain
	world *grouptest.World
	group *grouptest.Group
	w     *Wallet
}

func newRig(t testing.TB, c *simchain.Chain, settings ...func(*Wallet)) *rig {
	r := &rig{t: t, chain: c, world: grouptest.New(1)}
	ring := keys.NewRing(keys.Seed{1})
	r.group = r.world.NewNode().Add(group.Control, func(env group.Env) group.App {
		at := chain.Cursor{Height: simchain.StartHeight}
		if data := env.Get(cursorKey); data != nil {
			at = *codec.Stored[chain.Cursor](data)
		}
		r.w = Load(env, ring, c.Source())
		for _, set := range settings {
			set(r.w)
		}
		r.w.Resume(at.Height)
		post := func(b *chain.Block) { env.Post(b) }
		c.Source().Next(at, post)
		return grouptest.Func(func(events []any) time.Time {
			for _, event := range events {
				r.w.Hear(event)
				switch event := event.(type) {
				case *chain.Block:
					if r.w.Connect(event) {
						env.Put(cursorKey, codec.Marshal(event.Cursor))
					}
					c.Source().Next(event.Cursor, post)
				case *group.Call:
					require.True(t, r.w.Call(event))
				case func():
					event()
				}
			}
			return time.Time{}
		})
	})
	r.world.Run()
	return r
}

func (r *rig) do(f func()) {
	r.group.Submit(f)
	r.world.Run()
}

func (r *rig) mine(n int) {
	for range n {
		r.chain.Mine(epoch)
		r.world.Run()
	}
}

func (r *rig) reorg(depth int, tip ...*wire.MsgTx) {
	require.NoError(r.t, r.chain.Reorg(epoch, depth, tip...))
	r.world.Run()
}

func (r *rig) address() []byte { return r.group.Ask(&op.NewAddress{}).(*op.Address).Script }

// pay sends coins to the wallet, and mines nothing.
func (r *rig) pay(amounts ...int64) {
	for _, amount := range amounts {
		_, err := r.chain.Fund(wire.NewTxOut(amount, r.address()))
		require.NoError(r.t, err)
	}
}

func funded(t testing.TB, amounts ...int64) *rig {
	r := newRig(t, simchain.New(epoch))
	r.pay(amounts...)
	r.mine(chain.FinalDepth)
	return r
}

// foreignCoin mines a coin of 100,000 sat that chaintest.Spend can spend.
func (r *rig) foreignCoin() []wire.OutPoint {
	coin, err := r.chain.Fund(wire.NewTxOut(100_000, chaintest.Anyone))
	require.NoError(r.t, err)
	r.mine(1)
	return coin
}

func (r *rig) view() *op.Wallet { return r.group.Ask(&op.GetWallet{}).(*op.Wallet) }

func (r *rig) shows(spendable, pending, reserved ln.Sat) {
	r.t.Helper()
	v := r.view()
	require.Equal(r.t, [3]ln.Sat{spendable, pending, reserved}, [3]ln.Sat{v.Spendable, v.Pending, v.Reserved})
}

func (r *rig) reserve(owner string, n Need) (amounts []ln.Sat) {
	r.do(func() {
		coins, err := r.w.Reserve(owner, n)
		require.True(r.t, err == nil || err.Code == op.InsufficientFunds)
		for _, c := range coins {
			amounts = append(amounts, c.Amount)
		}
	})
	return amounts
}

// signed builds a payment, adds foreign inputs whose worth goes to the fee, and releases the coins.
func (r *rig) signed(amount int64, rate ln.FeeRate, foreign ...wire.OutPoint) (tx *wire.MsgTx, fee ln.Sat) {
	r.do(func() {
		var coins []Coin
		var err *op.Error
		tx, coins, fee, err = r.w.Build("test", []*wire.TxOut{wire.NewTxOut(amount, chaintest.Anyone)}, Terms{Rate: rate})
		require.Nil(r.t, err)
		tx.TxIn = append(tx.TxIn, chaintest.Spend(foreign).TxIn...)
		r.w.SignBuilt(tx, coins)
		r.w.Release("test")
	})
	return tx, fee
}

func (r *rig) publish(tx *wire.MsgTx) { r.do(func() { r.w.Publish(tx) }) }

func TestCoinsRipenAndIdleBlocksWriteNothing(t *testing.T) {
	r := newRig(t, simchain.New(epoch))
	r.pay(50_000)
	r.mine(2)
	r.shows(0, 50_000, 0)
	require.Nil(t, r.reserve("a", Need{}))
	r.mine(1)
	r.shows(50_000, 0, 0)
	coin := r.view().Coins[0].OutPoint
	r.do(func() {
		parent, err := chain.DecodeTx(r.w.PrevTx(coin))
		require.NoError(t, err)
		require.Equal(t, coin.Hash, parent.TxHash())
		require.False(t, parent.HasWitness())
	})

	records := r.group.Records
	r.foreignCoin()
	r.mine(5)
	r.reorg(2)
	require.Equal(t, records, r.group.Records)
	r.group.Crash()
	r.do(func() {})
	r.shows(50_000, 0, 0)
}

func TestSelectionUsesFewestCoins(t *testing.T) {
	r := funded(t, 300, 10_000, 20_000, 50_000, 100_000)
	for _, test := range []struct {
		need Need
		want []ln.Sat
	}{
		{Need{Amount: 20_000}, []ln.Sat{20_000}},
		{Need{Amount: 20_000, FeeRate: market}, []ln.Sat{50_000}},
		{Need{FeeRate: market}, []ln.Sat{10_000}},
		{Need{Amount: 105_000}, []ln.Sat{100_000, 10_000}},
		{Need{Amount: 105_000, MaxCoins: 1}, nil},
		{Need{Amount: 180_300}, []ln.Sat{100_000, 50_000, 20_000, 10_000, 300}},
		{Need{Amount: 180_301}, nil},
	} {
		require.Equal(t, test.want, r.reserve("a", test.need), "%+v", test.need)
		r.do(func() { r.w.Release("a") })
		r.shows(180_300, 0, 0)
	}
}

func TestReservationsAddUpAndSurviveACrash(t *testing.T) {
	r := funded(t, 10_000, 20_000, 50_000)
	require.Equal(t, []ln.Sat{10_000}, r.reserve("a", Need{Amount: 1}))
	require.Equal(t, []ln.Sat{20_000}, r.reserve("b", Need{Amount: 1}))
	require.Equal(t, []ln.Sat{50_000}, r.reserve("a", Need{Amount: 1}))
	r.group.Crash()
	require.Nil(t, r.reserve("c", Need{}))
	r.do(func() {
		require.Len(t, r.w.Held("a"), 2)
		r.w.Release("a")
	})
	r.shows(60_000, 0, 20_000)
}

func TestLargeParentsAreKeptFromSplices(t *testing.T) {
	r := funded(t)
	coin, err := r.chain.Fund(wire.NewTxOut(1e8, chaintest.Anyone))
	require.NoError(t, err)
	tx := chaintest.Spend(coin, make([]int64, 1600)...)
	tx.AddTxOut(wire.NewTxOut(70_000, r.address()))
	require.NoError(t, r.chain.Force(tx))
	r.mine(chain.FinalDepth)
	var refusal *op.Error
	r.do(func() { _, refusal = r.w.Reserve("a", Need{WithPrevTx: true}) })
	require.Contains(t, refusal.Message, "coins of 70000 sat come from transactions that are too large")
	require.NotNil(t, r.reserve("a", Need{}))
}

func TestBuildPaysItsRate(t *testing.T) {
	r := funded(t, 30_000, 40_000, 50_000)
	for _, test := range []struct {
		amount          int64
		inputs, outputs int
	}{{1000, 1, 2}, {29_300, 1, 2}, {100_000, 3, 2}, {118_620, 3, 1}} {
		tx, fee := r.signed(test.amount, market)
		require.Equal(t, [2]int{test.inputs, test.outputs}, [2]int{len(tx.TxIn), len(tx.TxOut)})
		require.NoError(t, r.chain.Force(tx))
		record, _ := r.chain.Lookup(tx.TxHash())
		require.Equal(t, record.Fee, fee)
		least := market.Fee(ln.Weight(blockchain.GetTransactionWeight(btcutil.NewTx(tx))))
		require.GreaterOrEqual(t, fee, least)
		require.Less(t, fee, least+100)
	}
}

func TestWithdraw(t *testing.T) {
	r := funded(t, 100_000)
	request := op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 30_000}
	for field, spoil := range map[string]func(*op.Withdraw){
		"amount_sat": func(w *op.Withdraw) { w.Amount = 329 },
		"address":    func(w *op.Withdraw) { w.Script = []byte{1, 2, 3} },
		"":           func(w *op.Withdraw) { w.Amount = 100_000 },
	} {
		bad := request
		spoil(&bad)
		require.Equal(t, field, r.group.Ask(&bad).(*op.Error).Field)
	}
	r.shows(100_000, 0, 0)

	call := r.group.Call(&request)
	r.group.Step()
	require.Empty(t, r.chain.Mempool(), "nothing leaves before the record is durable")
	r.group.Crash()
	r.world.Run()
	done := call.Answer.(*op.Withdrawn)
	require.Len(t, r.chain.Mempool(), 1)
	r.shows(0, 70_000-done.Fee, 0)
	r.mine(chain.FinalDepth - 1)
	r.shows(0, 70_000-done.Fee, 0)
	r.mine(1)
	r.shows(70_000-done.Fee, 0, 0)

	require.Equal(t, done, r.group.Ask(&request))
	request.Amount++
	require.Equal(t, op.Conflict, r.group.Ask(&request).(*op.Error).Code)
	require.Empty(t, r.group.Keys(keyspace.PublishedTxs))
}

func TestReleasedCoinStaysSpent(t *testing.T) {
	r := funded(t, 100_000)
	tx, _ := r.signed(99_300, market)
	r.reserve("splice", Need{})
	require.NoError(t, r.chain.Submit(tx)) // by a peer: the wallet never published it
	r.mine(1)
	r.do(func() { r.w.Release("splice") })
	r.shows(0, 0, 0)

	r.chain.Hold(tx.TxIn[0].PreviousOutPoint)
	r.reorg(1)
	require.Nil(t, r.reserve("a", Need{}), "its spend is back in the mempool")
	r.shows(0, 100_000, 0)
	r.chain.Release(tx.TxIn[0].PreviousOutPoint)
	r.mine(keepDepth + 2)
	r.shows(0, 0, 0)

	r.pay(1000)
	r.mine(1)
	require.Len(t, r.group.Keys(keyspace.Coins), 1, "the old record is pruned")
	require.Len(t, r.group.Keys(keyspace.CoinParents), 1)
}

func TestReorgTakesAPaymentBack(t *testing.T) {
	r := funded(t)
	coin := r.foreignCoin()
	payment := chaintest.Spend(coin)
	payment.AddTxOut(wire.NewTxOut(90_000, r.address()))
	require.NoError(t, r.chain.Submit(payment))
	r.mine(2)
	r.reorg(2)
	r.mine(1)
	r.shows(0, 90_000, 0)
	r.group.Stop()
	r.reorg(2, chaintest.Spend(coin, 90_000))
	r.group.Restart()
	r.mine(chain.FinalDepth)
	r.shows(0, 0, 0)
}

func TestHazard38InputsComeBackOnceTheConflictIsFinal(t *testing.T) {
	r := funded(t, 100_000, 200_000)
	funding := r.foreignCoin()
	candidate, _ := r.signed(50_000, market, funding...)
	r.publish(candidate)
	child, _ := r.signed(50_000, market, chaintest.Out(candidate, 0)...)
	r.publish(child)
	require.Len(t, r.chain.Mempool(), 2)

	require.NoError(t, r.chain.Force(chaintest.Spend(funding, 90_000)))
	for range chain.FinalDepth {
		require.Nil(t, r.reserve("a", Need{}))
		r.mine(1)
	}
	r.shows(300_000, 0, 0)
	require.Empty(t, r.group.Keys(keyspace.PublishedTxs))
}

func TestSupersededTransactionReturnsIfItsSuccessorDies(t *testing.T) {
	r := funded(t, 100_000)
	foreign := r.foreignCoin()
	first, fee := r.signed(10_000, market)
	second, secondFee := r.signed(20_000, market, foreign...)
	r.chain.Hold(first.TxIn[0].PreviousOutPoint)
	r.publish(first)
	r.publish(second)
	r.group.Crash()
	r.mine(1)
	r.shows(0, 80_000-secondFee, 0)

	require.NoError(t, r.chain.Force(chaintest.Spend(foreign, 90_000)))
	r.mine(1)
	require.Equal(t, first.TxHash(), r.chain.Mempool()[0])
	r.shows(0, 90_000-fee, 0)
}

func TestTheChildOfAReplacedTransactionIsRefusedWithoutAWarning(t *testing.T) {
	r := funded(t, 100_000)
	var log strings.Builder
	r.w.Log = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	first, _ := r.signed(10_000, market)
	second, _ := r.signed(10_000, 20*market)
	r.chain.Hold(first.TxIn[0].PreviousOutPoint)
	paid := slices.IndexFunc(first.TxOut, func(out *wire.TxOut) bool { return out.Value == 10_000 })
	child := chaintest.Spend([]wire.OutPoint{{Hash: first.TxHash(), Index: uint32(paid)}}, 9_000)
	for _, tx := range []*wire.MsgTx{first, child, second} {
		r.publish(tx)
	}
	r.mine(1)
	require.Contains(t, log.String(), "missingorspent")
	require.NotContains(t, log.String(), "WARN")

	r.publish(chaintest.Spend([]wire.OutPoint{{Index: 1}}, 9_000))
	log.Reset()
	r.mine(1)
	require.Contains(t, log.String(), "WARN", "any other refusal")
}

func TestOnlyAnInputOfOursSupersedes(t *testing.T) {
	for name, ours := range map[string]bool{"a peer's coin": false, "a channel's funding": true} {
		t.Run(name, func(t *testing.T) {
			r := funded(t, 100_000)
			shared := r.foreignCoin()
			r.chain.Hold(shared...)
			first, fee := r.signed(90_000, market, shared...)
			second := chaintest.Spend(shared, 99_000) // it pays too little to enter the mempool
			r.publish(first)
			r.do(func() {
				if ours {
					r.w.Publish(second, shared...)
				} else {
					r.w.Publish(second)
				}
			})
			r.group.Crash()
			r.mine(1)
			if ours {
				r.shows(0, 0, 100_000)
			} else {
				r.shows(0, 10_000-fee, 0)
			}
		})
	}
}

func TestPublishAfterTheFact(t *testing.T) {
	r := funded(t, 100_000)
	winner, fee := r.signed(10_000, market)
	loser, _ := r.signed(20_000, market)
	require.NoError(t, r.chain.Submit(winner))
	r.mine(1)
	r.publish(winner)
	r.publish(loser)
	r.shows(0, 90_000-fee, 0)
	r.mine(2)
	require.Empty(t, r.group.Keys(keyspace.PublishedTxs))

	hopeless, _ := r.signed(10_000, market, wire.OutPoint{Index: 1})
	r.publish(hopeless)
	r.mine(giveUpAfter)
	require.Nil(t, r.reserve("a", Need{}))
	r.mine(1)
	r.shows(90_000-fee, 0, 0)
}

func TestSeedAloneFindsEveryCoin(t *testing.T) {
	r := funded(t)
	r.w.Gap = 3 * gapLimit
	for range 4 {
		for range 3*gapLimit - 1 {
			r.address() // never paid
		}
		r.pay(1000)
		r.mine(chain.FinalDepth)
	}
	r.shows(4000, 0, 0)
	restored := newRig(t, r.chain, func(w *Wallet) { w.Gap, w.Restored = r.w.Gap, true })
	require.Equal(t, r.view(), restored.view())

	// Another wallet on the same seed can run ahead, even within one block.
	var outputs []*wire.TxOut
	ahead := funded(t)
	for range 5 {
		for range gapLimit - 1 {
			ahead.address()
		}
		outputs = append([]*wire.TxOut{wire.NewTxOut(1000, ahead.address())}, outputs...)
		_, err := ahead.chain.Fund(outputs[0])
		require.NoError(t, err)
		ahead.mine(chain.FinalDepth)
	}
	fresh := funded(t)
	_, err := fresh.chain.Fund(outputs...)
	require.NoError(t, err)
	fresh.mine(1)
	fresh.shows(0, 5000, 0)
}

// Whatever crashes and reorgs come between, each answered withdrawal is paid exactly once, and the
// wallet agrees with the chain and with a wallet restored from the seed.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(20) {
		rng, r := rand.New(rand.NewPCG(seed, 1)), funded(t, 1e6, 2e6, 3e6)
		want := ln.Sat(6e6)
		var calls []*grouptest.Call
		for i := range 200 {
			switch n := rng.IntN(20); {
			case n < 3:
				calls = append(calls, r.group.Call(&op.Withdraw{Key: string(rune('A' + i)), Script: chaintest.Anyone, Amount: ln.Sat(1000 + rng.IntN(400_000))}))
			case n < 4:
				r.pay(500_000)
				want += 500_000
			case n < 8:
				r.chain.Mine(epoch)
			case n < 9:
				require.NoError(t, r.chain.Reorg(epoch, 1+rng.IntN(2)))
			case n < 11:
				r.group.CrashMidFlush()
			default:
				for range 3 {
					r.world.Turn()
				}
			}
		}
		r.mine(2 * chain.FinalDepth)
		paid := 0
		for _, call := range calls {
			if done, ok := call.Answer.(*op.Withdrawn); ok {
				record, _ := r.chain.Lookup(done.TxID)
				require.NotZero(t, record.Height, "seed %d", seed)
				want -= call.Request.(*op.Withdraw).Amount + done.Fee
				paid++
			}
		}
		require.Greater(t, paid, 3)
		r.shows(want, 0, 0)
		require.Equal(t, newRig(t, r.chain).view(), r.view(), "seed %d", seed)
	}
}

func BenchmarkFirstBlock(b *testing.B) {
	r := funded(b)
	block := r.chain.Block(1)
	for b.Loop() {
		r.do(func() { Load(r.group.Env(), keys.NewRing(keys.Seed{2}), r.chain.Source()).Connect(block) })
	}
}

func BenchmarkIdleBlock(b *testing.B) {
	r := funded(b, 1000, 2000)
	outputs := make([]*wire.TxOut, 5000)
	for i := range outputs {
		outputs[i] = wire.NewTxOut(1000, chaintest.Lock([]byte{byte(i), byte(i >> 8)}))
	}
	_, err := r.chain.Fund(outputs...)
	require.NoError(b, err)
	block := r.chain.Mine(epoch)
	for b.Loop() {
		r.w.state.Height = block.Height - 1
		r.w.Connect(block)
	}
}

func TestACoinReleasedFromAheadRestsUntilTheWalletCatchesUp(t *testing.T) {
	r := funded(t, 100_000)
	r.reserve("close", Need{})
	r.do(func() { r.w.ReleaseAt("close", r.w.Height()+chain.FinalDepth) })
	require.Nil(t, r.reserve("a", Need{}), "the next block may hold the spend that its owner saw")
	r.mine(1)
	require.Equal(t, []ln.Sat{100_000}, r.reserve("a", Need{}))
}
