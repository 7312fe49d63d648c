package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAnOldDiskPublishesInAClaimsLastBlocks(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Watchful: true, Features: rig.Plain()}, rig.Options{Watchful: true, Alone: true})
	p, expiry := w.claimUnheard(stake)
	funding, old := w.payee.View().Funding, w.payee.Backup()
	w.Heal()
	p.Succeeds()
	w.Mine(int(expiry - 8 - w.height()))
	w.payee.RestoreCopy(old)
	for range 7 {
		w.Advance(10 * time.Minute)
		w.Mine(1)
	}
	openbugs.Expect(t, "known-4", len(published(w.payee.Node, funding)) == 0, "no revoked commitment is published")
}

func TestOpenBugAnOldDiskIsPaidOverACloseThatItsPeerHoldsBack(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	held := w.holdBackClose((*rig.Node).Restore, func() { w.payee.Pay(w.payee.Far, 5_000_000).Succeeds() })
	p := w.paysPayee(stake)
	w.payee.Crash()
	w.publish(held)
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
	status := invoiceOf(w.payee, p).Status
	openbugs.Expect(t, "review-1", status != op.InvoicePaid, "an invoice that the mined close lacks is not paid", status)
}

func TestOpenBugOnlyAHundredInvoicesOfOneCloseArePaidAgain(t *testing.T) {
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
	require.GreaterOrEqual(t, paid, 100)
	openbugs.Expect(t, "known-2", paid == len(payments), "every invoice that has been paid back is paid", paid)
}
