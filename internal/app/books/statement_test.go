package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/money/ledger"
)

func (x export) statement() (s ledger.Statement) {
	for _, e := range x.entries {
		s.Add(&e)
	}
	return s
}

// A hub that has had only deposits, and pushed only what it was paid, holds those deposits and its net income.
func TestAStatementExplainsWhatAHubHasGained(t *testing.T) {
	h, _ := newcomer(t, false)
	h.mine(3)
	x := h.export(h.hub)
	s := x.statement()
	require.Equal(t, openingFee, s.OpeningFees)
	require.Positive(t, s.FundingFees)
	require.Equal(t, x.Wallet+x.Channels-x.by[ledger.Deposit].Amount-x.by[ledger.Open].Amount, s.Net())
}
