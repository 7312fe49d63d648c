package node

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/timeline"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

var elsewhere = append([]byte{0, 20, 7}, make([]byte, 19)...)

// handset is a stage whose Node is the phone's.
type handset struct {
	*stage
	node *Node
	// seen has every entry that any listing has had.
	seen map[string]timeline.Kind
}

func onHandset(t *testing.T, play func(h *handset)) {
	synctest.Test(t, func(t *testing.T) {
		w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
		play(newHandset(t, w, hub, phones[0]))
	})
}

func newHandset(t *testing.T, w *rig.World, hub *rig.Node, phone *rig.End) *handset {
	h := &handset{stage: &stage{World: w, t: t, hub: hub, phone: phone}, seen: map[string]timeline.Kind{}}
	h.node = &Node{cfg: Config{Shards: 1, Params: &chaincfg.RegressionNetParams}, ring: phone.Ring, host: phoneHost{h: h}}
	return h
}

type phoneHost struct {
	*machine
	h *handset
}

func (p phoneHost) Call(_ context.Context, id replica.GroupID, request any) (any, error) {
	p.h.mu.Lock()
	defer p.h.mu.Unlock()
	call := p.h.phone.Groups[id.Index].Call(request)
	for p.h.Run(); call.Answer == nil; {
		p.h.Advance(100 * time.Millisecond)
	}
	return call.Answer, nil
}

func (h *handset) list(size int) (all []timeline.Entry) {
	for page := (Page{Size: size}); ; {
		got, err := h.node.History(h.t.Context(), page)
		require.NoError(h.t, err)
		require.LessOrEqual(h.t, len(got.Items), size)
		if all, page.After = append(all, got.Items...), got.Next; got.Next == nil {
			return all
		}
	}
}

// history fails unless pages of any size agree, are newest first, and keep every id that has been listed.
func (h *handset) history() []timeline.Entry {
	all := h.list(1000)
	require.Equal(h.t, all, h.list(1))
	require.Equal(h.t, all, h.list(3))
	dated := slices.DeleteFunc(slices.Clone(all), func(e timeline.Entry) bool { return e.At.IsZero() })
	require.True(h.t, slices.IsSortedFunc(dated, func(a, b timeline.Entry) int { return b.At.Compare(a.At) }))
	for _, e := range all {
		h.seen[e.ID] = e.Kind
	}
	require.Len(h.t, all, len(h.seen), "%+v", all)
	return all
}

func (h *handset) total() ln.Msat {
	return h.balance().Total()
}

func (h *handset) balance() *Balance {
	wallet, totals, err := h.node.holdings(h.t.Context(), &op.GetWallet{WithAddresses: true})
	require.NoError(h.t, err)
	return &Balance{Totals: *totals, Wallet: *wallet}
}

// finish mines until all is final. The history must then add up to the balance, and the books reconcile. It returns the newest entry of a kind.
func (h *handset) finish(blocks int, kind timeline.Kind) timeline.Entry {
	h.t.Helper()
	for range blocks {
		h.Advance(time.Second)
		h.Mine(1)
		h.history()
	}
	all, sum := h.history(), ln.Msat(0)
	for _, e := range all {
		require.NotEqual(h.t, timeline.Pending, e.Status, "%+v", e)
		require.False(h.t, e.At.IsZero(), "%+v", e)
		sum += e.Change
	}
	require.Equal(h.t, h.total(), sum, "%+v", all)
	summary, err := h.node.ExportBooks(h.t.Context(), func(*ledger.Entry) error { return nil })
	require.NoError(h.t, err)
	require.True(h.t, summary.Reconciled())
	require.Equal(h.t, summary.Entries.Change(), sum)
	i := slices.IndexFunc(all, func(e timeline.Entry) bool { return e.Kind == kind })
	require.GreaterOrEqual(h.t, i, 0, "no %s in %+v", kind, all)
	return all[i]
}

func (h *handset) hubInvoice(amount ln.Msat, description string) string {
	preimage := ln.Preimage{3, byte(len(description))}
	rig.Ask[op.Invoice](h.hub, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Secret: [32]byte{1}, Amount: amount})
	text, err := (&invoice.Invoice{
		Network: invoice.Network(&chaincfg.RegressionNetParams), Payee: h.hub.ID, Amount: amount, Hash: preimage.Hash(), Secret: [32]byte{1},
		Created: time.Now(), Expiry: time.Hour, FinalDelta: 200, Description: description,
	}).Encode(h.hub.Ring.NodeKey())
	require.NoError(h.t, err)
	return text
}

