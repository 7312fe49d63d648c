package books_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// rowsBefore exports a period, also while the books do not reconcile.
func (h *harbor) rowsBefore(n *rig.Node, until time.Time) (rows []ledger.Entry, err error) {
	_, err = books.Export(source{n, h.World}, func(e *ledger.Entry) error {
		rows = append(rows, *e)
		return nil
	})
	return slices.DeleteFunc(rows, func(e ledger.Entry) bool { return !e.At.Before(until) }), err
}

func TestAPeriodThatEndsWhileTheWalletLagsDoesNotChange(t *testing.T) {
	for name, begin := range map[string]func(h *harbor){
		"open": func(h *harbor) {
			shop := h.Node("shop", rig.Options{})
			h.Connect(h.hub, shop)
			h.hub.Call(&op.Open{Key: h.Key(), Channels: []op.NewChannel{{Peer: shop.ID, Capacity: rig.Capacity, Push: rig.Half.Msat()}}})
		},
		"splice to an address of ours": func(h *harbor) {
			ours := rig.Ask[op.Address](h.hub, &op.NewAddress{}).Script
			h.hub.Call(&op.RequestSplice{Key: h.Key(), Channel: h.phones[0].Far.Alias, Amount: -100_000, Script: ours, Mode: op.SpliceNow})
		},
		"close": func(h *harbor) { h.hub.Call(&op.Close{Channel: h.phones[0].Far.Alias}) },
	} {
		for _, blocks := range []int{1, 2, 3, 8} {
			t.Run(fmt.Sprint(name, " ", blocks), func(t *testing.T) {
				h := newHarbor(t, 1)
				h.Fund([]*rig.Node{h.hub}, 2*rig.Capacity)
				before := h.export(h.hub).entries
				begin(h)
				h.Advance(time.Minute)
				require.NotEmpty(t, h.Chain.Mempool())
				catchUp := h.hub.LagWallet()
				h.Mine(blocks)
				h.Advance(time.Second)
				until := h.Now()
				period, err := h.rowsBefore(h.hub, until)
				if blocks >= chain.FinalDepth {
					require.ErrorIs(t, err, books.ErrApart)
					require.Empty(t, period)
					return
				}
				require.NoError(t, err)

				catchUp()
				h.Mine(8)
				require.Greater(t, len(h.export(h.hub).entries), len(before))
				again, err := h.rowsBefore(h.hub, until)
				require.NoError(t, err)
				require.ElementsMatch(t, period, again)
			})
		}
	}
}

// A shard that has not read the block takes its own commitment for the close.
func TestNoRowIsMadeOfATransactionThatAShardHasYetToRead(t *testing.T) {
	h := newHarbor(t, 1)
	end := h.phones[0].Far
	h.hub.Call(&op.Close{Channel: end.Alias})
	h.Advance(time.Minute)
	h.hub.Mute = true
	h.hub.Call(&op.Close{Channel: end.Alias, Force: true})
	h.Advance(time.Second)
	deposits := h.export(h.hub).by[ledger.Deposit]
	catchUp := h.hub.LagShards()
	h.Mine(1)

	_, err := books.Export(source{h.hub, h.World}, func(e *ledger.Entry) error { return fmt.Errorf("a row: %+v", e) })
	require.ErrorIs(t, err, books.ErrApart)
	catchUp()
	x := h.export(h.hub)
	require.Equal(t, deposits, x.by[ledger.Deposit])
	require.Contains(t, x.by, ledger.Sweep)
}

// A group stores its place in the chain only now and then, so two of them resume from different blocks.
func TestAPhoneThatStartsWithNoChainServerCanExport(t *testing.T) {
	for name, last := range map[string]func(h *harbor, phone *rig.End){
		"a deposit": func(h *harbor, phone *rig.End) { h.Fund([]*rig.Node{phone.Node}, 100_000) },
		"a new channel": func(h *harbor, phone *rig.End) {
			shop := h.Node("shop", rig.Options{})
			h.Fund([]*rig.Node{shop}, 2*rig.Capacity)
			h.Connect(shop, phone.Node)
			h.Open(shop, rig.Capacity, 0, phone.Node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t, 1)
			phone := h.phones[0]
			last(h, phone)
			before := h.export(phone.Node)
			phone.Stop()
			phone.Lag(h.Chain.Tip().Height)
			phone.Restart()
			require.ElementsMatch(t, before.entries, h.export(phone.Node).entries)
		})
	}
}

