package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// collect leaves the hub with a push that it has yet to call the phone for.
func (a *arrival) collect() {
	a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
	a.send()
	require.Equal(a.T, op.PaymentSucceeded, a.payment().Status)
}

// keepShowing has the phone show an edited copy of its last note in every block.
func (a *arrival) keepShowing(edit func(*lnwire.DebtNote)) (show func()) {
	results := rig.Sent[*lnwire.ArrivalResult](a.phone.Far.Out)
	result := results[len(results)-1]
	note := *result.Note
	edit(&note)
	return func() {
		for range 16 {
			a.Heal()
			a.phone.Out.Inject(&lnwire.ArrivalAnswer{ArrivalID: result.ArrivalID, Note: &note})
			a.Advance(time.Minute)
			a.Mine(1)
		}
	}
}

func TestARestoredHubRepaysAPushThatIsYoungerThanItsBackup(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	a.phone.Crash()
	a.restoreHub(backup)
	require.Equal(t, op.InvoicePaid, a.status())
	a.hub.Crash()
	show()
	require.Equal(t, pushed, a.delivered())
	a.export(a.hub)
}

func TestARestoredHubRepaysAPushThoughItsLostStateHasSoldOtherChannels(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	other := a.Node("other", rig.Options{})
	a.Connect(other, a.hub)
	a.payer.Call(a.invoice(other, largeAmount))
	a.Advance(3 * time.Second)
	require.Len(t, other.Channels(), 1)
	a.restoreHub(backup)
	require.Equal(t, op.InvoicePaid, a.status())
	require.Equal(t, pushed, a.delivered())
}

func TestARestoredHubRepaysAPushToAChannelThatItsBackupLacks(t *testing.T) {
	for _, spliced := range []bool{false, true} {
		var backup rig.Disk
		a := newArrival(t, rig.Options{}, rig.Options{}, func(hub *rig.Node) { backup = hub.Backup() })
		a.collect()
		show := a.keepShowing(func(*lnwire.DebtNote) {})
		if spliced {
			a.windDown(4)
		}
		a.restoreHub(backup)
		require.Equal(t, op.InvoicePaid, a.status())
		for range 2 {
			a.Mine(2100)
			show()
			a.restoreHub(backup)
			show()
			require.Equal(t, pushed, a.delivered())
		}
	}
}

func TestARestoredHubRepaysAPushToALostChannelInWhichItHadNoBalance(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup, phone := a.hub.Backup(), a.Node("opener", rig.Options{})
	a.Fund([]*rig.Node{phone}, rig.Coin)
	a.phone = a.Open(phone, 200_000, 0, a.hub)[0]
	a.pay = a.invoice(phone, largeAmount)
	before := a.delivered()
	a.collect()
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	for range 2 {
		a.restoreHub(backup)
		require.Equal(t, op.InvoicePaid, a.status())
		a.hub.Crash()
		show()
		require.Equal(t, pushed, a.delivered()-before)
		a.export(a.hub)
		a.Mine(2100)
		show()
	}
	require.Equal(t, pushed, a.delivered()-before)
}

func TestARestoredHubRepaysAPushThatFollowedALostSplice(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.send()
	a.windDown(4)
	a.pay = a.invoice(a.phone.Node, largeAmount)
	a.collect()
	a.restoreHub(backup)
	require.Equal(t, op.InvoicePaid, a.status())
	require.Equal(t, 2*pushed, a.delivered())
}

func TestANoteGetsNothingThatHasBeenPaid(t *testing.T) {
	bySplice := func(a *arrival) { a.windDown(4) }
	byChannel := func(blocks int) func(*arrival) {
		return func(a *arrival) {
			a.phone.Wire.Cut()
			rig.Ask[op.Splice](a.hub, &op.CancelSplice{Channel: a.phone.Far.Alias})
			a.windDown(blocks)
			a.Heal()
			a.Advance(2 * time.Minute)
			require.Len(t, a.phone.Channels(), 2)
		}
	}
	for name, pay := range map[string]func(*arrival){"a splice": bySplice, "a mined channel": byChannel(5), "a channel in the mempool": byChannel(0)} {
		for _, restored := range []string{"before the payment", "after the repayment", "the shards alone", "never"} {
			t.Run(name+", "+restored, func(t *testing.T) {
				a := newArrival(t, rig.Options{}, rig.Options{})
				backup := a.hub.Backup()
				a.collect()
				show := a.keepShowing(func(*lnwire.DebtNote) {})
				pay(a)
				switch restored {
				case "after the repayment":
					backup = a.hub.Backup()
				case "the shards alone":
					backup[0] = a.hub.Backup()[0]
				}
				if restored != "never" {
					a.hub.RollBack(backup)
					a.hub.Recover()
				}
				show()
				require.Equal(t, pushed, a.delivered())
			})
		}
	}
}

func TestAnAlteredNoteGetsNothing(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	show := a.keepShowing(func(n *lnwire.DebtNote) { n.Request++ })
	a.restoreHub(backup)
	show()
	require.Equal(t, pushed, a.delivered())
}

func TestOpenBugARestoredHubForgetsAPushWhoseNoteNeverReachedThePhone(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.phone.Far.Out.HoldAt(lnwire.TypeArrivalResult)
	a.send()
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	a.restoreHub(backup)
	openbugs.Expect(t, "push-1", a.delivered() == pushed, "the phone gets its payment", a.status())
}

// A push changes no commitment, so the payee's channel agrees with the old records, and is never stale.
func TestAnOverriddenHubPaysTheNoteOfAPush(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	a.phone.Wire.Cut()
	a.phone.Far.Out.Release()
	a.hub.Override(backup)
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	show()
	a.hub.Recover()
	show()
	require.Equal(t, pushed, a.delivered())
}

// payerOfALostSplice has a lone hub lose its state while the payer is away and the push is in the mempool.
// The backup has the payer's HTLC. It returns how the payment ends.
func payerOfALostSplice(t *testing.T, restart func(hub *rig.Node, backup rig.Disk)) op.PaymentStatus {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.send()
	expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](a.payer.Out).Expiry)
	a.payer.Wire.Cut()
	backup := a.hub.Backup()
	a.phone.Out.Release()
	a.Advance(3 * time.Second)
	require.Len(t, a.Chain.Mempool(), 1, "the splice")

	restart(a.hub, backup)
	a.hub.Recover()
	for a.Chain.Tip().Height <= expiry {
		a.Heal()
		a.Advance(time.Second)
		a.Mine(1)
	}
	require.Equal(t, op.InvoicePaid, a.status())
	require.Equal(t, pushed, a.delivered())
	return a.payment().Status
}

func TestThePayerOfASpliceInTheMempoolPaysAfterACrashOrADeclaredRestore(t *testing.T) {
	require.Equal(t, op.PaymentSucceeded, payerOfALostSplice(t, func(hub *rig.Node, _ rig.Disk) { hub.Crash() }))
	require.Equal(t, op.PaymentSucceeded, payerOfALostSplice(t, (*rig.Node).RollBack))
}

func TestThePayerOfASpliceInTheMempoolPaysAfterAnUnnoticedRestore(t *testing.T) {
	require.Equal(t, op.PaymentSucceeded, payerOfALostSplice(t, (*rig.Node).RestoreCopy))
}
