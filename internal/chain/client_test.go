package chain_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/simchain"
)

const (
	worth    = 1_000_000
	patience = time.Minute
)

var epoch = time.Unix(1_700_000_000, 0)

func await[T any](t *testing.T, ch <-chan T) T {
	t.Helper()
	select {
	case v := <-ch:
		return v
	case <-time.After(patience):
		require.FailNow(t, "no callback")
		panic("unreachable")
	}
}

// callback returns a function that passes its argument to a channel with room for n.
func callback[T any](n int) (func(T), chan T) {
	ch := make(chan T, n)
	return func(v T) { ch <- v }, ch
}

func next(t *testing.T, s chain.Source, after chain.Cursor) *chain.Block {
	t.Helper()
	deliver, ch := callback[*chain.Block](1)
	s.Next(after, deliver)
	return await(t, ch)
}

func outputs(t *testing.T, s chain.Source, outpoints ...wire.OutPoint) []chain.Output {
	t.Helper()
	done, ch := callback[[]chain.Output](1)
	s.Outputs(outpoints, done)
	return await(t, ch)
}

func mempool(t *testing.T, s chain.Source, outpoints ...wire.OutPoint) (ids []chainhash.Hash) {
	t.Helper()
	done, ch := callback[[]*wire.MsgTx](1)
	s.Mempool(outpoints, done)
	for _, tx := range await(t, ch) {
		ids = append(ids, tx.TxHash())
	}
	return ids
}

func broadcast(t *testing.T, s chain.Source, tx *wire.MsgTx) error {
	t.Helper()
	done, ch := callback[error](1)
	s.Broadcast(tx, done)
	return await(t, ch)
}

func dial(t *testing.T, cfg chain.Config) *chain.Client {
	cfg.Poll = 5 * time.Millisecond
	c, err := chain.Dial(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// rig is a served chain that counts its calls, and can be taken away or swapped.
type rig struct {
	*simchain.Chain
	url     string
	coins   []wire.OutPoint
	handler atomic.Pointer[http.Handler]
	refused atomic.Int32

	mu   sync.Mutex
	seen bytes.Buffer
}

func newRig(t *testing.T, coins int) *rig {
	r := &rig{Chain: simchain.New(epoch)}
	var err error
	r.coins, err = r.Fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(worth, chaintest.Anyone)}, coins)...)
	require.NoError(t, err)
	r.Mine(epoch)
	r.serve(r.Chain)
	s := httptest.NewServer(r)
	t.Cleanup(s.Close)
	r.url = s.URL
	return r
}

func (r *rig) serve(c *simchain.Chain) {
	h := simchain.NewServer(c, simchain.ServerConfig{})
	r.handler.Store(&h)
}

func (r *rig) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	h := r.handler.Load()
	if h == nil {
		r.refused.Add(1)
		panic(http.ErrAbortHandler)
	}
	body, _ := io.ReadAll(req.Body)
	req.Body = io.NopCloser(bytes.NewReader(body))
	r.mu.Lock()
	r.seen.Write(body)
	r.mu.Unlock()
	(*h).ServeHTTP(w, req)
}

func (r *rig) calls(method string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return strings.Count(r.seen.String(), `"`+method+`"`)
}

