package electrum

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

func TestALargeClaimDoesNotWaitForManySmallOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		small := w.fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(4000, output(0).PkScript)}, 100)...)
		large := w.fund(output(0), output(0))
		w.mine(1)
		w.cfg.Servers = w.cfg.Servers[:1]
		w.delay(independent, "broadcast", 300*time.Millisecond)
		w.start()
		defer w.stop()
		for _, at := range small {
			w.client.Broadcast(spend(at, 0, 3000), nil)
		}
		parent := spend(large[0], 0, 90_000)
		child := spend(wire.OutPoint{Hash: parent.TxHash()}, 1, 180_000)
		child.AddTxIn(spend(large[1], 0, 0).TxIn[0])
		w.client.Broadcast(parent, nil)
		w.client.Broadcast(child, nil)
		time.Sleep(2 * time.Second)
		require.Contains(w, w.sim.Mempool(), child.TxHash())
		time.Sleep(time.Minute)
		require.Len(w, w.sim.Mempool(), len(small)+2)
	})
}
