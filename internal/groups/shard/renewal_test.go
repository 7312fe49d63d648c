package shard_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const renewAfter = 20

func renewingHub(t *testing.T) (w *rig.World, hub *rig.Node, busy, quiet *rig.End) {
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{RenewAfter: renewAfter, SettleEvery: time.Minute})
	return w, hub, phones[0], phones[1]
}

func payHub(from *rig.End, times int) {
	for range times {
		from.Pay(from.Far, 1_000_000).Succeeds()
	}
}

func TestABusyChannelsPenaltyHistoryStopsGrowing(t *testing.T) {
	w, hub, busy, quiet := renewingHub(t)
	payHub(quiet, renewAfter-1)
	funding, most := quiet.View().Funding, 0
	for range 100 {
		payHub(busy, 4)
		w.Advance(2 * time.Minute)
		w.Mine(12)
		most = max(most, len(busy.Far.Shard().Keys(keyspace.PenaltyHistory)))
	}
	// Of 400 HTLCs it keeps those on one funding output, and those of the 100 blocks after that is replaced.
	require.Less(t, most-(renewAfter-1), 4*renewAfter)
	require.LessOrEqual(t, len(rig.Events[op.Resized](hub)), 400/renewAfter)
	require.Equal(t, funding, quiet.View().Funding)
}

func TestARevokedHTLCIsPunishedWhileItsChannelIsRenewed(t *testing.T) {
	w, hub, cheat, other := renewingHub(t)
	held := cheat.Hold(other, rig.Half.Msat()/2)
	w.Run()
	revoked := cheat.Commitments()[0].Tx
	held.Cancel()
	payHub(cheat, renewAfter)
	w.Chain.Hold(cheat.View().Funding)
	w.Mine(1)
	w.Advance(2 * time.Minute)
	w.Mine(120)
	require.NotEmpty(t, cheat.View().Candidates)

	cheat.Wire.Cut()
	require.NoError(t, w.Chain.Force(revoked))
	w.Chain.Release(cheat.View().Funding)
	w.Mine(10)
	require.Equal(t, op.ChannelClosed, cheat.Far.View().Status)
	require.Empty(t, rig.Events[op.Resized](hub))
	for i, out := range revoked.TxOut {
		if out.Value > 1000 {
			require.NotEmpty(t, w.Chain.Spenders(wire.OutPoint{Hash: revoked.TxHash(), Index: uint32(i)}))
		}
	}
}

func TestARenewalWaitsOutAFeeSpike(t *testing.T) {
	w, hub, busy, _ := renewingHub(t)
	payHub(busy, renewAfter)
	calm := w.Chain.FeeRate()
	w.Chain.SetFeeRate(50 * calm)
	renewals := func() int {
		for range 5 {
			w.Mine(20)
			w.Advance(2 * time.Minute)
			busy.Far.Commitments() // which uses the channel
		}
		w.Mine(6)
		return len(rig.Events[op.Resized](hub))
	}
	require.Zero(t, renewals())
	w.Chain.SetFeeRate(calm)
	require.Equal(t, 1, renewals())
}

func TestAPeerThatIsOfflineAtEachBlockIsRenewed(t *testing.T) {
	w, hub, busy, _ := renewingHub(t)
	payHub(busy, renewAfter)
	for range 8 {
		busy.Wire.Cut()
		w.Run()
		w.Mine(1)
		w.Heal()
		w.Advance(2 * time.Minute)
	}
	require.Len(t, rig.Events[op.Resized](hub), 1)
}

func TestAPeersSpliceThatWaitsForLowerFeesHoldsUpNoRenewal(t *testing.T) {
	w, hub, busy, _ := renewingHub(t)
	request := op.RequestSplice{Key: w.Key(), Channel: busy.Alias, Amount: -50_000, Mode: op.SpliceAuto}
	request.FeeLimit = w.Chain.FeeRate().Fee(1000)
	rig.Ask[op.Splice](busy.Node, &request)
	w.Chain.SetFeeRate(2 * w.Chain.FeeRate())
	payHub(busy, renewAfter)
	for range 8 {
		w.Mine(1)
		w.Advance(2 * time.Minute)
	}
	require.Equal(t, op.SpliceQueued, busy.Splice().Status)
	require.Len(t, rig.Events[op.Resized](hub), 1)
}

func TestAPeerThatStaysAwayGetsOneRequestForARenewal(t *testing.T) {
	w, hub, busy, _ := renewingHub(t)
	payHub(busy, renewAfter)
	w.Advance(time.Minute)
	busy.Wire.Cut()
	for range 20 {
		w.Advance(2 * time.Minute)
		w.Mine(20)
	}
	require.Len(t, rig.Ask[op.Splices](hub, &op.ListSplices{Channel: busy.Far.Alias}).Splices, 1)
}

func TestAChannelThatCannotBeRenewedIsClosedAtAHardLimit(t *testing.T) {
	for _, cooperates := range []bool{true, false} {
		w, hub, phones := rig.Star(t, 1, 1, rig.Options{RenewAfter: renewAfter, CloseAfter: 2 * renewAfter})
		busy := phones[0]
		busy.Features = lnwire.Offered().Without(lnwire.Splice).Without(lnwire.Settlements)
		busy.Wire.Reconnect()
		w.Run()
		payHub(busy, renewAfter)
		w.Mine(1)
		require.Contains(t, hub.Log.String(), "penalty history is past its limit")
		require.Equal(t, op.ChannelOpen, busy.Far.View().Status)
		payHub(busy, renewAfter)
		if !cooperates {
			rig.Replace(busy.Far.Out, func(*lnwire.Shutdown) []lnwire.Message { return nil })
			w.Mine(1)
			for range renewAfter / 5 {
				busy.Pay(busy.Far, 1_000_000)
				w.Advance(time.Second)
			}
		}
		w.Mine(1)
		w.Advance(2 * time.Minute)
		w.Mine(1000)
		w.Advance(time.Second)
		require.Contains(t, busy.Far.View().CloseReason, "penalty history")
		require.Empty(t, busy.Far.Shard().Keys(keyspace.PenaltyHistory))
	}
}
