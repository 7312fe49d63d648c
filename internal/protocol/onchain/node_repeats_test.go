package onchain_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// These tests are of what a restored node may do for a second time.

func TestARestoredNodeGivesNoUnpaidAddressAgain(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(*rig.Node, rig.Disk){
		"a backup": (*rig.Node).RollBack, "the seed": func(n *rig.Node, _ rig.Disk) { n.RestoreSeed(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := rig.New(t, 1)
			n := w.Node("phone", rig.Options{Alone: true})
			given := map[string]bool{}
			next := func() []byte {
				script := rig.Ask[op.Address](n, &op.NewAddress{}).Script
				require.False(t, given[string(script)])
				given[string(script)] = true
				return script
			}
			deposit := func() {
				_, err := w.Chain.Fund(wire.NewTxOut(50_000, next()))
				require.NoError(t, err)
				w.Mine(3)
			}
			old := n.Backup()
			for range 12 {
				deposit()
			}
			for range 5 {
				next()
			}
			restore(n, old)
			w.Mine(1)
			n.Crash()
			n.Recover()
			next()
			deposit()
			n.RestoreSeed(1)
			w.Mine(1)
			require.EqualValues(t, 13*50_000, n.Wallet().Spendable, "the seed still finds what follows the skip")
		})
	}
}

func TestAWithdrawalThatIsRetriedAfterARecoveryIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	for _, blocks := range []int{0, 3} {
		for _, all := range []bool{false, true} {
			t.Run(fmt.Sprintf("after %d blocks, of all: %t", blocks, all), func(t *testing.T) {
				t.Parallel()
				w := newPhoneTown(t)
				old := w.payer.Backup()
				request := op.Withdraw{Key: "once", Script: rig.Ask[op.Address](w.hub, &op.NewAddress{}).Script, All: all}
				if !all {
					request.Amount = 50_000
				}
				first := rig.Ask[op.Withdrawn](w.payer.Node, new(request))
				w.Mine(blocks)
				w.payer.RollBack(old)
				w.Advance(time.Second)
				w.payer.Recover()
				w.Fund([]*rig.Node{w.payer.Node}, rig.Coin)
				w.payer.Crash()
				w.Advance(time.Second)
				again := refusal(w.payer.Node, new(request))
				require.Equal(t, op.OutcomeUnknown, again.Code)
				require.Contains(t, again.Message, first.TxID.String())
				rig.Ask[op.Withdrawn](w.payer.Node, &op.Withdraw{Key: "another", Script: request.Script, Amount: 50_001})
			})
		}
	}
}

func TestAnOpeningThatIsRetriedAfterARecoveryPushesNothingAgain(t *testing.T) {
	t.Parallel()
	retryOpening(t, 300_000)
	retryOpening(t, 0)
}

// retryOpening takes a capacity of zero for the whole wallet.
func retryOpening(t *testing.T, capacity ln.Sat) {
	w := newTown(t)
	old := w.hub.Backup()
	request := func(key string, push ln.Msat) *op.Open {
		return &op.Open{Key: key, All: capacity == 0, Channels: []op.NewChannel{{Peer: w.payee.ID, Capacity: capacity, Push: push}}}
	}
	open := func(r *op.Open) any {
		call := w.hub.Call(r)
		w.Advance(2 * time.Second)
		return call.Answer
	}
	require.IsType(t, &op.Opened{}, open(request("once", 100_000_000)))
	w.Mine(3)
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Mine(6)
	w.Heal()
	require.Equal(t, op.OutcomeUnknown, refusal(w.hub, request("once", 100_000_000)).Code)
	atBlock := w.hub.Call(request("once", 100_000_000))
	w.Chain.Mine(w.Now())
	w.Advance(2 * time.Second)
	require.IsType(t, &op.Error{}, atBlock.Answer, "with a block unread")
	require.IsType(t, &op.Opened{}, open(request("another", 0)))
}

func TestAPaymentToAnAddressThatIsRetriedAcrossARecoveryGetsNoSecondInvoice(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	bind := func(key string, salt byte) any {
		return w.payer.Groups[group.Shard(0)].Ask(&op.Keyed{Request: &op.BindKey{Key: key, Digest: [32]byte{1}, Salt: []byte{salt}}})
	}
	require.IsType(t, &op.Bound{}, bind("once", 1))
	w.payer.RollBack(old)
	require.IsType(t, &op.Error{}, bind("once", 2))
	w.payer.Recover()
	refused, ok := bind("once", 3).(*op.Refused)
	require.True(t, ok)
	require.Equal(t, op.OutcomeUnknown, refused.Error.Code)
	require.IsType(t, &op.Bound{}, bind("another", 4))
}

