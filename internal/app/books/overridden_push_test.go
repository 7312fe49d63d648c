package books_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// collectBehindThePayersBack is collect with a payer that is away. It returns a backup that has that payer's HTLC.
func (a *arrival) collectBehindThePayersBack() rig.Disk {
	a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.send()
	a.payer.Wire.Cut()
	backup := a.hub.Backup()
	a.phone.Out.Release()
	a.Advance(time.Second)
	return backup
}

func TestANoteIsPaidOnceAndCollectedThoughItsChannelAgrees(t *testing.T) {
	losses := map[string]func(*arrival, rig.Disk){
		"an override":          func(a *arrival, old rig.Disk) { a.hub.Override(old) },
		"one shard's override": func(a *arrival, old rig.Disk) { a.hub.OverrideOne(a.phone.Far.Shard(), old) },
		"a host's snapshot":    func(a *arrival, old rig.Disk) { a.hub.Restore(old) },
		"a copy":               func(a *arrival, old rig.Disk) { a.hub.RestoreCopy(old) },
	}
	sequels := map[string]func(*arrival){
		"nothing": func(*arrival) {},
		"a splice that the phone has signed": func(a *arrival) {
			a.phone.Out.HoldAt(lnwire.TypeTxSignatures)
			a.phone.Far.Out.Release()
			a.Advance(500 * time.Millisecond)
			require.NotEmpty(a.T, a.phone.Channels()[0].Candidates)
			require.Empty(a.T, a.Chain.Mempool())
		},
		"a locked splice": func(a *arrival) {
			a.phone.Far.Out.Release()
			a.Advance(3 * time.Second)
			a.Mine(4)
			require.Equal(a.T, op.InvoicePaid, a.status())
		},
		"a repayment": func(a *arrival) {
			a.phone.Wire.Cut()
			rig.Ask[op.Splice](a.hub, &op.CancelSplice{Channel: a.phone.Far.Alias})
			a.windDown(5)
			a.Heal()
			a.Advance(2 * time.Minute)
		},
	}
	for loss, goBack := range losses {
		for sequel, goOn := range sequels {
			for _, lost := range []string{"the payment", "the answer"} {
				t.Run(loss+" loses "+lost+" and "+sequel, func(t *testing.T) {
					a := newArrival(t, rig.Options{Alone: !strings.HasSuffix(loss, "override")}, rig.Options{})
					backup := a.hub.Backup()
					if lost == "the answer" {
						backup = a.collectBehindThePayersBack()
					} else {
						a.collect()
					}
					show := a.keepShowing(func(*lnwire.DebtNote) {})
					goOn(a)
					goBack(a, backup)
					a.phone.Crash()
					for range 12 {
						a.Heal()
						a.Advance(time.Minute)
						a.hub.Recover()
						a.Mine(1)
					}
					for range 3 {
						require.Equal(t, op.InvoicePaid, a.status())
						require.Equal(t, pushed, a.delivered())
						require.Equal(t, op.PaymentSucceeded, a.payment().Status)
						if loss != "one shard's override" { // which leaves a row of the kind unknown
							a.export(a.hub)
						}
						a.hub.Crash()
						a.hub.Recover()
						show()
					}
				})
			}
		}
	}
}

func TestAnOverriddenHubPaysNoNoteWhoseRepaymentItRead(t *testing.T) {
	rereadRepayment(t, func(hub *rig.Node, old rig.Disk) { hub.Override(old) })
}

func TestAPaidNoteNeitherHaltsASoundHubNorClosesItsChannel(t *testing.T) {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	a.collect()
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	for range 2 {
		show()
		a.hub.Crash()
	}
	show()
	require.False(t, rig.Ask[op.Recovery](a.hub, &op.GetRecovery{}).Halted)
	require.Equal(t, op.ChannelOpen, a.phone.Far.View().Status)
}

