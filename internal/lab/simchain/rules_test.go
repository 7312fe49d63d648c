package simchain

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
)

const worth = 10_000_000

var (
	epoch = time.Unix(1_700_000_000, 0)
	spend = chaintest.Spend
	out   = chaintest.Out
)

// fund mines n coins of the same worth.
func fund(t testing.TB, c *Chain, n int, script []byte) []wire.OutPoint {
	coins, err := c.Fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(worth, script)}, n)...)
	require.NoError(t, err)
	c.Mine(epoch)
	return coins
}

func submit(t testing.TB, c *Chain, txs ...*wire.MsgTx) {
	t.Helper()
	for _, tx := range txs {
		require.NoError(t, c.Submit(tx))
	}
}

func TestRefusesWhatBitcoinRefuses(t *testing.T) {
	c := New(epoch)
	coin := fund(t, c, 1, chaintest.Anyone)
	drop := []byte{txscript.OP_DROP, txscript.OP_TRUE}
	dropCoin := fund(t, c, 1, chaintest.Lock(drop))[0]
	for _, test := range []struct {
		name, reason string
		consensus    bool
		spoil        func(tx *wire.MsgTx)
	}{
		{"no outputs", "bad-txns", true, func(tx *wire.MsgTx) { tx.TxOut = nil }},
		{"negative output", "bad-txns", true, func(tx *wire.MsgTx) { tx.TxOut[0].Value = -1 }},
		{"inflation", "bad-txns-inputs", true, func(tx *wire.MsgTx) { tx.TxOut[0].Value = worth + 1 }},
		{"same input twice", "duplicate", true, func(tx *wire.MsgTx) { tx.AddTxIn(tx.TxIn[0]) }},
		{"unknown input", "missingorspent", true, func(tx *wire.MsgTx) { tx.TxIn[0].PreviousOutPoint.Index = 77 }},
		{"spent input", "missingorspent", true, func(tx *wire.MsgTx) { tx.TxIn[0].PreviousOutPoint = out(c.Block(1).Txs[0].MsgTx, 0)[0] }},
		{"young coinbase", "maturity", true, func(tx *wire.MsgTx) { tx.TxIn[0].PreviousOutPoint = out(c.Block(50).Txs[0].MsgTx, 0)[0] }},
		{"loose coinbase", "coinbase", true, func(tx *wire.MsgTx) { *tx = *c.Block(5).Txs[0].Copy(); tx.LockTime = 1 }},
		{"wrong witness script", "script-verify", true, func(tx *wire.MsgTx) { tx.TxIn[0].Witness[0] = []byte{txscript.OP_2} }},
		{"no witness", "script-verify", true, func(tx *wire.MsgTx) { tx.TxIn[0].Witness = nil }},
		{"locked by height", "non-final", true, func(tx *wire.MsgTx) { tx.LockTime = uint32(c.Tip().Height + 1) }},
		{"locked by time", "non-final", true, func(tx *wire.MsgTx) { tx.LockTime = uint32(epoch.Unix() + 3600) }},
		{"relative lock", "non-BIP68-final", true, func(tx *wire.MsgTx) { tx.TxIn[0].Sequence = 100 }},
		{"dust", "dust", false, func(tx *wire.MsgTx) { tx.TxOut[0].Value = 329 }},
		{"too cheap", "min relay fee", false, func(tx *wire.MsgTx) { tx.TxOut[0].Value = worth - 95 }},
		{"version 4", "version", false, func(tx *wire.MsgTx) { tx.Version = 4 }},
		{"bare script", "non-standard", false, func(tx *wire.MsgTx) { tx.TxOut[0].PkScript = drop }},
		{"over 400,000 weight", "weight", false, func(tx *wire.MsgTx) { tx.TxOut = spend(nil, slices.Repeat([]int64{330}, 2400)...).TxOut }},
		{"large witness item", "bad-witness-nonstandard", false, func(tx *wire.MsgTx) {
			tx.TxIn[0] = &wire.TxIn{PreviousOutPoint: dropCoin, Witness: wire.TxWitness{make([]byte, 81), drop}}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			tx := spend(coin, worth-1000)
			test.spoil(tx)
			require.ErrorContains(t, c.Submit(tx), test.reason)
			_, _, err := c.check(tx, asMiner)
			require.Equal(t, test.consensus, err != nil, "a miner's verdict: %v", err)
			require.Empty(t, c.Mempool())
		})
	}
	submit(t, c, spend(coin, 330, worth-330-139))
}

// signedSpend spends coins of secret's, signing as if each were worth amount.
func signedSpend(coins []wire.OutPoint, secret curve.Scalar, amount ln.Sat) *wire.MsgTx {
	tx, key := spend(coins, int64(len(coins))*(worth-1000)), curve.Public(secret)
	h := bolt3.NewHasher(tx)
	for i, in := range tx.TxIn {
		in.Witness = bolt3.KeyWitness(key, curvetest.Sign(secret, h.SigHash(i, bolt3.KeyScriptCode(key), amount)))
	}
	return tx
}

func TestChecksEverySignature(t *testing.T) {
	c, secret := New(epoch), curve.Scalar{31: 7}
	coins := fund(t, c, 20, bolt3.KeyOutput(curve.Public(secret)))
	good, bad := signedSpend(coins, secret, worth), signedSpend(coins, secret, worth+1)
	for i := range coins {
		tx := good.Copy()
		tx.TxIn[i] = bad.TxIn[i]
		require.ErrorContains(t, c.Force(tx), "script-verify", "input %d", i)
	}
	submit(t, c, good)
}

