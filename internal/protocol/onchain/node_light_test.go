package onchain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
)

var lightPhone = rig.Options{Light: true, Alone: true}

func hideAll(*chain.Tx) bool { return true }

func TestALightPhonePunishesAHubThatHasFloodedTheFundingsScript(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", lightPhone)
	w.Fund([]*rig.Node{hub}, 3*rig.Capacity, rig.Coin)
	ours := w.Open(hub, rig.Capacity, 0, phone)[0]
	first := ours.Commitments()[0] // It pays the phone nothing.
	ours.Pay(ours.Far, stake.Msat()).Succeeds()
	hub.Stop()
	ours.Far.Wire.Cut()
	phone.Flooded = map[wire.OutPoint]bool{first.Funding: true}
	require.NoError(t, w.Chain.Force(first.Tx))
	w.Mine(8)
	require.Contains(t, ours.Far.View().CloseReason, "revoked")
	require.Equal(t, op.ChannelClosed, ours.Far.View().Status)
}

func TestACheatThatIsFoundLateHasNoAlarmUntilABlockPassesOverAPenalty(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, lightPhone)
	p, _ := w.hold(stake)
	cheat := w.payee.Far.Commitments()[0].Tx
	p.Settle()
	p.Succeeds()
	w.hub.Stop()
	w.payee.Wire.Cut()
	w.payer.Wire.Cut()
	w.payee.Hidden = hideAll
	w.force(cheat)
	w.Mine(150)
	for n := range cheat.TxOut {
		w.Chain.Hold(wire.OutPoint{Hash: cheat.TxHash(), Index: uint32(n)})
	}
	w.payee.Hidden = nil
	w.payee.Crash()
	w.Advance(time.Second)
	require.Contains(t, w.payee.View().CloseReason, "revoked")
	require.Empty(t, w.payee.View().Alarm)
	w.Mine(1)
	require.Contains(t, w.payee.View().Alarm, "a penalty")
}

func TestALightPhonePunishesItsHub(t *testing.T) {
	t.Parallel()
	for _, hiddenFor := range []int{0, 1, 200} {
		t.Run(fmt.Sprint("hidden for ", hiddenFor), func(t *testing.T) {
			w := newTownOf(t, lightPhone)
			w.spliceIn(op.SpliceAuto)
			w.Mine(3)
			p, _ := w.hold(stake)
			cheat := w.payee.Far.Commitments()[0].Tx
			p.Settle()
			p.Succeeds()

			w.hub.Stop()
			w.payee.Wire.Cut()
			w.payer.Wire.Cut()
			if hiddenFor > 0 {
				w.payee.Hidden = hideAll
			}
			w.force(cheat)
			w.Mine(hiddenFor)
			w.payee.Hidden = nil
			w.payee.Crash()
			w.Mine(8)
			require.Contains(t, w.payee.View().CloseReason, "revoked")
			require.Equal(t, op.ChannelClosed, w.payee.View().Status)
			require.InDelta(t, int64(w.opening[w.payee.Node]+rig.Half), int64(w.worth(w.payee.Node)), float64(feeSlack))
			require.Equal(t, hiddenFor > 0, w.payee.Replays > 0)
		})
	}
}

func TestABitcoinNodeShowsALightPhoneWhatItsServersHid(t *testing.T) {
	t.Parallel()
	w := busyTown(t, rig.Options{}, rig.Options{})
	w.payee.SetLight(true)
	w.payee.Crash()
	w.payee.Hidden = hideAll
	w.closeUnheard(w.payee.Far)
	w.Mine(20)
	require.Equal(t, op.ChannelOpen, w.payee.View().Status)
	w.payee.SetLight(false)
	w.payee.Crash()
	w.balance(gains{payer: -stake, payee: stake})
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
}

func TestADeepReplayChangesNothingElse(t *testing.T) {
	t.Parallel()
	const deposit ln.Sat = 54_321
	w := newTownOf(t, lightPhone)
	phone := w.payee.Node
	phone.Hidden = func(tx *chain.Tx) bool { return tx.TxOut[0].Value == int64(deposit) }
	w.Fund([]*rig.Node{phone}, deposit)
	w.Fund([]*rig.Node{phone}, rig.Coin)
	w.payee.Request(3*rig.Coin+spliced, op.SpliceAuto) // which needs that coin too
	w.settle()
	w.Mine(160) // until the old funding is forgotten, and a full node would forget the spent coin
	w.Fund([]*rig.Node{phone}, rig.Coin)
	w.spliceIn(op.SpliceAuto)
	w.Mine(3)
	p, _ := w.hold(stake)
	worth, deposits := w.worth(phone), w.deposits(phone)
	require.Zero(t, phone.Replays)

	phone.Hidden = nil
	w.Mine(4)
	require.Positive(t, phone.Replays)
	require.Equal(t, worth+deposit, w.worth(phone))
	require.Equal(t, deposits+1, w.deposits(phone))
	p.Settle()
	p.Succeeds()
}

