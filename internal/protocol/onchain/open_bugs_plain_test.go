package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAPhoneThatFirstWakesLateNeedsAThirdSpellToEnforceItsClaim(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Watchful: true, Features: rig.Plain()}, rig.Options{Watchful: true, Alone: true})
	_, expiry := w.claimUnheard(stake)
	funding := w.payee.View().Funding
	spellWith := func(left int32) {
		w.payee.Stop()
		w.Mine(int(expiry - left - w.height()))
		w.payee.Restart()
		w.Advance(10 * time.Second)
	}
	spellWith(15)
	inTheFirst := len(published(w.payee.Node, funding)) > 0
	spellWith(5)
	require.NotEmpty(t, published(w.payee.Node, funding))
	openbugs.Expect(t, "review-2", inTheFirst, "the first of two spells publishes, so that the second can claim")
}

func TestOpenBugADeepReorgOfAUsedSpliceLeavesNoCommitment(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.payee.View().Funding
	splice := w.spliceIn(op.SpliceAuto)
	w.Mine(4)
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
	require.NoError(t, w.Chain.Reorg(w.Now(), 4, w.spendOwn(w.hub, splice.TxIn[0].PreviousOutPoint)))
	w.Run()
	w.payee.Call(&op.Close{Channel: w.payee.Alias, Force: true})
	w.Mine(10)
	mined, _ := w.minedSpend(old)
	openbugs.Expect(t, "unlisted-8", mined != 0, "the channel can be closed on the funding that the chain has")
}
