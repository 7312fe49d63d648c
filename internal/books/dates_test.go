package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/op"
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
