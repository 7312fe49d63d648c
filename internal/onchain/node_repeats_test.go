package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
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

func TestOpenBugAWithdrawalThatIsRetriedAfterARecoveryIsMadeAgain(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	request := op.Withdraw{Key: "once", Script: rig.Ask[op.Address](w.hub, &op.NewAddress{}).Script, Amount: 50_000}
	first := rig.Ask[op.Withdrawn](w.payer.Node, new(request))
	w.Mine(3)
	w.payer.RollBack(old)
	w.Mine(1)
	require.Equal(t, op.OutcomeUnknown, refusal(w.payer.Node, new(request)).Code)
	w.payer.Recover()
	second, made := w.payer.Control().Ask(new(request)).(*op.Withdrawn)
	openbugs.Expect(t, "stale-3", !made || second.TxID == first.TxID, "one key makes one withdrawal")
}

func TestOpenBugARestoredHubPaysADebtAgain(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	takenBack(w)
	old := w.hub.Backup()
	repayments := func() int {
		for range 3 {
			w.Heal()
			w.Advance(2 * time.Minute)
			w.Mine(6)
		}
		count := 0
		for _, c := range w.payee.Channels() {
			if c.Alias != w.payee.Alias {
				count++
			}
		}
		return count
	}
	require.Equal(t, 1, repayments())
	w.hub.RollBack(old)
	w.hub.Recover()
	openbugs.Expect(t, "stale-3", repayments() == 1, "a debt is paid once")
}
