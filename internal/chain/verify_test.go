package chain_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func flipLastBit(_ string, raw []byte) []byte {
	raw[len(raw)-1] ^= 1
	return raw
}

// corruptFirst returns a Fault that spoils the first n answers to a method, and a count of those still to come.
func corruptFirst(n int32, method string, spoil func([]byte) []byte) (chaintest.Fault, *atomic.Int32) {
	left := new(atomic.Int32)
	left.Store(n)
	return chaintest.Fault{Corrupt: func(called string, raw []byte) []byte {
		if called != method {
			return raw
		}
		if spoilt := spoil(slices.Clone(raw)); !bytes.Equal(spoilt, raw) && left.Add(-1) >= 0 {
			return spoilt
		}
		return raw
	}}, left
}

func TestACorruptBlockIsFetchedAgain(t *testing.T) {
	for name, mutate := range map[string]func(*wire.MsgBlock){
		"an amount":             func(b *wire.MsgBlock) { b.Transactions[1].TxOut[0].Value ^= 1 << 30 },
		"an outpoint":           func(b *wire.MsgBlock) { b.Transactions[1].TxIn[0].PreviousOutPoint.Hash[0] ^= 1 },
		"a witness":             func(b *wire.MsgBlock) { b.Transactions[1].TxIn[0].Witness[0][0] ^= 1 },
		"a missing transaction": func(b *wire.MsgBlock) { b.Transactions = b.Transactions[:2] },
		"no transactions":       func(b *wire.MsgBlock) { b.Transactions = nil },
		"a repeated tail":       func(b *wire.MsgBlock) { b.Transactions = append(b.Transactions, b.Transactions[2]) },
		"the header":            func(b *wire.MsgBlock) { b.Header.Nonce++ },
		"no witnesses": func(b *wire.MsgBlock) {
			for _, tx := range b.Transactions {
				tx.TxIn[0].Witness = nil
			}
		},
	} {
		// A reader that is behind gets all but its first block in batches.
		for path, around := range map[string]int{"alone": 0, "in a batch": 3} {
			t.Run(name+" "+path, func(t *testing.T) {
				r := newRig(t, 2)
				f, at := chaintest.NewFaulty(t, r.url), r.Tip()
				fault, left := corruptFirst(2, "getblock", func(raw []byte) []byte {
					var b wire.MsgBlock
					var out bytes.Buffer
					if assert.NoError(t, b.Deserialize(bytes.NewReader(raw))) && len(b.Transactions) == 3 {
						mutate(&b)
					}
					assert.NoError(t, b.Serialize(&out))
					return out.Bytes()
				})
				f.Set(fault)
				r.mine(around)
				require.NoError(t, r.Submit(chaintest.Spend(r.coins[:1], worth/2)))
				require.NoError(t, r.Submit(chaintest.Spend(r.coins[1:], worth/2)))
				r.mine(1 + around)
				for c := dial(t, chain.Config{URL: f.URL}); at != r.Tip(); {
					got := next(t, c, at)
					require.Equal(t, wtxids(r.Block(got.Height)), wtxids(got))
					at = got.Cursor
				}
				require.Negative(t, left.Load())
			})
		}
	}
}

func wtxids(b *chain.Block) (ids []chainhash.Hash) {
	for _, tx := range b.Txs {
		ids = append(ids, tx.WitnessHash())
	}
	return ids
}

func TestABlockIsNotRefusedForOurSlowClock(t *testing.T) {
	r := newRig(t, 1)
	at := r.Tip()
	r.Mine(time.Now().Add(24 * time.Hour))
	require.Equal(t, r.Tip(), next(t, dial(t, chain.Config{URL: r.url}), at).Cursor)
}

func TestACorruptHeaderDoesNotMoveTheForkPoint(t *testing.T) {
	r := newRig(t, 1)
	fork := r.Tip()
	r.mine(2)
	lost := r.Tip()
	require.NoError(t, r.Reorg(epoch, 2))
	f := chaintest.NewFaulty(t, r.url)
	fault, _ := corruptFirst(1, "getblockheader", func(raw []byte) []byte {
		copy(raw[4:], r.Block(fork.Height + 1).Hash[:]) // as if only the last block were lost
		return raw
	})
	f.Set(fault)
	require.Equal(t, fork.Hash, next(t, dial(t, chain.Config{URL: f.URL}), lost).Prev)
}

func TestACorruptTransactionOfTheMempoolIsFetchedAgain(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"changed":   func(raw []byte) []byte { return flipLastBit("", raw) },
		"cut short": func(raw []byte) []byte { return raw[:20] },
	} {
		r := newRig(t, 1)
		f, tx := chaintest.NewFaulty(t, r.url), chaintest.Spend(r.coins, worth/2)
		require.NoError(t, r.Submit(tx))
		fault, _ := corruptFirst(2, "getrawtransaction", spoil)
		f.Set(fault)
		require.Equal(t, []chainhash.Hash{tx.TxHash()}, mempool(t, dial(t, chain.Config{URL: f.URL}), r.coins...), name)
	}
}
