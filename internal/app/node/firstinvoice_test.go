package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The hub tells its fees only once the channel is paid for, and so after the phone has seen that payment.
func TestAnInvoiceJustAfterAFirstPaymentNamesItsChannelOrIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		terms := &lsps.Terms{MinFee: 2_000_000, MaxPayment: 500_000_000, Spare: 200_000, MaxUnpaid: 10}
		w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 3, Sell: terms})
		newcomer := w.Node("newcomer", rig.Options{})
		wire := w.Connect(newcomer, hub)
		w.Run()
		time.Sleep(time.Until(w.Now()))
		s := &stage{World: w, t: t, hub: newcomer}
		m := s.machine()
		m.cfg.Coordinator = false
		create := func(r *NewInvoice) (*invoice.Invoice, error) {
			made, err := m.CreateInvoice(t.Context(), r)
			if err != nil {
				return nil, err
			}
			return invoice.Decode(made.Text)
		}
		first, err := create(&NewInvoice{Amount: 50_000_000, Buy: &Purchase{Peer: hub.ID, FeeLimit: 2_000_000, TrustUnconfirmed: true}})
		require.NoError(t, err)
		wire.From(hub).HoldAt(lnwire.TypeChannelUpdate)
		paid := phones[0].Call(&op.Pay{
			Key: w.Key(), Payee: newcomer.ID, Hash: first.Hash, Amount: first.Amount, Secret: first.Secret, FinalDelta: first.FinalDelta, Hints: first.Hints,
		})
		s.wait(3 * time.Second)
		require.Nil(t, rig.Answer[op.Payment](w, paid).Failure)
		newcomer.Crash()

		next := &NewInvoice{Key: "k", Amount: 1000}
		require.True(t, hasCode(errOf(create(next)), op.Unavailable))
		w.Heal()
		s.wait(3 * time.Second)
		second, err := create(next)
		require.NoError(t, err)
		require.Len(t, second.Hints, 1)
	})
}
