package onchain

import (
	"cmp"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/money/sweep"
)

// pin has Alice publish her cheap commitment with all the descendants that the mempool allows, and Bob close.
func pin(t *testing.T, windowed bool) (*world, *payment) {
	w := newWorld(t)
	w.feeRate, w.windowed = 300, windowed
	coins, err := w.chain.Fund(wire.NewTxOut(100_000, chaintest.Anyone))
	require.NoError(t, err)
	w.mine(1)
	p := w.alice.offer(900_000, 18).reveal()
	w.alice.hold, w.alice.offline = true, true
	w.alice.start(w.alice.latest())
	alice := &pass{Monitor: w.alice.closer}
	d := alice.draft(0, &alice.snap.Ours)
	require.NoError(t, w.chain.Submit(d.tx))

	left := int64(100_000)
	tx := chaintest.Spend(coins, left)
	anchor, _ := d.anchorClaim()
	tx.AddTxIn(&wire.TxIn{PreviousOutPoint: anchor.OutPoint})
	sweep.Sign(alice.cfg.Curve, tx, bolt3.NewHasher(tx), 1, anchor)
	for range 24 {
		require.NoError(t, w.chain.Submit(tx))
		left -= 120
		tx = chaintest.Spend(chaintest.Out(tx, 0), left)
	}
	w.bob.censor = func(tx *wire.MsgTx) bool { return w.chain.Submit(tx) != nil }
	w.bob.close()
	return w, p
}

func TestACloseThatTheMempoolRefusesHasAnAlarm(t *testing.T) {
	w := newWorld(t)
	var commitment *wire.MsgTx
	w.bob.censor = func(tx *wire.MsgTx) bool { commitment = cmp.Or(commitment, tx); return true }
	w.bob.close()
	w.mine(heldUpAfter - 1)
	require.False(t, w.bob.status.HeldUp)
	w.mine(1)
	require.True(t, w.bob.status.HeldUp)
	w.bob.closer.Overhear(commitment)
	w.bob.act()
	require.False(t, w.bob.status.HeldUp, "it only waits to be mined")
}

func TestACloseThatIsHeldUpHasAnAlarm(t *testing.T) {
	w, _ := pin(t, false)
	w.mine(heldUpAfter - 1)
	require.False(t, w.bob.status.HeldUp)
	w.mine(1)
	require.True(t, w.bob.status.HeldUp)
}

func TestOpenBugAPinnedCommitmentOutlastsAPlainHTLC(t *testing.T) {
	w, p := pin(t, false)
	w.mineTo(int32(p.expiry))
	openbugs.Expect(t, "spike-3", w.bob.status.Kind != Unspent, "the channel is closed before the HTLC expires")
}
