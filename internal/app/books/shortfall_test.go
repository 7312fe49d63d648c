package books_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

const (
	moved ln.Msat = 200_000_000
	// someFees is more than any close here pays.
	someFees = 20_000_000
)

// lost requires a loss of about that much, with an alarm, and only fees in the close.
func (h *harbor) lost(t *testing.T, e *rig.End, amount ln.Msat) {
	t.Helper()
	require.Equal(t, op.ChannelClosed, e.View().Status)
	x := h.export(e.Node)
	require.InDelta(t, int64(-amount), int64(x.only(t, ledger.Loss).Amount), someFees)
	require.Less(t, int64(x.by[ledger.Close].Fee), int64(someFees))
	require.Contains(t, e.View().Alarm, "given the peer")
}

func TestWhatAPenaltyTakesFromUsIsALoss(t *testing.T) {
	h, phone := halfOwner(t)
	old := phone.Backup()
	phone.Pay(phone.Far, moved).Succeeds()
	phone.Wire.Cut()
	phone.Restore(old)
	require.NoError(t, h.Chain.Submit(phone.Commitments()[0].Tx))
	h.Mine(10)
	h.lost(t, phone, rig.Half.Msat())
}

func TestWhatACheatGetsAwayWithIsALoss(t *testing.T) {
	h, phone := halfOwner(t)
	hub, old := phone.Far, phone.Backup()
	phone.Pay(hub, moved).Succeeds()
	phone.Wire.Cut()
	h.hub.Stop()
	phone.Restore(old)
	require.NoError(t, h.Chain.Submit(phone.Commitments()[0].Tx))
	h.Mine(730)
	h.hub.Restart()
	h.Mine(10)
	h.lost(t, hub, moved)

	// A penalty in time is none.
	h, phone = halfOwner(t)
	revoked := phone.Commitments()[0].Tx
	phone.Pay(phone.Far, moved).Succeeds()
	phone.Stop()
	require.NoError(t, h.Chain.Submit(revoked))
	h.Mine(10)
	require.NotContains(t, h.export(h.hub).by, ledger.Loss)
	require.Empty(t, phone.Far.View().Alarm)
}

// An earlier release took payments over a close that it had signed. Here the two closes come from two copies of the disks.
func TestACooperativeCloseThatPaysAnOlderBalanceIsALoss(t *testing.T) {
	h, phone := halfOwner(t)
	hub := phone.Far
	h.hub.Mute, phone.Mute = true, true
	agree := func() *wire.MsgTx {
		h.order(phone.Node, &op.Close{Channel: phone.Alias})
		return h.hub.Broadcast[len(h.hub.Broadcast)-1]
	}
	hubDisk, phoneDisk := h.hub.Backup(), phone.Backup()
	first := agree()
	h.hub.Restore(hubDisk)
	phone.Restore(phoneDisk)
	h.Heal()
	phone.Pay(hub, moved).Succeeds()
	h.Advance(time.Minute)
	require.NotEqual(t, first.TxHash(), agree().TxHash())
	require.NoError(t, h.Chain.Submit(first))
	h.Mine(6)
	h.lost(t, hub, moved)
	require.Empty(t, phone.View().Alarm)
}

func TestWhatALostStatePaidIsNoFee(t *testing.T) {
	for _, force := range []bool{false, true} {
		h, phone := halfOwner(t)
		old := phone.Backup()
		phone.Pay(phone.Far, moved).Succeeds()
		h.order(h.hub, &op.Close{Channel: phone.Far.Alias, Force: force})
		h.Mine(8)
		phone.Restore(old)
		h.Mine(8)
		closing := h.export(phone.Node).only(t, ledger.Close)
		require.InDelta(t, int64(-moved), int64(closing.Amount), someFees)
		require.Zero(t, closing.Fee)
	}
}
