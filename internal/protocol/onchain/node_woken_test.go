package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWokenWalletGivesAHubATurnToRepayAReversedInvoice(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	takenBack(w)
	w.Advance(time.Minute)
	require.Empty(t, w.payee.Duty(), "a hub that cannot be reached is not waited for without end")
	w.payee.Crash()
	w.Run()
	require.Contains(t, w.payee.Duty(), "owes")
}
