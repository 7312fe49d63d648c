package timeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

func TestARefundIsCountedOnlyByItsReceipt(t *testing.T) {
	sent := &op.Payment{Status: op.PaymentSucceeded, Amount: 1000, Fee: 5, Undelivered: 400, Refunded: 300}
	refund := &op.Invoice{Status: op.InvoicePaid, Keysend: true, Received: 300}
	require.EqualValues(t, -605, payment(codec.Stored[op.Payment](codec.Marshal(sent)), 0).Change+receipt(refund).Change)
}
