package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel"
)

func TestARestoredHubCollectsAPushFromAPayerThatWasAway(t *testing.T) {
	for _, c := range []struct {
		backup  string
		spliced bool
	}{{"before the payment", false}, {"before the payment", true}, {"with the HTLC", false}, {"with the HTLC", true}, {"before the channel", true}} {
		t.Run(fmt.Sprint("backup ", c.backup, ", spliced: ", c.spliced), func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			backup := a.hub.Backup()
			if c.backup == "before the channel" {
				a.phone = a.addPhone("younger", rig.Options{})
				a.pay = a.invoice(a.phone.Node, largeAmount)
			}
			a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
			a.send()
			if c.backup == "with the HTLC" {
				backup = a.hub.Backup()
			}
			a.payer.Wire.Cut()
			if !c.spliced {
				a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
			}
			a.phone.Out.Release()
			a.Advance(3 * time.Second)
			if c.spliced {
				a.Mine(4)
				require.Equal(t, op.InvoicePaid, a.status())
			}
			require.Equal(t, op.PaymentPending, a.payment().Status)
			a.restoreHub(backup)
			require.Equal(t, op.InvoicePaid, a.status())
			require.Equal(t, op.PaymentSucceeded, a.payment().Status)
			require.Equal(t, pushed, a.delivered())
			summary, err := books.Export(source{a.hub, a.World}, func(*ledger.Entry) error { return nil })
			require.NoError(t, err)
			require.True(t, summary.Reconciled(), "%+v", summary)
		})
	}
}

func TestAPhoneForgetsADeliveredPushAndShowsItOnNoOpenChannel(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	a.windDown(4)
	a.phone.Crash()
	a.Heal()
	a.Mine(channel.ReceiptLife - 4)
	require.Len(t, rig.Sent[*lnwire.ArrivalAnswer](a.phone.Out), 1)
	require.Len(t, a.phone.Shard().Keys(keyspace.Acceptances), 1)
	a.Mine(4)
	require.Empty(t, a.phone.Shard().Keys(keyspace.Acceptances))
}

// addPayer opens a channel to a new phone for each of its balances.
func (a *arrival) addPayer(name string, balances ...ln.Msat) (end *rig.End) {
	phone := a.Node(name, rig.Options{})
	a.Fund([]*rig.Node{phone}, rig.Coin, rig.Coin)
	for _, balance := range balances {
		a.Fund([]*rig.Node{a.hub}, 2*rig.Capacity)
		end = a.Open(a.hub, rig.Capacity, balance, phone)[0].Far
	}
	return end
}

func TestARestoredHubCollectsEachPartOfAPush(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.payer, a.pay.MultiPart = a.addPayer("in parts", largeAmount*2/3, largeAmount*2/3), true
	backup := a.hub.Backup()
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.send()
	require.Len(t, rig.Sent[*lnwire.ArrivalOffer](a.phone.Far.Out)[0].Parts, 2)
	a.payer.Wire.Cut()
	a.phone.Out.Release()
	a.Advance(3 * time.Second)
	a.Mine(4)
	require.Equal(t, op.InvoicePaid, a.status())
	a.restoreHub(backup)
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	var possible ln.Msat
	_, err := books.Export(source{a.hub, a.World}, func(e *ledger.Entry) error {
		possible += e.PossibleLoss
		return nil
	})
	require.NoError(t, err)
	require.Zero(t, possible, "both parts are claimed")
}

func TestThePushOfOnePayerCollectsNothingFromASecond(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	second := a.addPayer("second", rig.Half.Msat())
	backup := a.hub.Backup()
	a.send()
	a.windDown(4)
	a.payer = second
	second.Far.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	a.send()
	require.Equal(t, 1, second.View().HTLCs)
	second.Wire.Cut()
	a.restoreHub(backup)
	a.Mine(600)
	require.Equal(t, op.PaymentFailed, a.payment().Status)
}
