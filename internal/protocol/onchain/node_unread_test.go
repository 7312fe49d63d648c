package onchain_test

import (
	"crypto/sha256"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// youngerThanACopy returns a hub's disk from before a held forward. It lacks the points of the commitments that have the forward.
func youngerThanACopy(t *testing.T) (*town, *rig.Payment, rig.Disk) {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	for _, e := range w.phones() {
		e.Far.Pay(e, 1000).Succeeds()
	}
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	return w, p, old
}

var lostForwards = map[string]func(*testing.T) (*town, *rig.Payment, rig.Disk){"older": movedSinceACopy, "younger": youngerThanACopy}

func (w *town) spliceThePayers() {
	w.payer.Request(spliced, op.SpliceNow)
	w.Advance(time.Second)
	w.Mine(4)
	require.Equal(w.t, op.SpliceLocked, w.payer.Splice().Status)
}

func TestARestoredHubCollectsAForwardWheneverItLearnsHow(t *testing.T) {
	t.Parallel()
	closedFor := func(blocks int) func(*town, *rig.Payment, rig.Disk) {
		return func(w *town, p *rig.Payment, old rig.Disk) {
			w.settlesUnheard(p, old)
			w.forceClose(w.payer)
			w.Mine(blocks)
			w.hub.Crash()
			w.Heal()
		}
	}
	for name, scene := range map[string]func(*town, *rig.Payment, rig.Disk){
		"both are there": func(w *town, p *rig.Payment, old rig.Disk) {
			w.settlesUnheard(p, old)
			w.Heal()
		},
		"the payee settles after the closes": func(w *town, p *rig.Payment, old rig.Disk) {
			w.hub.RestoreCopy(old)
			w.Heal()
			w.Mine(5)
			w.hub.Crash()
			p.Settle()
		},
		"the payee has claimed before the payer is back": func(w *town, p *rig.Payment, old rig.Disk) {
			w.settlesUnheard(p, old)
			w.payee.Wire.Connect()
			w.Mine(8)
			w.hub.Crash()
			w.Heal()
		},
		"the payer's close is mined before they meet": closedFor(1),
		"it is final by then":                         closedFor(6),
		"the hub reads it only after they have met": func(w *town, p *rig.Payment, old rig.Disk) {
			w.hub.Stop()
			w.forceClose(w.payer)
			w.Mine(6)
			w.settlesUnheard(p, old)
			w.Heal()
		},
		"it is on a splice that the copy lacks": func(w *town, p *rig.Payment, old rig.Disk) {
			w.spliceThePayers()
			w.settlesUnheard(p, old)
			w.Heal()
		},
		"a reorg moves it": func(w *town, p *rig.Payment, old rig.Disk) {
			w.settlesUnheard(p, old)
			w.Heal()
			w.Mine(2)
			require.NoError(w.t, w.Chain.Reorg(w.Now(), 2))
		},
	} {
		for age, copied := range lostForwards {
			t.Run(age+", "+name, func(t *testing.T) {
				t.Parallel()
				w, p, old := copied(t)
				scene(w, p, old)
				require.False(t, w.hubIsShort(p))
				require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
				require.InDelta(t, int64(w.opening[w.hub]), int64(w.worth(w.hub)), float64(feeSlack))
				require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
			})
		}
	}
}

func TestARestoredHubNeedsNoWordToReadACommitmentThatOnlyASpliceHasChanged(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	old := w.hub.Backup()
	w.spliceThePayers()
	w.settlesUnheard(p, old)
	w.forceClose(w.payer)
	w.payee.Wire.Connect()
	require.False(t, w.hubIsShort(p))
}

func TestARestoredHubBooksAForwardThatItCannotCollectAsALoss(t *testing.T) {
	t.Parallel()
	for age, copied := range lostForwards {
		t.Run(age, func(t *testing.T) {
			t.Parallel()
			w, p, old := copied(t)
			w.settlesUnheard(p, old)
			w.payerNames(anotherPoint)
			loss := regexp.MustCompile("lost|ours to claim")
			w.mineUntil(320+2*w.window(), func() bool { return loss.MatchString(w.payer.Far.View().Alarm) })
			require.True(t, w.hubIsShort(p))
			require.InDelta(t, int64(-stake.Msat()), int64(w.exported(w.payer.Far)[ledger.Loss]), float64(feeSlack.Msat()))
		})
	}
}

func TestAWrittenOffForwardIsCollectedWhenItsPointComes(t *testing.T) {
	t.Parallel()
	w, p, old := movedSinceACopy(t)
	w.settlesUnheard(p, old)
	w.payerNames(anotherPoint)
	require.True(t, w.hubIsShort(p))
	unchanged := w.endPeriod(w.payer.Far)
	w.payer.Out.Release()
	w.reconnect(w.payer)
	require.False(t, w.hubIsShort(p))
	sums := w.exported(w.payer.Far)
	require.Zero(t, sums[ledger.Loss]+sums[ledger.Gain])
	unchanged()
}

func TestARestoredHubLeavesAYoungerForwardThatNobodyHasClaimedToItsPayer(t *testing.T) {
	t.Parallel()
	w, claimed, old := youngerThanACopy(t)
	cancelled, _ := w.hold(stake)
	w.settlesUnheard(claimed, old)
	cancelled.Cancel()
	w.Heal()
	w.Mine(320 + 2*w.window())
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, claimed))
	require.Equal(t, op.PaymentFailed, w.status(w.payer, cancelled))
	require.InDelta(t, int64(w.opening[w.payer.Node]-stake), int64(w.worth(w.payer.Node)+w.payer.View().Recovering), float64(feeSlack))
	require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
}

