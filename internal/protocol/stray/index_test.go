package stray

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
)

type memory struct {
	group.Store
	values map[string][]byte
}

func (m memory) Put(key, value []byte) { m.values[string(key)] = value }
func (m memory) Delete(key []byte)     { delete(m.values, string(key)) }

func (m memory) Scan(_, _ []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		visit([]byte(key), bytes.Clone(m.values[key]))
	}
}

// unspent maps each output that the index should know to whether it is a commitment's own.
type unspent map[wire.OutPoint]bool

// randomBlock closes some channels and spends some outputs, a part of them by HTLC transactions.
func randomBlock(random *rand.Rand, height int32, open unspent, closes int) *chain.Block {
	b := &wire.MsgBlock{}
	pay := func(in *wire.TxIn, lockTime uint32, outputs int) *wire.MsgTx {
		tx := &wire.MsgTx{TxIn: []*wire.TxIn{in}, LockTime: lockTime}
		for range outputs {
			tx.AddTxOut(wire.NewTxOut(1000+random.Int64N(1e9), bolt3.ScriptOutput([]byte{byte(random.IntN(5))})))
		}
		b.Transactions = append(b.Transactions, tx)
		return tx
	}
	for range closes {
		tx := pay(&wire.TxIn{Sequence: 0x80<<24 | random.Uint32N(1<<24)}, 0x20<<24, 1+random.IntN(4))
		for i := range tx.TxOut {
			open[wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)}] = true
		}
	}
	for _, at := range slices.SortedFunc(maps.Keys(open), func(a, b wire.OutPoint) int { return bytes.Compare([]byte(a.String()), []byte(b.String())) }) {
		if random.IntN(4) > 0 {
			continue
		}
		witness := make(wire.TxWitness, 3+2*random.IntN(2))
		staged := len(witness) == 5
		if staged {
			witness[4] = new(bolt3.Keys).HTLCScript(bolt3.HTLC{Offered: true})
		}
		tx := pay(&wire.TxIn{PreviousOutPoint: at, Witness: witness}, 0, 1)
		if open[at] && staged {
			open[wire.OutPoint{Hash: tx.TxHash()}] = false
		}
		delete(open, at)
	}
	return chain.NewBlock(height, b)
}

func TestTheIndexHoldsJustTheUnspentOutputsThroughReorgsAndRestarts(t *testing.T) {
	for seed := range uint64(20) {
		random, store := rand.New(rand.NewPCG(seed, 0)), memory{values: map[string][]byte{}}
		x, after := Open(store, 0), []unspent{{}}
		for step := range 200 {
			if random.IntN(5) == 0 {
				after = after[:max(1, len(after)-1-random.IntN(2))]
			}
			open, height := maps.Clone(after[len(after)-1]), int32(len(after))
			x.Connect(randomBlock(random, height, open, min(random.IntN(3), max(0, 100-step))), func(chainhash.Hash) bool { return false }, nil)
			after = append(after, open)
			if random.IntN(10) == 0 {
				x = Open(store, height)
			}
			got := unspent{}
			for n := range byte(5) {
				script := ScriptOf([]byte{n})
				for _, c := range x.Paying(script) {
					for _, o := range c.Outputs {
						if o.Script == script && o.SpentAt == 0 {
							got[o.OutPoint] = o.OutPoint.Hash == c.TxID
						}
					}
				}
			}
			require.Equal(t, open, got, "seed %d, step %d", seed, step)
		}
		require.True(t, x.Empty(), "seed %d", seed)
		require.Empty(t, store.values)
	}
}