func TestTheHistoryAddsUpToTheBalanceThroughAWalletsLife(t *testing.T) {
	onHandset(t, func(h *handset) {
		t, ctx, phone := h.t, h.t.Context(), h.phone
		require.Equal(t, rig.Coin.Msat(), h.finish(0, timeline.Deposit).Amount)
		require.Equal(t, rig.Half.Msat(), h.finish(0, timeline.Open).Change)

		text := h.hubInvoice(70_000, "tea")
		require.NoError(t, paid(h.node.PayInvoice(ctx, &PayInvoice{Key: "tea", Invoice: "bitcoin:?lightning=" + text})))
		sent := h.finish(1, timeline.Payment)
		require.Equal(t, op.Note{Description: "tea", Invoice: text}, sent.Note)
		require.Equal(t, sent.Hash, sent.Preimage.Hash())

		for range 4 { // They share one instant, which pages must tell apart.
			phone.Far.Pay(phone, 5000).Succeeds()
			phone.Pay(phone.Far, 3000).Succeeds()
		}
		phone.Pay(phone.Far, 2*rig.Capacity.Msat()).Fails(op.InsufficientFunds)
		require.EqualValues(t, 5000, h.finish(1, timeline.Receipt).Change)

		_, err := h.node.Withdraw(ctx, &op.Withdraw{Key: "rent", Script: elsewhere, Amount: 40_000, Description: "rent"})
		require.NoError(t, err)
		require.Equal(t, timeline.Pending, h.history()[0].Status)
		out := h.finish(4, timeline.Withdrawal)
		require.Equal(t, []any{"rent", elsewhere, ln.Msat(40_000_000)}, []any{out.Description, out.Script, out.Amount})

		for _, r := range []*op.RequestSplice{{Amount: -30_000, Script: elsewhere, Description: "bike"}, {Amount: -25_000}, {Amount: 50_000}} {
			before := h.total()
			r.Channel, r.Mode = phone.Alias, op.SpliceNow
			_, err = h.node.RequestSplice(ctx, r)
			require.NoError(t, err)
			h.Run()
			pending := h.history()[0]
			require.Equal(t, []any{timeline.Pending, r.Description, r.Script}, []any{pending.Status, pending.Description, pending.Script})
			require.Equal(t, before+pending.Change, h.total(), "a splice that is on its way is counted once")
			require.Positive(t, h.finish(4, pending.Kind).Fee)
		}

		before := h.history()
		phone.Restart()
		h.Heal()
		require.Equal(t, before, h.history())

		_, err = h.node.CloseChannel(ctx, &op.Close{Channel: phone.Alias})
		require.NoError(t, err)
		closed := h.finish(5, timeline.Close)
		require.Greater(t, closed.Amount, (rig.Half - 10_000).Msat())
		require.Empty(t, closed.Script)
	})
}

func TestAReceiptStandsWhereItWasPaid(t *testing.T) {
	onHandset(t, func(h *handset) {
		h.Advance(time.Second)
		for i := range 2500 { // The first read indexes these over several steps.
			rig.Ask[op.Invoice](h.phone.Node, &op.AddInvoice{Hash: ln.Hash{byte(i), byte(i >> 8), 1}, Amount: 1})
		}
		h.phone.Far.Pay(h.phone, 1000).Succeeds()
		late := h.phone.Far.Hold(h.phone, 2000)
		h.Advance(time.Second)
		h.phone.Far.Pay(h.phone, 3000).Succeeds()
		h.history()
		h.Advance(time.Second)
		late.Settle()
		late.Succeeds()
		page, err := h.node.History(h.t.Context(), Page{Size: 3})
		require.NoError(h.t, err)
		var amounts []ln.Msat
		for _, e := range page.Items {
			amounts = append(amounts, e.Amount)
		}
		require.Equal(h.t, []ln.Msat{2000, 3000, 1000}, amounts)
	})
}

