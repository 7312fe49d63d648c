package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

const day = 24 * time.Hour

// only returns the one entry of a kind.
func (x export) only(t *testing.T, kind ledger.Kind) ledger.Entry {
	t.Helper()
	found := slices.DeleteFunc(slices.Clone(x.entries), func(e ledger.Entry) bool { return e.Kind != kind })
	require.Len(t, found, 1)
	return found[0]
}

func TestAPaymentIsBookedWhenItSucceeds(t *testing.T) {
	h := newHarbor(t, 2)
	alice, bob := h.phones[0], h.phones[1]
	held := alice.Hold(bob, 5000)
	h.Advance(day)
	boundary := h.Now()
	held.Settle()
	held.Succeeds()
	at := h.export(alice.Node).only(t, ledger.Payment).At
	require.False(t, at.Before(boundary))

	h.Advance(time.Second)
	h.prune(alice.Node, h.Now())
	require.WithinDuration(t, at.Truncate(day), h.export(alice.Node).only(t, ledger.PrunedPayments).At, 0)
}

func TestAPushIsBookedWhenItsFundingIsMined(t *testing.T) {
	h := newHarbor(t, 1)
	shop := h.Node("shop", rig.Options{})
	h.Fund([]*rig.Node{h.hub}, 2*rig.Capacity)
	h.Connect(h.hub, shop)
	h.hub.Call(&op.Open{Key: h.Key(), Channels: []op.NewChannel{{Peer: shop.ID, Capacity: rig.Capacity, Push: rig.Half.Msat()}}})
	h.Advance(time.Minute)
	require.NotEmpty(t, h.Chain.Mempool())
	require.Empty(t, h.export(shop).entries)
	boundary := h.Now()
	h.Mine(1)
	at := h.export(shop).only(t, ledger.Open).At
	require.False(t, at.Before(boundary))

	h.Advance(time.Minute)
	shop.Crash()
	h.Mine(6)
	require.WithinDuration(t, at, h.export(shop).only(t, ledger.Open).At, 0)
}

func TestAClockIn1970DatesNothingLongBeforeTheNewestBlock(t *testing.T) {
	h := newHarbor(t, 2)
	alice, bob := h.phones[0], h.phones[1]
	nodes := []*rig.Node{h.hub, alice.Node, bob.Node}
	h.order(alice.Node, &op.RequestSplice{Key: h.Key(), Channel: alice.Alias, Amount: -splicedOut, Mode: op.SpliceNow})
	h.mine(3) // The cursors now have a block's date, and the next start hears of no other.
	present := h.Now()
	h.Sim.Skip(time.Unix(30, 0).Sub(present))
	for _, n := range nodes {
		n.Crash()
	}
	h.Heal()

	paid := alice.Pay(bob, 5000)
	paid.Succeeds()
	h.order(bob.Node, &op.RequestSplice{Key: h.Key(), Channel: bob.Alias, Amount: -splicedOut, Mode: op.SpliceNow})
	h.order(alice.Node, &op.Close{Channel: alice.Alias})
	for range 6 {
		h.Chain.Mine(present)
		h.Advance(time.Second)
	}
	h.Sim.Skip(present.Sub(h.Now()) + time.Minute)

	for _, n := range nodes {
		for _, e := range h.export(n).entries {
			require.WithinDuration(t, present, e.At, 3*time.Hour, "%+v", e)
		}
		require.Zero(t, h.prune(n, present.Add(-31*day)))
	}
	h.export(alice.Node).only(t, ledger.Payment)
	h.export(bob.Node).only(t, ledger.Receipt)
}

func TestAClockThatIsAnHourSlowDatesNothingBeforeAnEarlierRow(t *testing.T) {
	h := newHarbor(t, 2)
	alice, bob := h.phones[0], h.phones[1]
	h.mine(1)
	alice.Pay(bob, 5000).Succeeds()
	first := h.export(alice.Node).only(t, ledger.Payment).At
	h.Sim.Skip(-70 * time.Minute)
	alice.Crash()
	h.Heal()
	alice.Pay(bob, 6000).Succeeds()
	for _, e := range h.export(alice.Node).entries {
		require.False(t, e.Kind == ledger.Payment && e.At.Before(first), "%+v", e)
	}
}

func TestASlowClockAddsNoRowToAnHourThatHasBeenExported(t *testing.T) {
	for name, slow := range map[string]func(*harbor, *rig.End){
		"while it runs": func(h *harbor, _ *rig.End) { h.Sim.Skip(-70 * time.Minute) },
		"at a restart": func(h *harbor, e *rig.End) {
			h.Sim.Skip(-70 * time.Minute)
			e.Crash()
		},
		"after a restart": func(h *harbor, e *rig.End) {
			e.Crash()
			h.Advance(time.Second)
			h.Sim.Skip(-70 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t, 2)
			alice, bob := h.phones[0], h.phones[1]
			h.mine(1)
			h.Advance(80 * time.Minute)
			before, end := len(h.export(alice.Node).entries), h.Now().Truncate(time.Hour)
			slow(h, alice)
			h.Heal()
			alice.Pay(bob, 6000).Succeeds()
			h.Fund([]*rig.Node{alice.Node}, rig.Coin)
			entries := h.export(alice.Node).entries
			require.Len(t, entries, before+2)
			require.Len(t, slices.DeleteFunc(entries, func(e ledger.Entry) bool { return !e.At.Before(end) }), before)
		})
	}
}