// The address's server gives a new invoice at each call, and the key's binding, which had the first, is lost.
func TestAPaymentToAnAddressThatIsRetriedAfterARecoveryGetsNoSecondInvoice(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	bind := func(key string, salt byte, noHistory bool) any {
		return w.payer.Groups[group.Shard(0)].Ask(&op.BindKey{Key: key, Digest: [32]byte{1}, Salt: []byte{salt}, NoHistory: noHistory})
	}
	unknown := func(answer any) {
		require.IsType(t, &op.Error{}, answer)
		require.Equal(t, op.OutcomeUnknown, answer.(*op.Error).Code)
	}
	kept := bind("kept", 1, true)
	old := w.payer.Backup()
	require.IsType(t, &op.Bound{}, bind("once", 1, true))
	w.payer.RollBack(old)
	w.payer.Recover()
	w.Advance(24 * time.Hour)
	w.payer.Crash()
	w.Heal()
	unknown(bind("once", 2, true))
	require.Equal(t, kept, bind("kept", 2, true))
	require.IsType(t, &op.Bound{}, bind("with a history", 2, false))

	w.payer.Groups[group.Shard(0)].Ask(&op.Recover{RetriesEnded: true})
	w.payer.Crash()
	require.IsType(t, &op.Bound{}, bind("new", 2, true))
	unknown(bind("once", 3, true))

	w.payer.RollBack(w.payer.Backup())
	w.payer.Recover()
	unknown(bind("after another restore", 2, true))
	w.Sim.Skip(31 * 24 * time.Hour)
	w.payer.Crash()
	require.IsType(t, &op.Bound{}, bind("a month later", 2, true))
}

// bindsOnceAcrossItsSeed reports whether a key names one invoice, though the wallet has been restored from its seed.
func bindsOnceAcrossItsSeed(t *testing.T, inApp bool) bool {
	w := rig.New(t, 1)
	n := w.Node("wallet", rig.Options{Alone: true, InApp: inApp})
	bind := func(salt byte) any {
		return n.Groups[group.Shard(0)].Ask(&op.BindKey{Key: "once", Digest: [32]byte{1}, Salt: []byte{salt}, NoHistory: true})
	}
	first := bind(1)
	n.RestoreSeed(1)
	w.Run()
	second, bound := bind(2).(*op.Bound)
	return !bound || reflect.DeepEqual(first, second)
}

func TestAServerFromItsSeedPaysNoRetriedAddressAgain(t *testing.T) {
	t.Parallel()
	require.True(t, bindsOnceAcrossItsSeed(t, false))
}

// An app's wallet awaits no retries, or none of its user's first payments to an address could be made.
func TestOpenBugAWalletFromItsSeedPaysARetriedAddressAgain(t *testing.T) {
	t.Parallel()
	openbugs.Expect(t, "stale-3", bindsOnceAcrossItsSeed(t, true), "a key names one invoice")
}

// repayments lets the hub pay its debts, and counts the payee's new channels.
func (w *town) repayments() (count int) {
	for range 3 {
		w.Heal()
		w.Advance(2 * time.Minute)
		w.Mine(6)
	}
	for _, c := range w.payee.Channels() {
		if c.Alias != w.payee.Alias {
			count++
		}
	}
	return count
}

func TestARestoredHubPaysADebtOnce(t *testing.T) {
	t.Parallel()
	for _, paid := range []bool{false, true} {
		t.Run(fmt.Sprint("the lost state has paid it: ", paid), func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			takenBack(w)
			old := w.hub.Backup()
			w.Open(w.hub, rig.Capacity, 0, w.Node("young", rig.Options{})) // a lost funding that is no repayment
			if paid {
				require.Equal(t, 1, w.repayments())
			} else {
				require.Len(t, w.payee.Channels(), 1)
			}
			w.hub.RollBack(old)
			w.hub.Recover()
			require.Equal(t, 1, w.repayments())
		})
	}
}

func TestAShardThatGoesBackAlonePaysADebtOnce(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	takenBack(w)
	old := w.hub.Backup()
	require.Equal(t, 1, w.repayments())
	w.hub.OverrideOne(w.hub.ShardOf(w.payee.ID[:]), old)
	require.Equal(t, 1, w.repayments())
}

func TestNoOtherLostFundingPassesForARepayment(t *testing.T) {
	t.Parallel()
	twin := newTown(t)
	takenBack(twin)
	twin.repayments()
	w := newTown(t)
	takenBack(w)
	old := w.hub.Backup()
	for _, c := range twin.payee.Channels() {
		if c.Alias != twin.payee.Alias {
			w.Open(w.hub, c.Capacity, 0, w.Node("young", rig.Options{}))
		}
	}
	require.Len(t, w.payee.Channels(), 1)
	w.hub.RollBack(old)
	w.hub.Recover()
	require.Equal(t, 1, w.repayments())
}

