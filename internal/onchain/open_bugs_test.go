package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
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
