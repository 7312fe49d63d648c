package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func TestAForwardThatIsCollectedAndTakenBackIsPaidBackOnce(t *testing.T) {
	t.Parallel()
	eachCloser(t, func(w *town, closer *rig.End) {
		r := w.startRace(w.payer, closer)
		require.NoError(w.t, w.Chain.Submit(r.timeout))
		w.Mine(int(rig.Policy.ExpiryDelta) - 22)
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
