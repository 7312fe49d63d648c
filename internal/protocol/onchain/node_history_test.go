package onchain_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lengthenHistory puts rows of unrelated HTLCs before those that the hub keeps of the payee's channel.
func (w *town) lengthenHistory(rows int) {
	g := w.payee.Far.Shard()
	keys := g.Keys(string(binary.BigEndian.AppendUint64([]byte("H"), uint64(w.payee.Far.Alias))))
	require.NotEmpty(w.t, keys)
	// A received HTLC's row in format 4: a hash, an expiry and its first commitment. Its kind sorts before today's.
	first, row := keys[0][:len(keys[0])-1]+"\x01", make([]byte, 32+2)
	for i := range rows {
		g.Env().Put(binary.BigEndian.AppendUint64([]byte(first), uint64(i)), row)
	}
	g.Step()
	g.Commit()
}

func TestALongHistoryIsSearchedInSlices(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	cheat := w.revoke()[0].Tx
	w.lengthenHistory(30_000)
	w.force(cheat)
	require.Len(t, w.Chain.Mempool(), 2, "one step takes the balances, and does not read as far as the HTLCs")
	// Each leader gets on with it, however short its time.
	for range 10 {
		w.hub.Crash()
		w.Run()
	}
	require.Len(t, w.Chain.Mempool(), 4)
	w.punished(cheat)
}

func TestTheSearchOfALongHistoryNeedsNoEvent(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	cheat := w.revoke()[0].Tx
	w.lengthenHistory(30_000)
	w.force(cheat)
	w.Advance(time.Second)
	require.Len(t, w.Chain.Mempool(), 4)
}
