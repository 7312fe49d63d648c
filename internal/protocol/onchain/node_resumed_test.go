package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// resumeBehind has the payee's phone sign that many commitments, and resume without them. The hub pretends that they never were,
// and keeps the last.
func (w *town) resumeBehind(signed uint64) (lost *wire.MsgTx) {
	phone, hub, first := w.payee.Backup(), w.hub.Backup(), w.payee.View().RemoteNumber
	for w.payee.View().RemoteNumber < first+signed {
		w.payee.Far.Pay(w.payee, 1000).Succeeds()
		w.Advance(3 * time.Second)
	}
	require.Equal(w.t, first+signed, w.payee.View().RemoteNumber)
	lost = w.payee.Far.Commitments()[0].Tx
	w.hub.Restore(hub)
	w.payee.ResumeOpen(phone)
	return lost
}

func TestAResumedPhonePunishesACommitmentThatOnlyTheLostOneSigned(t *testing.T) {
	t.Parallel()
	for _, signed := range []uint64{2, 8} {
		t.Run(fmt.Sprint(signed, " ahead"), func(t *testing.T) {
			t.Parallel()
			w := newPhoneTown(t)
			lost := w.resumeBehind(signed)
			w.Heal()
			w.payee.Far.Pay(w.payee, stake.Msat()).Succeeds()
			w.Advance(3 * time.Second)
			w.hub.Stop()
			w.publish(lost)
			w.Mine(10)
			require.Greater(t, w.worth(w.payee.Node)-w.opening[w.payee.Node], rig.Half-feeSlack, "the hub forfeits its half")
		})
	}
}

func TestAResumedPhoneTakesNoPaymentUntilItsHubHasRevokedWhatItMayHaveLost(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.resumeBehind(8)
	revoked := w.payee.View().RemoteNumber
	var early *rig.Payment
	w.BeforeMessage = func(p *rig.Packet) {
		if _, ok := p.Message.(*lnwire.RevokeAndAck); ok && p.From == w.hub && early == nil {
			early = w.payee.Far.Pay(w.payee, stake.Msat())
		}
	}
	w.Heal()
	w.Advance(3 * time.Second)
	require.True(t, early.Failure().Code.Retryable())
	require.Greater(t, w.payee.View().RemoteNumber, revoked+8)
	require.Equal(t, op.ChannelOpen, w.payee.View().Status)

	signed := w.payee.View().RemoteNumber
	w.payee.Crash()
	w.Heal()
	require.Equal(t, signed, w.payee.View().RemoteNumber, "a restart signs nothing more")
	w.payee.Far.Pay(w.payee, stake.Msat()).Succeeds()
}

func TestTheEmptyCommitmentsOfAResumedPhoneWaitForItsVault(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.resumeBehind(2)
	w.Run()
	first, fences := w.payee.View().RemoteNumber, w.payee.Shard().Fences
	w.Heal()
	w.Advance(3 * time.Second)
	signed := w.payee.View().RemoteNumber - first
	require.Greater(t, signed, uint64(8))
	require.GreaterOrEqual(t, uint64(w.payee.Shard().Fences-fences), signed)
}