func TestACloseGoesToTheAddressThatItWasGiven(t *testing.T) {
	onHandset(t, func(h *handset) {
		t, ctx, had := h.t, h.t.Context(), h.phone.Wallet().Spendable
		closeTo := func(script []byte, force bool) error {
			return errOf(h.node.CloseChannel(ctx, &op.Close{Channel: h.phone.Alias, Script: script, Force: force}))
		}
		require.True(t, hasCode(closeTo(elsewhere, true), op.Invalid))
		require.True(t, hasCode(closeTo([]byte{0x76, 0xa9}, false), op.Invalid))
		h.node.cfg.AllowedScripts = [][]byte{{0, 1}}
		require.ErrorContains(t, closeTo(elsewhere, false), "allowed_addresses")
		h.node.cfg.AllowedScripts = nil
		h.phone.Wire.Cut()
		require.NoError(t, closeTo(elsewhere, false))
		h.phone.Restart()
		h.Heal()
		require.NoError(t, closeTo(elsewhere, false), "a repeat is safe")
		require.True(t, hasCode(closeTo(append([]byte{0, 20}, make([]byte, 20)...), false), op.Conflict))

		closed := h.finish(5, timeline.Close)
		require.Equal(t, []any{elsewhere, rig.Half.Msat(), ln.Msat(0)}, []any{closed.Script, closed.Amount, closed.Fee})
		record, _ := h.Chain.Lookup(closed.TxID)
		require.Contains(t, record.Tx.TxOut, wire.NewTxOut(int64(rig.Half), elsewhere))
		require.Equal(t, had, h.phone.Wallet().Spendable)
		var fees, sent ln.Msat
		_, err := h.node.ExportBooks(ctx, func(e *ledger.Entry) error {
			if fees += e.Fee; e.Kind == ledger.Withdrawal {
				sent -= e.Amount
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []ln.Msat{0, rig.Half.Msat()}, []ln.Msat{fees, sent}, "the books have it as sent, and not as a fee")
	})
}

func TestACloseToAnAddressThatIsForcedPaysTheWallet(t *testing.T) {
	onHandset(t, func(h *handset) {
		had := h.phone.Wallet().Spendable
		h.phone.Wire.Cut()
		h.phone.Call(&op.Close{Channel: h.phone.Alias, Script: elsewhere})
		h.Run()
		h.history()
		h.phone.Far.Call(&op.Close{Channel: h.phone.Far.Alias, Force: true})
		h.Run()
		closed := h.finish(30, timeline.Close)
		require.Empty(h.t, closed.Script)
		require.Equal(h.t, (h.phone.Wallet().Spendable - had).Msat(), closed.Amount)
		require.Greater(h.t, closed.Amount, (rig.Half - 5000).Msat())
	})
}

func TestAllThatIsQuotedCanBePaid(t *testing.T) {
	onHandset(t, func(h *handset) {
		t, ctx, request := h.t, h.t.Context(), &PayInvoice{Invoice: h.hubInvoice(0, "")}
		require.True(t, hasCode(errOf(h.node.QuoteAll(ctx, &PayInvoice{Invoice: h.hubInvoice(5, "x")})), op.Invalid))
		quote, err := h.node.QuoteAll(ctx, request)
		require.NoError(t, err)
		request.Amount = quote.Amount
		require.NoError(t, paid(h.node.PayInvoice(ctx, request)))
		left := h.phone.View()
		require.Zero(t, left.Spendable)
		require.Equal(t, left.Reserve.Msat(), left.Local)
	})
}

func TestAllForAnyPayeeLeavesTheHubsPrice(t *testing.T) {
	price := ln.Policy{BaseFee: 4000, FeePPM: 4000}
	quote, err := quoteAllToAnyone([]op.Channel{{Spendable: 9000, Online: true, Trampoline: price}, {Spendable: 1_008_000, Online: true, Trampoline: price}})
	require.NoError(t, err)
	require.Equal(t, []ln.Msat{1_000_000, 8000}, []ln.Msat{quote.Amount, quote.Fee})
	require.True(t, hasCode(errOf(quoteAllToAnyone([]op.Channel{{Spendable: 4000, Online: true, Trampoline: price}})), op.InsufficientFunds))
	require.True(t, hasCode(errOf(quoteAllToAnyone([]op.Channel{{Spendable: 9000}})), op.PeerOffline))
}

func TestTheCurrentAddressStaysUntilItIsPaid(t *testing.T) {
	onHandset(t, func(h *handset) {
		current := func(swapIn bool) []byte {
			return rig.Ask[op.Address](h.phone.Node, &op.NewAddress{Current: true, SwapIn: swapIn}).Script
		}
		plain, swapIn := current(false), current(true)
		require.NotEqual(h.t, plain, swapIn)
		for range 1100 {
			require.Equal(h.t, [][]byte{plain, swapIn}, [][]byte{current(false), current(true)})
		}
		rig.Ask[op.Withdrawn](h.hub, &op.Withdraw{Key: "gift", Script: plain, Amount: 50_000})
		h.Run()
		h.Mine(1)
		require.NotEqual(h.t, plain, current(false))
		require.Equal(h.t, swapIn, current(true))
	})
}

func TestAPhoneWithNoOpenChannelIsToldSo(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{phone}, 2*rig.Capacity)
	w.Connect(phone, hub)
	w.Run()
	code := func(n byte) op.Code {
		pay := &op.Pay{Key: w.Key(), Payee: hub.ID, Hash: ln.Hash{n}, Amount: 1000, FinalDelta: 200}
		call := phone.Call(pay)
		w.Advance(time.Minute)
		return call.Answer.(*op.Payment).Failure.Code
	}
	require.Equal(t, op.InsufficientFunds, code(1))
	phone.Call(&op.Open{Key: "open", Channels: []op.NewChannel{{Peer: hub.ID, Capacity: rig.Capacity}}})
	w.Run()
	require.Equal(t, op.Unavailable, code(2))
}