func TestARestoredHubTakesBackAForwardThatItsPayeeCancels(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*town){
		"it is asked to close": func(*town) {},
		"it has closed": func(w *town) {
			w.closeUnheard(w.payee)
			w.Mine(6)
		},
		"it has spliced": func(w *town) {
			w.spliceIn(op.SpliceNow)
			w.Mine(4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, p, old := movedSinceACopy(t)
			before(w)
			w.hub.RestoreCopy(old)
			p.Cancel()
			w.Heal()
			w.Mine(320 + 2*w.window())
			require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
			w.balance(gains{})
			require.Zero(t, w.exported(w.payee.Far)[ledger.Loss])
		})
	}
}

func TestARestoredHubLeavesAForwardToAPayeeThatHasSettledItAndSleeps(t *testing.T) {
	t.Parallel()
	for name, heard := range map[string]bool{"they meet before its claim": true, "they meet after the expiry": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, p, old := movedSinceACopy(t)
			w.payee.Far.Out.Hold() // so that the HTLC stays in its commitment
			p.Settle()
			w.Advance(3 * time.Second)
			p.Succeeds()
			w.hub.RestoreCopy(old)
			w.payee.Far.Out.Release()
			if heard {
				w.Heal()
			} else {
				w.forceClose(w.payee)
			}
			w.payee.Stop()
			w.payer.Wire.Connect()
			w.Mine(320 + 2*w.window())
			w.payee.Mute = true
			w.Heal()
			w.Mine(5)
			w.payee.Mute = false
			w.Mine(10)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			require.InDelta(t, int64(w.opening[w.hub]), int64(w.worth(w.hub)), float64(feeSlack), "it has neither taken it back nor paid alone")
		})
	}
}

func TestARestoredPhoneTakesBackAPaymentThatFails(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	old := w.payer.Backup()
	w.payer.Far.Pay(w.payer, 1000).Succeeds()
	w.Advance(3 * time.Second)
	w.payer.RestoreCopy(old)
	w.Heal()
	p.Cancel()
	w.Mine(320 + 2*w.window())
	w.balance(gains{})
}

func (w *town) anotherPayer(name string) *rig.End {
	phone := w.Node(name, rig.Options{})
	w.Fund([]*rig.Node{phone}, rig.Coin, rig.Coin)
	return w.Open(w.hub, 8*stake, (4 * stake).Msat(), phone)[0].Far
}

// payAgain sends the hub another HTLC for a payment's invoice.
func (w *town) payAgain(e *rig.End, p *rig.Payment, amount ln.Sat) {
	e.Call(&op.Pay{
		Key: w.Key(), Payee: w.payee.ID, Hash: p.Preimage.Hash(), Secret: sha256.Sum256(p.Preimage[1:]), Amount: amount.Msat(), Channel: e.Alias, FinalDelta: 200,
		Hints: [][]ln.Hop{{w.payee.Hint()}},
	})
	w.Advance(time.Second)
	require.Equal(w.t, 1, e.View().HTLCs)
}

func TestAPayeesClaimCollectsNoHTLCOfAnotherAmount(t *testing.T) {
	t.Parallel()
	for name, amount := range map[string]ln.Sat{"smaller": stake / 4, "larger": 2 * stake} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			other := w.anotherPayer("other")
			old := w.hub.Backup()
			p, _ := w.hold(stake)
			w.Advance(3 * time.Second)
			w.payee.Far.Out.Hold()
			w.payAgain(other, p, amount)
			w.settlesUnheard(p, old)
			w.payee.Far.Out.Release()
			w.payee.Wire.Connect()
			other.Wire.Connect()
			w.Mine(10)
			w.Heal()
			w.Mine(320 + 2*w.window())
			require.Equal(t, op.PaymentFailed, w.status(other, p))
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
			require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
		})
	}
}

func TestOneClaimByAPayeeCollectsFromOneOfSeveralPayers(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"in time": false, "after their timeouts": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			payers := []*rig.End{w.payer}
			for _, name := range []string{"second", "third", "fourth"} { // in both shards
				payers = append(payers, w.anotherPayer(name))
			}
			old := w.hub.Backup()
			p, _ := w.hold(stake)
			w.Advance(3 * time.Second)
			w.payee.Far.Out.Hold()
			for _, e := range payers[1:] {
				w.payAgain(e, p, stake)
			}
			if late {
				w.hub.Stop()
				p.Settle()
				w.Mine(320 + 2*w.window())
			}
			w.settlesUnheard(p, old)
			w.payee.Far.Out.Release()
			w.Heal()
			w.Mine(8)
			w.hub.Crash()
			w.Heal()
			w.Mine(320 + 2*w.window())
			paid := 0
			for _, e := range payers {
				if w.status(e, p) == op.PaymentSucceeded {
					paid++
				}
			}
			if lost := -w.exported(w.payer.Far)[ledger.Loss]; late {
				require.Zero(t, paid)
				require.InDelta(t, int64(stake), int64(lost.Sat()), float64(feeSlack))
			} else {
				require.Equal(t, 1, paid)
				require.Zero(t, lost)
			}
		})
	}
}