func (w *town) deposits(n *rig.Node) (count int) {
	for _, e := range rig.Ask[op.Events](n, &op.ReadEvents{From: 1}).Events {
		event, err := codec.Unpack(e.Body)
		require.NoError(w.t, err)
		if _, ok := event.(*op.Deposit); ok {
			count++
		}
	}
	return count
}

func TestALightPhoneWithOnlyItsSeed(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(w *town){
		"its channel is open": func(*town) {},
		"its hub has closed":  func(w *town) { w.closeUnheard(w.payee.Far) },
		"it has closed":       func(w *town) { w.closeUnheard(w.payee) },
	} {
		t.Run(name, func(t *testing.T) {
			w := busyTown(t, rig.Options{}, lightPhone)
			before(w)
			w.Mine(5)
			w.payee.RestoreSeed(w.start - 10)
			w.Mine(1)
			w.Heal()
			w.balance(gains{payer: -stake, payee: stake})
			require.Zero(t, w.payee.Replays, "which would not reach an older close")
		})
	}
}

func TestASmallHubSeldomAsksALightPhoneForItsHeight(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{Watchful: true}, rig.Options{}, rig.Options{Light: true, Features: lnwire.Offered().Offer(lnwire.Metered)})
	w.Advance(15 * time.Minute)
	require.Greater(t, len(rig.Sent[*lnwire.Height](w.payer.Out)), 200)
	require.Len(t, rig.Sent[*lnwire.Height](w.payee.Out), 2)
}

func TestARestoredLightPhoneSeesALaterDepositToALostAddress(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	phone := w.Node("phone", lightPhone)
	script := bolt3.KeyOutput(curve.Public(phone.Ring.Wallet(false, wallet.LightGap-1)))
	w.Mine(2)
	phone.RestoreSeed(w.Chain.Tip().Height - 5)
	w.Mine(2)
	phone.Crash()
	_, err := w.Chain.Fund(wire.NewTxOut(54_321, script))
	require.NoError(t, err)
	w.Mine(3)
	require.Len(t, walletRows(phone), 1)
}

func walletRows(n *rig.Node) (rows []*op.WalletTx) {
	for _, row := range rig.Ask[op.Rows](n, &op.ListWalletTxs{Limit: 100}).Rows {
		rows = append(rows, codec.Stored[op.WalletTx](row.Value))
	}
	return rows
}

func TestAReplayKeepsTheDatesOfTheWalletsTransactions(t *testing.T) {
	t.Parallel()
	for _, staysLight := range []bool{true, false} {
		w := rig.New(t, 1)
		phone := w.Node("phone", lightPhone)
		hide := func(amount int64) { phone.Hidden = func(tx *chain.Tx) bool { return tx.TxOut[0].Value == amount } }
		hide(54_321)
		w.Fund([]*rig.Node{phone}, 54_321)
		w.Fund([]*rig.Node{phone}, 70_000)
		before := walletRows(phone)
		require.Len(t, before, 1)

		w.Advance(time.Minute)
		hide(70_000) // so that a restart falls between its undoing and its return
		for range 2 {
			phone.SetLight(staysLight)
			phone.Crash()
			w.Mine(1)
			hide(0)
		}
		require.Equal(t, before, walletRows(phone)[1:])
	}
}

// restoredAfterSplices reports whether a phone's seed finds a channel that it closed, in which the hub has no balance.
// The phone has others with that hub too.
func restoredAfterSplices(t *testing.T, splices, others int, light bool, meddle ...func(*rig.End)) bool {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", lightPhone)
	birth := w.Chain.Tip().Height
	w.Fund([]*rig.Node{phone}, 2*rig.Capacity)
	e := w.Open(phone, rig.Capacity, 0, hub)[0]
	for range others {
		w.Fund([]*rig.Node{hub}, 2*rig.Capacity)
		w.Open(hub, rig.Capacity, 0, phone)
	}
	for _, f := range meddle {
		f(e)
	}
	for range splices {
		w.Advance(time.Minute)
		e.Request(-2000, op.SpliceNow)
		w.Advance(time.Second)
		w.Mine(3)
		require.Equal(t, op.SpliceLocked, e.Splice().Status)
	}
	e.Wire.Cut()
	rig.Ask[op.Channel](phone, &op.Close{Channel: e.Alias, Force: true})
	w.Mine(5)
	phone.SetLight(light)
	phone.RestoreSeed(birth)
	w.Mine(1)
	w.Heal()
	w.Mine(5)
	return slices.ContainsFunc(phone.Channels(), func(c op.Channel) bool { return c.Recovering > 0 })
}

