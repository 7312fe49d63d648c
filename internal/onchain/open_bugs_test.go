package onchain_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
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
	held := w.holdBackClose((*rig.Node).Restore, nil)
	p := w.paysPayee(stake)
	w.payee.Crash()
	w.publish(held)
	status := invoiceOf(w.payee, p).Status
	openbugs.Expect(t, "review-1", status != op.InvoicePaid, "an invoice that the mined close lacks is not paid", status)
}