func TestDialNamesWhatIsWrong(t *testing.T) {
	s := httptest.NewServer(simchain.NewServer(simchain.New(epoch), simchain.ServerConfig{User: "u", Password: "hunter2"}))
	defer s.Close()
	for _, test := range []struct {
		cfg  chain.Config
		want string
	}{
		{chain.Config{URL: "u:hunter2@localhost:8332"}, "chain url"},
		{chain.Config{URL: s.URL, Fees: "NaN"}, "chain fees"},
		{chain.Config{URL: s.URL, Fees: "0.5"}, "chain fees"},
		{chain.Config{URL: s.URL, User: "v", Password: "hunter2"}, "user name or password"},
	} {
		_, err := chain.Dial(t.Context(), test.cfg)
		require.ErrorContains(t, err, test.want)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestFeeRates(t *testing.T) {
	r := newRig(t, 1)
	fixed := dial(t, chain.Config{URL: r.url, Fees: " 2.5 "})
	require.Equal(t, *chaincfg.RegressionNetParams.GenesisHash, fixed.Genesis())
	for _, fees := range []string{"", "estimatefee"} {
		r.SetFeeRate(1251)
		c := dial(t, chain.Config{URL: r.url, Fees: fees})
		require.Equal(t, ln.FeeRate(1251), c.FeeRate())
		r.SetFeeRate(100)
		require.Eventually(t, func() bool { return c.FeeRate() == ln.MinFeeRate }, patience, time.Millisecond)
	}
	require.Equal(t, ln.FeeRate(625), fixed.FeeRate())
}

func TestNodesShareDownloadsAndLookUps(t *testing.T) {
	const nodes = 300
	r := newRig(t, 450)
	c := dial(t, chain.Config{URL: r.url})
	deliver, blocks := callback[*chain.Block](nodes)
	done, answers := callback[[]chain.Output](nodes)
	for range nodes {
		c.Next(c.Tip(), deliver)
		c.Outputs(r.coins, done)
	}
	for range nodes {
		require.Equal(t, r.Output(r.coins[449]), await(t, answers)[449])
	}
	old := r.Tip()
	require.NoError(t, r.Submit(chaintest.Spend(r.coins[:1], worth/2)))
	r.Mine(epoch)
	first := next(t, c, old)
	for range nodes {
		require.Same(t, first, await(t, blocks))
	}
	require.Equal(t, []chain.Output{{}, r.Output(r.coins[1])}, outputs(t, c, r.coins[:2]...))
	require.Equal(t, 1, r.calls("getblock"))
	require.Equal(t, len(r.coins)+1, r.calls("gettxout"), "only the spent one is asked for again")
}

func TestMempoolFindsEachSpenderOnce(t *testing.T) {
	r := newRig(t, 3)
	c := dial(t, chain.Config{URL: r.url})
	tx := chaintest.Spend(r.coins[:2], worth)
	require.NoError(t, r.Submit(tx))
	for _, s := range []chain.Source{c, r.Source()} {
		require.Equal(t, []chainhash.Hash{tx.TxHash()}, mempool(t, s, r.coins...))
		require.Empty(t, mempool(t, s, r.coins[2]))
	}
	require.Equal(t, 1, r.calls("getrawtransaction"))
}

func TestNextAcrossReorgs(t *testing.T) {
	r := newRig(t, 1)
	fork := r.Tip()
	r.Mine(epoch)
	stale := r.Mine(epoch).Cursor
	running := dial(t, chain.Config{URL: r.url})
	require.Equal(t, stale, next(t, running, next(t, running, fork).Cursor).Cursor)
	require.NoError(t, r.Reorg(epoch, 2))

	for _, s := range []chain.Source{running, dial(t, chain.Config{URL: r.url}), r.Source()} {
		b := next(t, s, stale)
		require.Equal(t, r.Block(fork.Height+1).Cursor, b.Cursor)
		require.Equal(t, r.Tip(), next(t, s, next(t, s, b.Cursor).Cursor).Cursor)
		require.Equal(t, r.Block(8).Cursor, next(t, s, chain.Cursor{Height: 7}).Cursor)
	}
	unknown := chain.Cursor{Height: 50, Hash: chainhash.Hash{1}}
	require.Equal(t, r.Block(49).Cursor, next(t, running, unknown).Cursor, "all that was not final is read again")
}

func TestWaitsOutAnAbsentServer(t *testing.T) {
	r := newRig(t, 1)
	c := dial(t, chain.Config{URL: r.url})
	r.handler.Store(nil)
	parent := chaintest.Spend(r.coins, worth-1000)
	child := chaintest.Spend(chaintest.Out(parent, 0), worth-2000)
	deliver, blocks := callback[*chain.Block](1)
	done, answers := callback[[]chain.Output](1)
	sent, results := callback[error](3)
	c.Next(c.Tip(), deliver)
	c.Outputs(r.coins, done)
	for _, tx := range []*wire.MsgTx{parent, child, parent} {
		c.Broadcast(tx, sent)
	}
	require.Eventually(t, func() bool { return r.refused.Load() > 5 }, patience, time.Millisecond)
	r.Mine(epoch)
	r.serve(r.Chain)

	require.Equal(t, r.Tip(), await(t, blocks).Cursor)
	require.Equal(t, 2, await(t, answers)[0].Confirmations)
	for range 3 {
		require.NoError(t, await(t, results))
	}
	require.Equal(t, 2, r.calls("sendrawtransaction"))
	r.Mine(epoch)
	require.NoError(t, broadcast(t, c, child), "already mined")
	require.ErrorContains(t, broadcast(t, c, chaintest.Spend(r.coins, 1000)), "missingorspent")
}

func TestIgnoresAServerThatWentBack(t *testing.T) {
	r, behind := newRig(t, 1), newRig(t, 1)
	require.NoError(t, r.Submit(chaintest.Spend(r.coins, worth/2)))
	r.Mine(epoch)
	c := dial(t, chain.Config{URL: r.url})
	r.serve(behind.Chain)
	done, answers := callback[[]chain.Output](1)
	c.Outputs(r.coins, done)
	polls := r.calls("getbestblockhash")
	require.Eventually(t, func() bool { return r.calls("getbestblockhash") > polls+8 }, patience, time.Millisecond)
	require.Equal(t, r.Tip(), c.Tip())
	r.serve(r.Chain)
	require.False(t, await(t, answers)[0].Unspent)
}

func TestAnswerFromAnotherTipIsNotTaken(t *testing.T) {
	r := newRig(t, 1)
	c, honest := dial(t, chain.Config{URL: r.url}), *r.handler.Load()
	var once sync.Once
	var hasty http.Handler = http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if r.calls("gettxout") > 0 {
			once.Do(func() { r.Mine(epoch) })
		}
		honest.ServeHTTP(w, req)
	})
	r.handler.Store(&hasty)
	old := c.Tip()
	outputs(t, c, r.coins...)
	next(t, c, old)
	require.Equal(t, 2, outputs(t, c, r.coins...)[0].Confirmations, "the new block counts once")
}

