package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestEveryInvoiceOfACloseThatIsPaidBackIsPaidAgain(t *testing.T) {
	t.Parallel()
	const each = 4000
	w := newTown(t)
	const large = 8 * rig.Capacity // A smaller channel has no room for them.
	w.Fund([]*rig.Node{w.hub}, 3*large)
	ends := w.Open(w.hub, large, (large / 2).Msat(), w.payer.Node, w.payee.Node)
	w.payer, w.payee = ends[0].Far, ends[1].Far
	payments := make([]*rig.Payment, 101)
	for i := range payments {
		payments[i] = w.payer.Hold(w.payee, each*1000)
		w.Advance(time.Second)
		require.Nil(t, payments[i].Answer, i)
	}
	expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](w.payee.Far.Out).Expiry)
	w.payee.Out.Hold()
	for _, p := range payments {
		p.Settle()
	}
	w.Run()
	w.payee.Wire.Cut()
	w.forceClose(w.payee.Far)
	w.payee.Mute = true
	w.Mine(1)
	commitment := w.closedBy(w.payee.Far)
	spends := func(n *rig.Node) map[*wire.MsgTx]bool {
		all := map[*wire.MsgTx]bool{}
		for i, out := range commitment.TxOut {
			if o := (wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(i)}); out.Value == each {
				w.Chain.Hold(o)
				all[lastSpend(n, o)] = true
			}
		}
		require.NotContains(t, all, (*wire.MsgTx)(nil))
		return all
	}
	claims := spends(w.payee.Node)
	w.hub.Mute = true
	w.Mine(int(expiry - w.height()))
	timeouts := spends(w.hub)
	for claim := range claims {
		require.NoError(t, w.Chain.Submit(claim))
	}
	w.Advance(peekTime)
	w.Mine(int(w.delta()) - 22)
	for timeout := range timeouts {
		require.NoError(t, w.Chain.Force(timeout))
	}
	w.hub.Mute, w.payee.Mute = false, false
	w.Mine(6)
	w.Heal()
	w.Advance(2 * time.Minute)
	w.Mine(6)
	paid := 0
	for _, p := range payments {
		p.Succeeds()
		if invoiceOf(w.payee, p).Status == op.InvoicePaid {
			paid++
		}
	}
	require.Equal(t, len(payments), paid)
}
