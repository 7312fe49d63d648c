package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAnOldDiskPublishesInAClaimsLastBlocks(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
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

func TestOpenBugAnInvoiceThatTheHubHasPaidBackStaysReversed(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	r := w.startRace(w.payer, w.payee)
	require.NoError(t, w.Chain.Submit(r.timeout))
	w.Mine(int(rig.Policy.ExpiryDelta) - 22)
	r.finish(true)
	r.payment.Succeeds()
	status := invoiceOf(w.payee, r.payment).Status
	openbugs.Expect(t, "known-2", status == op.InvoicePaid, "payer and payee agree that it was paid", status)
}

func TestOpenBugEachMemberPaysForTheSettlementUnderItsClose(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	crowd := w.crowd(4, 1_000_000, 200_000)
	for _, e := range crowd {
		w.Fund([]*rig.Node{e.Node}, 1_000_000)
		e.Request(-50_000, op.SpliceAuto)
	}
	w.settle()
	var payments []*rig.Payment
	for _, e := range crowd {
		payments = append(payments, e.Far.Hold(e, stake.Msat()))
	}
	w.Run()
	w.hub.Stop()
	for _, p := range payments {
		p.Settle()
	}
	const spike ln.FeeRate = 10_000
	w.Chain.SetFeeRate(spike)
	w.Mine(1)
	from := w.height()
	for _, e := range crowd {
		w.forceClose(e)
	}
	w.Mine(2)
	var paid ln.Sat
	var weight ln.Weight
	for height := from + 1; height <= w.height(); height++ {
		for _, tx := range w.Chain.Block(height).Txs[1:] {
			r, _ := w.Chain.Lookup(tx.ID)
			paid, weight = paid+r.Fee, weight+ln.Weight(3*tx.SerializeSizeStripped()+tx.SerializeSize())
		}
	}
	require.NotZero(t, weight)
	openbugs.Expect(t, "review-7", paid < spike.Fee(weight)*11/10, "together they pay the market once", paid, spike.Fee(weight))
}

func TestOpenBugAnOldDiskIsPaidOverACloseThatItsPeerHoldsBack(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	funding, hub, phone := w.payee.View().Funding, w.hub.Backup(), w.payee.Backup()
	w.hub.Mute, w.payee.Mute = true, true
	w.payee.Call(&op.Close{Channel: w.payee.Alias})
	w.Run()
	signed := published(w.hub, funding)
	require.NotEmpty(t, signed)
	w.hub.Restore(hub) // it cheats
	w.payee.Restore(phone)
	w.payee.Mute = false
	w.Heal()
	p := w.payee.Far.Pay(w.payee, stake.Msat())
	w.Run()
	require.NoError(t, w.Chain.Submit(signed[0]))
	w.Mine(10)
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
	status := invoiceOf(w.payee, p).Status
	openbugs.Expect(t, "review-1", status != op.InvoicePaid, "an invoice that the mined close lacks is not paid", status)
}