// Block i spends coin i. Blocks and answers go into one queue, as they do in a state machine, while
// the chain moves under the client.
func TestAnswersAreNeverStalerThanBlocks(t *testing.T) {
	r := newRig(t, 60)
	c, start := dial(t, chain.Config{URL: r.url}), r.Tip()
	post, events := callback[any](2)
	read := func(after chain.Cursor) { c.Next(after, func(b *chain.Block) { post(b) }) }
	ask := func() { c.Outputs(r.coins, func(o []chain.Output) { post(o) }) }
	read(start)
	ask()
	for mined, delivered := 0, 0; delivered < len(r.coins); {
		switch event := await(t, events).(type) {
		case *chain.Block:
			delivered++
			read(event.Cursor)
		case []chain.Output:
			spent := slices.IndexFunc(append(event, chain.Output{Unspent: true}), func(o chain.Output) bool { return o.Unspent })
			require.GreaterOrEqual(t, spent, delivered)
			for _, o := range event[spent:] {
				require.Equal(t, spent+1, o.Confirmations, "one answer describes one moment")
			}
			ask()
			if mined < len(r.coins) {
				require.NoError(t, r.Submit(chaintest.Spend(r.coins[mined:mined+1], worth/2)))
				r.Mine(epoch)
				mined++
			}
		}
	}
}

func TestHazard39FateFollowsReorgs(t *testing.T) {
	r := newRig(t, 1)
	tx, rival := chaintest.Spend(r.coins, worth-1000), chaintest.Spend(r.coins, worth-2000)
	var fate chain.Fate
	at := r.Tip()
	follow := func() (changes int) {
		for at != r.Tip() {
			b := next(t, r.Source(), at)
			if at = b.Cursor; fate.Apply(b, tx.TxHash(), tx) {
				changes++
			}
		}
		return changes
	}
	require.NoError(t, r.Submit(tx))
	r.Mine(epoch)
	r.Mine(epoch)
	require.Equal(t, 1, follow())
	require.Equal(t, chain.Fate{ConfirmedAt: at.Height - 1}, fate)
	require.False(t, fate.Final(at.Height))

	require.NoError(t, r.Reorg(epoch, 2, rival))
	require.Equal(t, 2, follow())
	require.Equal(t, chain.Fate{ConflictAt: at.Height}, fate)
	require.False(t, fate.Final(at.Height+1))
	require.True(t, fate.Final(at.Height+2))

	require.NoError(t, r.Reorg(epoch, 1, tx))
	follow()
	require.Equal(t, chain.Fate{ConfirmedAt: at.Height}, fate)
}
