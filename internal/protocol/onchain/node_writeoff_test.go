package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestAPaymentLeftInACloseIsALossUntilItIsCollected(t *testing.T) {
	t.Parallel()
	const amount ln.Sat = 5000
	w := newTown(t)
	p, expiry := w.hold(amount)
	w.halfHeard(p)
	w.Chain.SetFeeRate(12_500)
	w.Mine(1)
	w.force(w.payee.Commitments()[0].Tx)
	w.reconnect(w.payee)
	w.Mine(int(expiry-w.height()) + 20)
	w.agree(p, true)
	require.Equal(t, -amount.Msat(), w.exported(w.payee)[ledger.Loss])

	w.payee.Crash()
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.mineUntil(3000, func() bool { return w.payee.View().Status == op.ChannelClosed })
	w.agree(p, true)
	sums := w.exported(w.payee)
	require.Equal(t, []ln.Msat{-amount.Msat(), amount.Msat()}, []ln.Msat{sums[ledger.Loss], sums[ledger.Gain]})
}
