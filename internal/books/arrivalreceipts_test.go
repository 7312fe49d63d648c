package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/books"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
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
