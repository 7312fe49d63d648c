package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestAKeyIsNotSaidToHavePaidNothingWhileItsInvoiceIsUnknown(t *testing.T) {
	require.Equal(t, op.OutcomeUnknown, errAnotherKeys(&op.Payment{Status: op.PaymentUnknown}).Code)
	require.Equal(t, op.Conflict, errAnotherKeys(&op.Payment{Status: op.PaymentSucceeded}).Code)
}
