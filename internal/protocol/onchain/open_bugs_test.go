package onchain_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugASnapshotOfAWholeHostPublishesInAClaimsLastBlocks(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Watchful: true, Features: rig.Plain()}, rig.Options{Watchful: true, Alone: true})
	p, expiry := w.claimUnheard(stake)
	funding, old := w.payee.View().Funding, w.payee.Backup()
	w.Heal()
	p.Succeeds()
	w.Mine(int(expiry - 8 - w.height()))
	w.payee.Restore(old)
	for range 7 {
		w.Advance(10 * time.Minute)
		w.Mine(1)
	}
	openbugs.Expect(t, "known-4", len(published(w.payee.Node, funding)) == 0, "no revoked commitment is published")
}