func TestALightRestoreFindsItsCloseAfterDozensOfSplices(t *testing.T) {
	t.Parallel()
	require.True(t, restoredAfterSplices(t, 1, 0, true))
	require.True(t, restoredAfterSplices(t, 33, 0, true))
}

func TestALightRestoreFindsItsCloseAfterManySplices(t *testing.T) {
	t.Parallel()
	require.True(t, restoredAfterSplices(t, 33, 15, false))
	require.True(t, restoredAfterSplices(t, 33, 15, true), "the seed and the peer's backup find our own commitment")
}

// The backup stays as it was at the opening, as one of 0.4.0's does.
func TestOpenBugALightRestoreMissesItsCloseIfItsBackupHasNoHint(t *testing.T) {
	t.Parallel()
	found := restoredAfterSplices(t, 33, 15, true, func(e *rig.End) {
		rig.Replace(e.Out, func(*lnwire.PeerStorage) []lnwire.Message { return nil })
	})
	openbugs.Expect(t, "light-2", found, "the seed and the peer's backup find our own commitment")
}

func TestARestoredLightPhoneSkipsAndStillWatchesAFullPhonesAddresses(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	phone := w.Node("phone", lightPhone)
	address := func(index uint32) []byte { return bolt3.KeyOutput(curve.Public(phone.Ring.Wallet(false, index))) }
	w.Mine(2)
	phone.RestoreSeed(w.Chain.Tip().Height - 5)
	w.Mine(2)
	first := rig.Ask[op.Address](phone, &op.NewAddress{}).Script
	require.Equal(t, address(wallet.PhoneGap/2), first)
	phone.Crash()
	_, err := w.Chain.Fund(wire.NewTxOut(54_321, first))
	require.NoError(t, err)
	w.Mine(3)
	require.Len(t, walletRows(phone), 1)
	for _, index := range []uint32{300, wallet.PhoneGap - 1} {
		_, err := w.Chain.Fund(wire.NewTxOut(54_321, address(index)))
		require.NoError(t, err)
		w.Mine(1)
	}
	w.Mine(150)
	require.Len(t, walletRows(phone), 3)
}

func TestALightPhoneBidsAgainWhenItsRateRisesBetweenBlocks(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, lightPhone)
	p, _ := w.hold(stake)
	commitment := w.payee.Far.Commitments()[0].Tx
	w.hub.Stop()
	w.payee.Wire.Cut()
	p.Settle()
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	w.payee.Estimate(ln.SatPerVByte(10))
	w.force(commitment)
	w.Run()
	progress := func() uint64 {
		call := w.payee.ShardOf(w.hub.ID[:]).Call(&op.GetDuty{})
		w.Run()
		return rig.Answer[op.Duty](w.World, call).Progress
	}
	before := progress()
	w.payee.Estimate(ln.SatPerVByte(100))
	sent := len(w.payee.Broadcast)
	require.NotEqual(t, before, progress())
	require.Greater(t, len(w.payee.Broadcast), sent)
}

func TestOpenBugARestoreHeightThatIsTooHighHidesOlderCoins(t *testing.T) {
	t.Parallel()
	finds := func(late int32) bool {
		w := rig.New(t, 1)
		phone := w.Node("phone", rig.Options{})
		birth := w.Chain.Tip().Height
		w.Fund([]*rig.Node{phone}, rig.Coin)
		w.Mine(20)
		phone.RestoreSeed(birth + late)
		w.Mine(2)
		return len(walletRows(phone)) > 0
	}
	require.True(t, finds(0))
	openbugs.Expect(t, "unlisted-22", finds(10), "a restore finds all of the seed's coins")
}

func TestAnEstimateThatNoServerSecondsBurnsLittleOfAClaim(t *testing.T) {
	t.Parallel()
	phone, lie := lightPhone, ln.SatPerVByte(5000)
	phone.Watchful = true
	w := newTownOf(t, phone)
	p, _ := w.hold(stake)
	commitment := w.payee.Far.Commitments()[0].Tx
	w.hub.Stop()
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	w.payee.Lookout().Qualify(chain.Caveats{Unseconded: true})
	w.payee.Lookout().Dispute(lie)
	w.payee.Estimate(lie)
	w.force(commitment)
	w.Mine(1)
	index := slices.IndexFunc(commitment.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value) == stake })
	claims := w.Chain.Spenders(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(index)})
	require.NotEmpty(t, claims)
	for _, claim := range claims {
		require.LessOrEqual(t, stake-ln.Sat(claim.Tx.TxOut[0].Value), max(stake/20, 2*chain.UnsecondedRate.Fee(600)))
	}
}