func TestAPaidNoteProvesNothingOnAnUnfundedChannelThatTakesItsID(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.collect()
	id, result := rig.Last[*lnwire.ArrivalOffer](a.phone.Far.Out).Via, rig.Last[*lnwire.ArrivalResult](a.phone.Far.Out)
	a.windDown(4)
	a.phone.Call(&op.Close{Channel: a.phone.Alias})
	a.Advance(time.Minute)
	a.Mine(2400)
	a.Fund([]*rig.Node{a.phone.Node}, rig.Coin)

	a.phone.Far.Out.Hold()
	rig.Edit(a.phone.Out, func(m *lnwire.OpenChannel) { m.ID = id })
	a.phone.Call(&op.Open{Key: "again", Channels: []op.NewChannel{{Peer: a.hub.ID, Capacity: 200_000}}})
	a.Advance(time.Second)
	require.Equal(t, id, rig.Last[*lnwire.AcceptChannel](a.phone.Far.Out).ID)
	a.phone.Out.Inject(&lnwire.ArrivalAnswer{ArrivalID: result.ArrivalID, Note: result.Note})
	a.Advance(time.Second)
	require.False(t, rig.Ask[op.Recovery](a.hub, &op.GetRecovery{}).Halted)
}

func TestASlowNoteComesBeforeTheAgreementThatWouldRefundItsPayer(t *testing.T) {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	a.hub.Restore(a.collectBehindThePayersBack())
	a.phone.Far.Out.Release()
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.Advance(time.Second)
	a.phone.Wire.Connect()
	a.Advance(time.Second)
	require.False(t, a.phone.Far.View().Online, "the channel agrees before the note has come")
	for range 12 {
		a.Heal()
		a.Advance(time.Minute)
		a.hub.Recover()
		a.Mine(1)
	}
	require.Equal(t, pushed, a.delivered())
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
}

func TestALateNoteDoesNotHaltARecoveredHubAgain(t *testing.T) {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	a.hub.Restore(backup)
	a.payer.Wire.Connect()
	a.Advance(time.Minute)
	require.True(t, rig.Ask[op.Recovery](a.hub, &op.GetRecovery{}).Halted)
	a.hub.Recover()
	a.hub.Crash()
	a.keepShowing(func(*lnwire.DebtNote) {})()
	require.False(t, rig.Ask[op.Recovery](a.hub, &op.GetRecovery{}).Halted)
	require.Equal(t, pushed, a.delivered())
}

func TestANoteIsPaidOnceAfterItsChannelIsArchived(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	a.phone.Wire.Cut()
	a.phone.Call(&op.Close{Channel: a.phone.Alias, Force: true})
	a.Advance(time.Second)
	a.hub.RollBack(backup)
	a.hub.Recover()
	a.Mine(130)
	archived := a.hub.Backup()
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	for _, fault := range []func(){func() {}, a.hub.Crash, func() { a.hub.RollBack(archived); a.hub.Recover() }} {
		fault()
		show()
		require.Equal(t, pushed, a.delivered())
		require.Equal(t, op.InvoicePaid, a.status())
	}
}

func TestANoteDoesNotHideTheProofOfASecondRestore(t *testing.T) {
	a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
	halted := func() bool { return rig.Ask[op.Recovery](a.hub, &op.GetRecovery{}).Halted }
	other := a.Node("other", rig.Options{})
	a.Fund([]*rig.Node{a.hub}, rig.Coin)
	witness := a.Open(a.hub, rig.Capacity, 0, other)[0]
	backup := a.hub.Backup()
	witness.Pay(witness.Far, 1_000_000)
	witness.Far.Pay(witness, 1_000_000)
	a.Advance(time.Second)
	a.hub.Restore(backup)
	a.Heal()
	a.Advance(time.Minute)
	require.True(t, halted())
	a.hub.Recover()
	a.Heal()
	a.Mine(6)
	a.Advance(time.Minute)
	pay := func() {
		p := a.payer.Pay(a.phone, 1000)
		a.Advance(time.Second)
		p.Succeeds()
	}
	pay()

	backup = a.hub.Backup()
	pay()
	a.collect()
	a.hub.Restore(backup)
	a.Advance(time.Second)
	require.False(t, halted())
	a.phone.Out.Release()
	a.phone.Far.Out.Release()
	a.phone.Wire.Connect()
	a.Advance(time.Minute)
	require.True(t, halted())
}
