package node

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/timeline"
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const dust ln.Msat = 300_000

// mineUntilClosed reads no history meanwhile.
func (h *handset) mineUntilClosed() {
	for blocks := 0; slices.ContainsFunc(h.phone.Channels(), func(c op.Channel) bool { return c.Status != op.ChannelClosed }); blocks += 10 {
		require.Less(h.t, blocks, 3000)
		h.Advance(time.Second)
		h.Mine(10)
	}
}

func (h *handset) count(kind timeline.Kind) int {
	return len(slices.DeleteFunc(h.history(), func(e timeline.Entry) bool { return e.Kind != kind }))
}

func TestAPaymentThatACloseLeavesUnknownIsCountedOnce(t *testing.T) {
	onHandset(t, func(h *handset) {
		t := h.t
		h.phone.Hold(h.phone.Far, dust)
		h.Run()
		h.phone.Far.Call(&op.Close{Channel: h.phone.Far.Alias, Force: true})
		h.mineUntilClosed()
		sent := h.finish(3, timeline.Payment)
		require.Equal(t, []any{timeline.Unknown, dust, ln.Msat(0)}, []any{sent.Status, sent.Amount, sent.Change})
		require.Greater(t, h.finish(0, timeline.Close).Fee, dust)
	})
}

func TestAReceiptThatACloseLosesIsInTheClose(t *testing.T) {
	onHandset(t, func(h *handset) {
		t := h.t
		held := h.phone.Far.Hold(h.phone, dust)
		h.Run()
		h.phone.Far.Out.Hold()
		held.Settle()
		held.Succeeds()
		h.phone.Call(&op.Close{Channel: h.phone.Alias, Force: true})
		h.Run()
		h.phone.Wire.Reconnect()
		h.mineUntilClosed()
		closed := h.finish(3, timeline.Close)
		require.Equal(t, dust, h.finish(0, timeline.Receipt).Change)
		require.Equal(t, -closed.Fee-dust, closed.Change)
	})
}

func TestACloseLeavesAPaymentInFlight(t *testing.T) {
	const amount = 400_000_000
	onHandset(t, func(h *handset) {
		t := h.t
		held := h.phone.Hold(h.phone.Far, amount)
		h.Run()
		before := h.total()
		h.phone.Far.Call(&op.Close{Channel: h.phone.Far.Alias, Force: true})
		for range 10 {
			h.Run()
			require.InDelta(t, int64(before-2_000_000), int64(h.total()), 2_000_000)
			require.EqualValues(t, amount, h.balance().InFlight)
			h.Mine(1)
		}
		held.Settle()
		h.mineUntilClosed()
		require.EqualValues(t, -amount, h.finish(3, timeline.Payment).Change)
	})
}

func TestAPaymentIsNotInFlightOnceItsPreimageIsKnown(t *testing.T) {
	onHandset(t, func(h *handset) {
		t := h.t
		held := h.phone.Hold(h.phone.Far, dust)
		h.Run()
		add := rig.Last[*lnwire.UpdateAddHTLC](h.phone.Out)
		h.phone.Far.Out.Inject(&lnwire.PreimageNotice{On: add.On, HTLC: add.HTLC, Preimage: held.Preimage})
		held.Succeeds()
		require.Zero(t, h.balance().InFlight)
		h.finish(0, timeline.Payment)
	})
}

func TestTheBumpOfAPeersSpliceIsInTheHistory(t *testing.T) {
	onHandset(t, func(h *handset) {
		t := h.t
		h.phone.Far.Request(200_000, op.SpliceNow)
		h.Run()
		h.phone.Call(&op.BumpSplice{Channel: h.phone.Alias, FeeRate: ln.SatPerVByte(40)})
		h.Advance(time.Minute)
		bump := h.finish(5, timeline.ChainFee)
		require.Positive(t, bump.Fee)
		require.Equal(t, h.phone.Alias, bump.Channel)
	})
}

func TestAGiftToAChangeAddressIsADeposit(t *testing.T) {
	onHandset(t, func(h *handset) {
		t := h.t
		rig.Ask[op.Withdrawn](h.phone.Node, &op.Withdraw{Key: "change", Script: elsewhere, Amount: 40_000})
		record, _ := h.Chain.Lookup(h.finish(4, timeline.Withdrawal).TxID)
		change := record.Tx.TxOut[slices.IndexFunc(record.Tx.TxOut, func(out *wire.TxOut) bool { return out.Value != 40_000 })]
		rig.Ask[op.Withdrawn](h.hub, &op.Withdraw{Key: "gift", Script: change.PkScript, Amount: 55_020})
		require.EqualValues(t, 55_020_000, h.finish(4, timeline.Deposit).Change)
		var announced []ln.Sat
		for _, e := range h.phone.Control().Ask(&op.ReadEvents{From: 1}).(*op.Events).Events {
			event, err := codec.Unpack(e.Body)
			require.NoError(t, err)
			if d, ok := event.(*op.Deposit); ok && bytes.Equal(d.Script, change.PkScript) {
				announced = append(announced, d.Amount)
			}
		}
		require.Equal(t, []ln.Sat{55_020}, announced, "the gift raises an event, and the change does not")
	})
}