// busyChain mines between the export's reading of the wallet and of the shards.
type busyChain struct {
	source
	mine func()
}

func (s busyChain) AskShards(request op.Request) ([]any, error) {
	if _, ok := request.(*op.GetBooks); ok {
		s.mine()
	}
	return s.source.AskShards(request)
}

func TestBlocksHoldUpAnExportOnlyIfTheyChangeTheWallet(t *testing.T) {
	h := newHarbor(t, 1)
	export := func() error {
		_, err := books.Export(busyChain{source{h.hub, h.World}, func() { h.Mine(chain.FinalDepth) }}, func(*ledger.Entry) error { return nil })
		return err
	}
	require.NoError(t, export())
	h.hub.Call(&op.Close{Channel: h.phones[0].Far.Alias})
	h.Advance(time.Minute)
	require.ErrorIs(t, export(), books.ErrApart)
	require.NoError(t, export())
}

func TestNoPeriodIsExportedWithoutACloseThatTheWalletHasYetToRead(t *testing.T) {
	for name, blocks := range map[string]int{"listed": 8, "archived": 120} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t, 1)
			phone := h.phones[0]
			h.hub.Call(&op.Close{Channel: phone.Far.Alias})
			h.Advance(time.Minute)
			catchUp := phone.LagWallet()
			h.Mine(blocks)
			phone.Stop()
			phone.Lag(h.Chain.Tip().Height)
			catchUp()
			phone.Restart()
			h.Advance(time.Second)
			until := h.Now()
			_, err := h.rowsBefore(phone.Node, until)
			require.ErrorIs(t, err, books.ErrApart)

			phone.See()
			h.Mine(1)
			period, err := h.rowsBefore(phone.Node, until)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(period, func(e ledger.Entry) bool { return e.Kind == ledger.Close }))
		})
	}
}

func TestAPhoneThatHasReadTheEndOfACloseExportsWithNoChainServer(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	held := phone.Hold(phone.Far, 100_000_000)
	h.Run()
	phone.Wire.Cut()
	h.hub.Call(&op.Close{Channel: phone.Far.Alias, Force: true})
	h.Advance(time.Minute)
	h.Mine(7)
	held.Settle()
	for n := 0; phone.View().Status != op.ChannelClosed; n++ {
		require.Less(t, n, 20)
		h.Advance(time.Minute)
		h.Mine(1)
	}
	before := h.export(phone.Node)
	phone.Stop()
	phone.Lag(h.Chain.Tip().Height)
	phone.Restart()
	require.ElementsMatch(t, before.entries, h.export(phone.Node).entries)
}

func TestAnExportShowsNoDifferenceForALockThatTheWalletHasYetToRead(t *testing.T) {
	h := newHarbor(t, 1)
	h.phones[0].Far.Request(-100_000, op.SpliceNow)
	h.Advance(time.Minute)
	catchUp := h.hub.LagWallet()
	h.Mine(4)
	h.Advance(time.Second)
	require.Equal(t, op.SpliceLocked, h.phones[0].Far.Splice().Status)
	h.hub.Stop()
	catchUp()
	h.hub.Lag(h.Chain.Tip().Height)
	h.hub.Restart()
	_, err := h.rowsBefore(h.hub, h.Now())
	require.ErrorContains(t, err, "the wallet has yet to read")
}

func TestAHubThatHasReadTheEndOfACloseExportsWithNoChainServer(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	held := phone.Far.Hold(phone, 100_000_000)
	h.Run()
	phone.Wire.Cut()
	phone.Call(&op.Close{Channel: phone.Alias, Force: true})
	h.Advance(time.Minute)
	h.Mine(7)
	held.Settle()
	for n := 0; phone.Far.View().Status != op.ChannelClosed; n++ {
		require.Less(t, n, 20)
		h.Advance(time.Minute)
		h.Mine(1)
	}
	before := h.export(h.hub)
	h.hub.Stop()
	h.hub.Lag(h.Chain.Tip().Height)
	h.hub.Restart()
	require.ElementsMatch(t, before.entries, h.export(h.hub).entries)
}
