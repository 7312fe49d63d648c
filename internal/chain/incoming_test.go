package chain

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

// countedPool is a server that has only a mempool.
type countedPool struct {
	txs        map[chainhash.Hash]*wire.MsgTx
	downloaded int
	down       bool
}

func (p *countedPool) add(script []byte) chainhash.Hash {
	tx := wire.NewMsgTx(2)
	tx.AddTxIn(&wire.TxIn{Sequence: uint32(p.downloaded + len(p.txs))})
	tx.AddTxOut(wire.NewTxOut(5000, script))
	p.txs[tx.TxHash()] = tx
	return tx.TxHash()
}

func (p *countedPool) batch(_ context.Context, calls ...*call) error {
	if p.down {
		return errors.New("down")
	}
	for _, c := range calls {
		switch result := c.result.(type) {
		case *[]chainhash.Hash:
			*result = slices.Collect(maps.Keys(p.txs))
		case *Hex:
			var raw bytes.Buffer
			c.err = p.txs[c.params[0].(chainhash.Hash)].Serialize(&raw)
			*result = raw.Bytes()
			p.downloaded++
		}
	}
	return nil
}

func TestAScanDownloadsEachTransactionOnceAndForgetsWhatHasLeft(t *testing.T) {
	pool, script := &countedPool{txs: map[chainhash.Hash]*wire.MsgTx{}}, append([]byte{0, 20}, make([]byte, 20)...)
	paying, other := pool.add(script), pool.add([]byte{0x51})
	known, err := scanMempool(t.Context(), pool, nil)
	require.NoError(t, err)
	require.Equal(t, map[chainhash.Hash][]Incoming{paying: {{wire.OutPoint{Hash: paying}, script, 5000}}, other: nil}, known)

	pool.down = true
	known, err = scanMempool(t.Context(), pool, known)
	require.Error(t, err)

	pool.down = false
	delete(pool.txs, paying)
	replacement := pool.add(script)
	known, err = scanMempool(t.Context(), pool, known)
	require.NoError(t, err)
	require.ElementsMatch(t, []chainhash.Hash{other, replacement}, slices.Collect(maps.Keys(known)))
	require.Equal(t, 3, pool.downloaded)
}