func TestAHistoryFromTheSeedHasItsSplices(t *testing.T) {
	onHandset(t, func(h *handset) {
		t := h.t
		for _, amount := range []ln.Sat{280_000, -100_000} {
			h.phone.Request(amount, op.SpliceNow)
			h.Advance(time.Minute)
			h.Mine(4)
		}
		h.phone.RestoreSeed(1)
		h.phone.Wire.Reconnect()
		h.Advance(2 * time.Minute)
		h.mineUntilClosed()
		require.Greater(t, h.finish(10, timeline.SpliceIn).Amount, ln.Msat(280_000_000))
		require.EqualValues(t, 100_000_000, h.finish(0, timeline.SpliceOut).Change)
		require.Equal(t, 1, h.count(timeline.Close))
	})
}

func TestAHistoryFromTheSeedCallsNoCooperativeCloseASpliceOut(t *testing.T) {
	onHandset(t, func(h *handset) {
		cold := append([]byte{0, 32}, make([]byte, 32)...)
		h.hub.Call(&op.Close{Channel: h.phone.Far.Alias, Script: cold})
		h.Advance(time.Minute)
		h.Mine(6)
		h.phone.RestoreSeed(1)
		h.Advance(2 * time.Minute)
		h.finish(6, timeline.Close)
		require.Zero(h.t, h.count(timeline.SpliceOut))
	})
}

func TestARestoredHistoryDoesNotCallItsBalanceAFee(t *testing.T) {
	onHandset(t, func(h *handset) {
		t := h.t
		backup := h.phone.Backup()
		h.phone.Call(&op.Close{Channel: h.phone.Alias, Script: bolt3.KeyOutput(other.NodeID())})
		h.Run()
		h.Mine(4)
		h.phone.RestoreCopy(backup)
		h.phone.Recover()
		h.mineUntilClosed()
		closed := h.finish(3, timeline.Close)
		require.Equal(t, []ln.Msat{rig.Half.Msat(), 0}, []ln.Msat{closed.Amount, closed.Fee})
	})
}

func TestTheTotalCountsAnOpeningOnlyOnceTheWalletHasPaidForIt(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	h, slow := newHandset(t, w, hub, phones[0]), w.Node("slow", rig.Options{})
	before, fromSlow := h.total(), w.Connect(h.phone.Node, slow).From(slow)
	w.Run()
	fromSlow.HoldAt((&lnwire.FundingSigned{}).Type())
	h.phone.Call(&op.Open{Key: "open", Channels: []op.NewChannel{{Peer: hub.ID, Capacity: 200_000}, {Peer: slow.ID, Capacity: 200_000}}})
	w.Run()
	require.Len(t, h.phone.Channels(), 2, "the hub has signed")
	require.Equal(t, before, h.total())
	fromSlow.Release()
	w.Run()
	require.InDelta(t, int64(before-2_000_000), int64(h.total()), 1_999_999)
}

func TestTheWalletAndTheShardAreReadUntilTheyAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		letterArrives := time.Now().Add(time.Second)
		n, _ := scripted(1, 1, func(to group.Index, _ any) any {
			switch {
			case to != group.Control:
				return &op.Totals{PendingIn: 200, Cut: op.Cut{ToControl: 1}}
			case time.Now().Before(letterArrives):
				return &op.Wallet{Reserved: 200}
			}
			return &op.Wallet{Cut: op.Cut{ToControl: 1}}
		})
		wallet, totals, err := n.holdings(t.Context(), &op.GetWallet{})
		require.NoError(t, err)
		require.EqualValues(t, 200_000, totals.With(wallet))
		require.Empty(t, totals.Stale)

		letterArrives = time.Now().Add(time.Hour)
		_, totals, err = n.holdings(t.Context(), &op.GetWallet{})
		require.NoError(t, err)
		require.NotEmpty(t, totals.Stale)
	})
}

// onlyReads fails a request that would wait for the chain.
type onlyReads struct{ phoneHost }

func (o onlyReads) Call(ctx context.Context, id replica.GroupID, request any) (any, error) {
	require.Equal(o.h.t, op.Reads, op.EffectOf(request), "%T", request)
	return o.phoneHost.Call(ctx, id, request)
}

func TestTheHistoryWaitsForNoBlock(t *testing.T) {
	onHandset(t, func(h *handset) {
		h.node.host = onlyReads{phoneHost{h: h}}
		require.NotEmpty(t, h.history())
	})
}
