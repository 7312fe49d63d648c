package onchain_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// Three payers try one invoice, in a random order of attempts, absences and a backup. One attempt is paid, and the hub is then restored.
func TestARestoredHubCollectsFromExactlyThePayerThatPaid(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			oneIn := func(n int) bool { return random.IntN(n) == 0 }
			w, second, p := sleepingPayee(t, rig.Options{Alone: true})
			payers := []*rig.End{w.payer, second, w.anotherPayer("third")}
			random.Shuffle(len(payers), func(i, j int) { payers[i], payers[j] = payers[j], payers[i] })
			early, paying, late := payers[0], payers[1], payers[2]
			leaves := func(e *rig.End) {
				if oneIn(2) {
					e.Wire.Cut()
				}
			}
			old := w.hub.Backup()
			steps := []func(){
				func() { // A first attempt waits for the payee in vain. The payer that pays may be retrying it.
					if oneIn(3) {
						w.payAgain(paying, p, stake)
					}
					w.payAgain(early, p, stake)
					leaves(early)
				},
				func() { w.Advance(2 * time.Minute) },
				func() {
					w.payee.Wire.Connect()
					w.payAgain(paying, p, stake)
				},
				func() {
					leaves(paying)
					w.settleHeld(p)
				},
				func() {
					w.payee.Wire.Cut()
					w.payAgain(late, p, stake)
					leaves(late)
				},
			}
			backupAfter := random.IntN(len(steps)+1) - 1
			for i, step := range steps {
				if step(); i == backupAfter {
					old = w.hub.Backup()
				}
			}
			w.hub.RollBack(old)
			w.hub.Recover()
			for _, i := range random.Perm(4) {
				append(payers, w.payee)[i].Wire.Connect()
				w.Advance(time.Second)
				w.Mine(random.IntN(4))
			}
			w.Mine(10)
			w.Mine(320 + 2*w.window())
			require.Equal(t, op.PaymentSucceeded, w.status(paying, p))
			require.Equal(t, op.PaymentFailed, w.status(early, p))
			require.Equal(t, op.PaymentFailed, w.status(late, p))
			require.Zero(t, w.exported(w.payer.Far)[ledger.Loss])
		})
	}
}
