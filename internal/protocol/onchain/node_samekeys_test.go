package onchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestARestoredHubTellsApartYoungerChannelsWithTheSamePaymentKeys(t *testing.T) {
	t.Parallel()
	uncollected, confused := restoreBesideManyChannels(t, true)
	require.Empty(t, uncollected)
	require.Empty(t, confused)
}

func TestARestoredHubCollectsOnOverAHundredChannelsThatItsBackupHas(t *testing.T) {
	t.Parallel()
	uncollected, confused := restoreBesideManyChannels(t, false)
	require.Empty(t, uncollected)
	require.Empty(t, confused)
}

// restoreBesideManyChannels restores a hub that has paid out one forward from each of a payer's channels. It returns
// the numbers of the channels whose forwards it did not collect, and of those that it does not list exactly once.
func restoreBesideManyChannels(t *testing.T, younger bool) (uncollected, confused []int) {
	// The shard has 16 payment keys and the phone has 64, so about 12 pairs of channels have the same two.
	const shards, channels, capacity = 256, 160, ln.Sat(400_000)
	w := &town{World: rig.New(t, 1), t: t}
	w.hub = w.Node("hub", rig.Options{Hub: true, Alone: true, Shards: shards, AnchorReserve: anchorReserve})
	payer := w.Node("payer", rig.Options{})
	var phones []*rig.Node
	for _, name := range "abcdefgh" {
		phones = append(phones, w.Node("payee "+string(name), rig.Options{}))
	}
	w.Fund([]*rig.Node{w.hub}, 2*channels*capacity, 10*rig.Capacity, rig.Coin, rig.Coin)
	w.Fund(append(phones, payer), rig.Coin, rig.Coin)
	payees := w.Open(w.hub, rig.Capacity, 0, phones...)
	old := w.hub.Backup()
	ends := w.Open(w.hub, capacity, capacity.Msat()/2, slices.Repeat([]*rig.Node{payer}, channels)...)
	if younger {
		w.spliceSomeTwins(ends)
	} else {
		old = w.hub.Backup()
	}
	var payments []*rig.Payment
	for i, e := range ends {
		payments = append(payments, e.Far.Hold(payees[i%len(payees)].Far, 10_000_000))
		w.Run()
	}
	ends[0].Wire.Cut()
	w.Advance(3 * time.Second)
	for _, p := range payments {
		p.Settle()
	}
	w.Advance(3 * time.Second)
	for i, p := range payments {
		require.Equal(t, op.InvoicePaid, invoiceOf(payees[i%len(payees)].Far, p).Status)
	}

	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Advance(5 * time.Second)
	w.Mine(12)
	listed := map[ln.ChannelID]int{}
	for _, c := range w.hub.Channels() {
		listed[c.ID]++
	}
	for i, e := range ends {
		if w.status(e.Far, payments[i]) != op.PaymentSucceeded {
			uncollected = append(uncollected, i)
		}
		if listed[e.On.ID] != 1 {
			confused = append(confused, i)
		}
	}
	return uncollected, confused
}

// spliceSomeTwins leaves four pairs of channels that share their keys with ids that do not follow from their fundings.
func (w *town) spliceSomeTwins(all []*rig.End) {
	var ends []*rig.End
	alike := map[bolt3.Obscured][]*rig.End{}
	for _, e := range all {
		number, _ := bolt3.ObscuredNumber(e.Commitments()[0].Tx)
		if alike[number] = append(alike[number], e); len(alike[number]) == 2 && len(ends) < 8 {
			ends = append(ends, alike[number]...)
		}
	}
	require.Len(w.t, ends, 8)
	for _, e := range ends {
		e.Far.Request(-20_000, op.SpliceNow)
		w.Advance(time.Second)
	}
	w.Advance(time.Minute)
	w.Mine(6)
	for _, e := range ends {
		require.NotEqual(w.t, e.On.ID, ln.NewChannelID(e.View().Funding))
	}
}