func TestALostWithdrawalToAScriptIsTakenForNoChannel(t *testing.T) {
	t.Parallel()
	cold := append([]byte{0, 32}, make([]byte, 32)...)
	for name, request := range map[string]op.Withdraw{
		"an amount":  {Key: "cold", Script: cold, Amount: 50_000},
		"everything": {Key: "cold", Script: cold, All: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			hub := w.Node("hub", rig.Options{Hub: true})
			w.Fund([]*rig.Node{hub}, rig.Coin)
			old := hub.Backup()
			rig.Ask[op.Withdrawn](hub, new(request))
			w.Mine(3)
			hub.RollBack(old)
			hub.Recover()
			w.Mine(10)
			require.Zero(t, hub.Wallet().Doubts)
			require.Equal(t, op.OutcomeUnknown, refusal(hub, new(request)).Code)
		})
	}
}

func TestARestoreThatRestartsBeforeItsSearchEndsStillLooksInTheMempool(t *testing.T) {
	t.Parallel()
	for _, fromSeed := range []bool{true, false} {
		w := rig.New(t, 1)
		hub := w.Node("hub", rig.Options{Hub: true, Alone: true})
		old, birth := hub.Backup(), w.Chain.Tip().Height
		w.Mine(5)
		w.Fund([]*rig.Node{hub}, rig.Coin)
		request := op.Withdraw{Key: "once", Script: chaintest.Anyone, Amount: 50_000}
		first := rig.Ask[op.Withdrawn](hub, new(request))
		hub.Unsync()
		if fromSeed {
			hub.RestoreSeed(birth)
		} else {
			hub.RollBack(old)
			hub.Recover()
		}
		w.Advance(time.Second)
		hub.Crash()
		hub.See()
		w.Advance(time.Minute)
		require.Contains(t, refusal(hub, new(request)).Message, first.TxID.String())
	}
}

func TestANodeThatCameFromItsSeedRepeatsNoSweepAfterALaterRestore(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true})
	hub.RestoreSeed(w.Chain.Tip().Height)
	w.Fund([]*rig.Node{hub}, rig.Coin)
	old, request := hub.Backup(), op.Withdraw{Key: "once", Script: chaintest.Anyone, All: true}
	rig.Ask[op.Withdrawn](hub, new(request))
	w.Fund([]*rig.Node{hub}, rig.Coin)
	hub.RollBack(old)
	hub.Recover()
	w.Advance(time.Second)
	require.Equal(t, op.OutcomeUnknown, refusal(hub, new(request)).Code)
}

func TestACopyFromBeforeTheFirstStartRepeatsNoSweep(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, made := w.Node("hub", rig.Options{Hub: true}), w.Chain.Tip().Height
	w.Fund([]*rig.Node{hub}, rig.Coin)
	request := op.Withdraw{Key: "once", Script: chaintest.Anyone, All: true}
	rig.Ask[op.Withdrawn](hub, new(request))
	w.Fund([]*rig.Node{hub}, rig.Coin)
	hub.BeginLate(made)
	w.Advance(time.Second)
	require.Equal(t, op.OutcomeUnknown, refusal(hub, new(request)).Code)
}

// loseWithdrawal restores a phone whose lost withdrawal only a miner has. It has had a deposit since, which suits a withdrawal better.
func loseWithdrawal(t *testing.T, request op.Withdraw) (w *rig.World, phone *rig.Node, lost *wire.MsgTx) {
	w = rig.New(t, 1)
	phone = w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{phone}, rig.Coin)
	old := phone.Backup()
	w.Chain.SetMempoolMinFee(ln.SatPerVByte(500))
	rig.Ask[op.Withdrawn](phone, &request)
	lost = phone.Broadcast[len(phone.Broadcast)-1]
	phone.RollBack(old)
	w.Chain.SetMempoolMinFee(0)
	phone.Recover()
	w.Fund([]*rig.Node{phone}, 200_000)
	return w, phone, lost
}

// The wallet is asked directly, as after a restore from the seed alone, when a key needs no history.
func TestOpenBugAWithdrawalThatOnlyAMinerHasIsRepeatedAfterARecovery(t *testing.T) {
	t.Parallel()
	request := op.Withdraw{Key: "once", Script: chaintest.Anyone, Amount: 50_000}
	w, phone, lost := loseWithdrawal(t, request)
	repeat := rig.Ask[op.Withdrawn](phone, new(request))
	w.Mine(1)
	require.Equal(t, repeat, rig.Ask[op.Withdrawn](phone, new(request)), "it is repeated at most once")
	openbugs.Expect(t, "stale-3", w.Chain.Force(lost) != nil, "a block cannot have the lost withdrawal too")
}

func TestAnotherWithdrawalAfterARecoverySpendsOnlyTheCoinThatItNeeds(t *testing.T) {
	t.Parallel()
	w, phone, lost := loseWithdrawal(t, op.Withdraw{Key: "answered", Script: chaintest.Anyone, Amount: 50_000})
	rig.Ask[op.Withdrawn](phone, &op.Withdraw{Key: "another", Script: chaintest.Anyone, Amount: 60_000})
	w.Mine(1)
	require.NoError(t, w.Chain.Force(lost), "the withdrawal that was answered can still be mined")
}
