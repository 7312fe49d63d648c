package onchain_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

func TestAForwardThatIsCollectedAndTakenBackIsPaidBackOnce(t *testing.T) {
	t.Parallel()
	eachCloser(t, func(w *town, closer *rig.End) {
		r := w.startRace(w.payer, closer)
		require.NoError(w.t, w.Chain.Submit(r.timeout))
		w.Mine(int(w.delta()) - 22)
		r.payment.Succeeds()
		w.payee.Wire.Cut()
		r.finish(true)
		for range 3 {
			w.hub.Crash()
			w.Heal()
			w.Advance(2 * time.Minute)
			w.Mine(6)
		}
		var balances []ln.Msat
		for _, c := range w.payee.Channels() {
			if c.Status == op.ChannelOpen {
				balances = append(balances, c.Local)
			}
		}
		require.Equal(w.t, []ln.Msat{stake.Msat()}, balances)
		w.balance(gains{payer: -stake, payee: stake})
	})
}

// takenBack has the hub collect a forward, and then win its timeout while the payee is out of its reach.
func takenBack(w *town) *rig.Payment {
	r := w.startRace(w.payer, w.payee)
	require.NoError(w.t, w.Chain.Submit(r.timeout))
	w.Mine(int(w.delta()) - 22)
	r.payment.Succeeds()
	w.payee.Wire.Cut()
	r.finish(true)
	require.Equal(w.t, op.InvoiceReversed, invoiceOf(w.payee, r.payment).Status)
	return r.payment
}

func TestAnInvoiceIsPaidAgainOnceItsRepaymentIsFinal(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p := takenBack(w)
	w.hub.Crash()
	w.Heal()
	w.Advance(2 * time.Minute)
	for range chain.FinalDepth {
		require.Equal(t, op.InvoiceReversed, invoiceOf(w.payee, p).Status)
		w.payee.Crash()
		w.Mine(1)
	}
	invoice := invoiceOf(w.payee, p)
	require.Equal(t, []any{op.InvoicePaid, stake.Msat(), ln.Msat(0)}, []any{invoice.Status, invoice.Received, invoice.Reversed})
	w.Heal()
	w.balance(gains{payer: -stake, payee: stake})
}

func TestAPeerIsBelievedOnlyForWhatItPaysBack(t *testing.T) {
	t.Parallel()
	unpaid := ln.Hash{1}
	for name, c := range map[string]struct {
		edit     func(*lnwire.OpenChannel)
		reversed ln.Msat
	}{
		"more than the push":    {func(m *lnwire.OpenChannel) { m.Repays[0].Amount++ }, stake.Msat()},
		"a part":                {func(m *lnwire.OpenChannel) { m.Repays[0].Amount -= 5 }, 5},
		"an invoice still open": {func(m *lnwire.OpenChannel) { m.Repays[0].Hash = unpaid }, stake.Msat()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			p := takenBack(w)
			rig.Ask[op.Invoice](w.payee.Node, &op.AddInvoice{Hash: unpaid, Amount: stake.Msat()})
			w.payee.Out.Release()
			w.payee.Far.Out.Release()
			w.payee.Wire.Connect()
			rig.Edit(w.payee.Far.Out, c.edit)
			w.Advance(2 * time.Minute)
			w.Mine(6)
			require.True(t, slices.ContainsFunc(w.payee.Channels(), func(c op.Channel) bool { return c.Status == op.ChannelOpen }))
			invoice := invoiceOf(w.payee, p)
			require.Equal(t, []any{op.InvoiceReversed, c.reversed}, []any{invoice.Status, invoice.Reversed})
			require.Equal(t, op.InvoiceOpen, rig.Ask[op.Invoice](w.payee.Node, &op.GetInvoice{Hash: unpaid}).Status)
		})
	}
}

func TestRulesDoNotRefuseTheRepaymentOfAnInvoiceThatHasMoved(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{}, rig.Options{}, rig.Options{Hub: true, Shards: 1})
	p := takenBack(w)
	hash := invoiceOf(w.payee, p).Hash
	at := w.payee.Slots().OfKey(hash[:])
	w.payee.Move(slot.Set{{First: at, Last: at}})
	w.payee.SetAcceptance(channel.Acceptance{NoOpens: true})
	w.payee.Crash()
	w.hub.Crash()
	w.Heal()
	w.Advance(2 * time.Minute)
	w.Mine(chain.FinalDepth)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
}

func TestRulesDoNotRefuseTheRepaymentOfAnotherShardsInvoice(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{}, rig.Options{}, rig.Options{Shards: 16})
	p := takenBack(w)
	w.payee.SetAcceptance(channel.Acceptance{NoOpens: true})
	w.payee.Crash()
	hash := invoiceOf(w.payee, p).Hash
	require.NotSame(t, w.payee.ShardOf(hash[:]), w.payee.ShardOf(w.hub.ID[:]))
	w.hub.Crash()
	w.Heal()
	w.Advance(2 * time.Minute)
	w.Mine(chain.FinalDepth)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	open := w.hub.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: w.payee.ID, Capacity: rig.Capacity, Push: stake.Msat()}}})
	w.Advance(time.Second)
	require.Equal(t, op.Rejected, rig.Answer[op.Error](w.World, open).Code)
}

func TestRulesDoNotRefuseTheRepaymentOfAReversalUnderFormat7(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{}, rig.Options{}, rig.Options{Shards: 16})
	p := takenBack(w)
	disk, shard := w.hub.Backup(), w.hub.ShardOf(w.payee.ID[:])
	debts := shard.Keys(keyspace.Debts)
	require.Len(t, debts, 1)
	var fields map[int]cbor.RawMessage
	require.NoError(t, cbor.Unmarshal(shard.Committed(debts[0]), &fields))
	const lastOfFormat7 = 6
	maps.DeleteFunc(fields, func(number int, _ cbor.RawMessage) bool { return number > lastOfFormat7 })
	disk[slices.Index(w.hub.Groups, shard)].Put(debts[0], codec.Marshal(fields))
	w.hub.Restore(disk)

	w.payee.SetAcceptance(channel.Acceptance{NoOpens: true})
	w.payee.Crash()
	w.Heal()
	w.Advance(2 * time.Minute)
	w.Mine(chain.FinalDepth)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
}