func BenchmarkCheck600Signatures(b *testing.B) {
	c, secret := New(epoch), curve.Scalar{31: 7}
	tx := signedSpend(fund(b, c, 600, bolt3.KeyOutput(curve.Public(secret))), secret, worth)
	for b.Loop() {
		_, _, err := c.check(tx, asRelay)
		require.NoError(b, err)
	}
}

func TestTimelocksEndOnTheRightBlock(t *testing.T) {
	const delay = 5
	for name, lock := range map[string]func(*wire.MsgTx){
		"absolute": func(tx *wire.MsgTx) { tx.LockTime = StartHeight + delay },
		"relative": func(tx *wire.MsgTx) { tx.TxIn[0].Sequence = delay },
	} {
		c := New(epoch)
		tx := spend(fund(t, c, 1, chaintest.Anyone), worth-1000)
		lock(tx)
		for range delay - 1 {
			require.Error(t, c.Submit(tx), name)
			c.Mine(epoch)
		}
		submit(t, c, tx)
	}

	c := New(epoch)
	tx := spend(fund(t, c, 1, chaintest.Anyone), worth-1000)
	tx.TxIn[0].Sequence = wire.SequenceLockTimeIsSeconds | 2
	for range 6 { // the median of eleven
		require.ErrorContains(t, c.Submit(tx), "non-BIP68-final")
		c.Mine(epoch.Add(time.Hour))
	}
	submit(t, c, tx)
	child := spend(out(tx, 0), worth-2000)
	child.TxIn[0].Sequence = 1
	require.ErrorContains(t, c.Submit(child), "non-BIP68-final")
}

func TestScriptTimelocks(t *testing.T) {
	for _, opcode := range []byte{txscript.OP_CHECKSEQUENCEVERIFY, txscript.OP_CHECKLOCKTIMEVERIFY} {
		c, script := New(epoch), []byte{txscript.OP_2, opcode}
		tx := spend(fund(t, c, 1, chaintest.Lock(script)), worth-1000)
		c.Mine(epoch)
		tx.TxIn[0].Witness = wire.TxWitness{script}
		tx.LockTime, tx.TxIn[0].Sequence = 1, 1
		require.ErrorContains(t, c.Force(tx), "script-verify")
		tx.LockTime, tx.TxIn[0].Sequence = 2, 2
		submit(t, c, tx)
	}
}

func TestReplacement(t *testing.T) {
	c := New(epoch)
	coins := fund(t, c, 2, chaintest.Anyone)
	first := spend(coins[:1], worth-1000)
	first.TxIn[0].Sequence = wire.MaxTxInSequenceNum // no signal is needed
	child, stranger := spend(out(first, 0), worth-6000), spend(coins[1:], worth-1000)
	submit(t, c, first, first, child, stranger)

	for reason, tx := range map[string]*wire.MsgTx{
		"what it evicts":        spend(coins[:1], worth-6095),
		"feerate is no higher":  spend(coins[:1], append(slices.Repeat([]int64{1000}, 30), worth-40_000)...),
		"adds-unconfirmed":      spend(append(out(stranger, 0), coins[0]), worth),
		"spends-conflicting-tx": spend(append(out(child, 0), coins[0]), worth),
	} {
		err := c.Submit(tx)
		require.ErrorContains(t, err, reason)
		require.True(t, chain.HasCode(err, chain.CodeRejected))
	}
	second := spend(coins[:1], worth-6096)
	submit(t, c, second)
	require.Len(t, c.Mempool(), 2)
	require.Equal(t, []Record{
		{Tx: first.Copy(), ID: first.TxHash(), Fee: 1000, Valid: true},
		{Tx: second.Copy(), ID: second.TxHash(), Fee: 6096, Valid: true, InMempool: true},
	}, c.Spenders(coins[0]))

	c.Mine(epoch)
	require.False(t, c.Spenders(coins[0])[0].Valid)
	require.True(t, chain.HasCode(c.Submit(second), chain.CodeAlreadyInChain))
	require.True(t, chain.HasCode(c.Submit(first), chain.CodeVerify))
}

func TestMempoolLimits(t *testing.T) {
	c := New(epoch)
	coins := fund(t, c, maxEvictions+1, chaintest.Anyone)
	for i := range coins {
		submit(t, c, spend(coins[i:i+1], worth-1000))
	}
	require.ErrorContains(t, c.Submit(spend(coins, worth)), "too many potential replacements")

	last := spend(coins[1:], worth)
	for i := range int64(maxFamily) {
		submit(t, c, last)
		last = spend(out(last, 0), worth-1000*(i+1))
	}
	require.ErrorContains(t, c.Submit(last), "ancestors")

	parent := spend(coins[:1], slices.Repeat([]int64{5000}, maxFamily)...)
	submit(t, c, parent)
	for i := range uint32(maxFamily - 1) {
		submit(t, c, spend(out(parent, i), 4000))
	}
	require.ErrorContains(t, c.Submit(spend(out(parent, maxFamily-1), 4000)), "descendants")
	submit(t, c, spend(out(parent, 0), 3000)) // a replacement takes its victim's place
}
