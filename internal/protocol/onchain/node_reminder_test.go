package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel"
)

// settledAfterACopy returns a hub's disk from before a payee settled with it, which the payer has not heard.
func settledAfterACopy(t *testing.T, hub rig.Options, place string) (*town, *rig.Payment, rig.Disk) {
	signed := place == "signed"
	if signed {
		place = "parked"
	}
	w, p, old, release := copiedMidway(t, hub, place)
	w.payer.Wire.Cut()
	release()
	w.Advance(3 * time.Second)
	if signed {
		old = w.hub.Backup()
	}
	p.Settle()
	w.Advance(time.Minute)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	return w, p, old
}

func TestAPayeeGivesARestoredHubThePreimageThatItHasLost(t *testing.T) {
	t.Parallel()
	places := []string{"signed"}
	for place := range unsigned {
		places = append(places, place)
	}
	ways := map[string]func(*town, rig.Disk){
		"a copy":      func(w *town, old rig.Disk) { w.hub.RestoreCopy(old) },
		"an override": func(w *town, old rig.Disk) { w.hub.Override(old) },
		"a payee that is closing": func(w *town, old rig.Disk) {
			w.hub.RestoreCopy(old)
			w.forceClose(w.payee)
			w.payee.Crash()
		},
	}
	for _, place := range places {
		for how, restore := range ways {
			t.Run(place+", "+how, func(t *testing.T) {
				t.Parallel()
				w, p, old := settledAfterACopy(t, rig.Options{Alone: how != "an override"}, place)
				restore(w, old)
				w.Heal()
				w.Advance(time.Minute)
				require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
				w.balance(gains{payer: -stake, payee: stake})
				_, err := books.Export(bookkeeper{w.World, w.hub}, func(e *ledger.Entry) error {
					require.False(t, e.Kind == ledger.Close && e.Amount > 0, "the close has brought a gain: %+v", e)
					return nil
				})
				require.NoError(t, err)
				w.exported(w.payee.Far)
			})
		}
	}
}

func TestAPeerOnAnOldDiskIsToldOnlyThePreimagesThatItHasPaidFor(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	other := w.Node("other", rig.Options{})
	w.Fund([]*rig.Node{other}, 2*rig.Capacity)
	second := w.Open(other, rig.Capacity, 0, w.payee.Node)[0]
	old := w.hub.Backup()
	second.Pay(second.Far, 1000).Succeeds()
	cancelled := w.payee.Far.Hold(w.payee, 1000)
	w.Run()
	cancelled.Cancel()
	paid := w.paysPayee(10)
	w.hub.Restore(old)
	w.Heal()
	told := rig.Last[*lnwire.PaidHTLCs](w.payee.Out).HTLCs
	require.Len(t, told, 1)
	require.Equal(t, paid.Preimage, told[0].Preimage)
}

func TestReceiptsGoWithTheirChannel(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	for range 520 { // more than a batch
		w.payee.Far.Pay(w.payee, 1000)
		w.Run()
	}
	require.Len(t, w.payee.Shard().Keys("V"), 520)
	shard := w.payee.Shard()
	w.closeByAgreement()
	w.Mine(channel.ReceiptLife)
	require.Len(t, shard.Keys("V"), 520)
	w.Mine(1)
	w.Advance(time.Second)
	require.Empty(t, shard.Keys("V"))
}
