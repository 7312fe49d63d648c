package op

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// requireFull makes a new field fail this test until its sample has it, and so until its Walk does.
func requireFull(t *testing.T, pointer any) {
	for field, value := range reflect.ValueOf(pointer).Elem().Fields() {
		require.False(t, value.IsZero() && field.Tag.Get("cbor") != "-", "%T has no %s", pointer, field.Name)
	}
}

func TestRowsAndEventsReadBack(t *testing.T) {
	at := time.Unix(1_800_000_000, 5).UTC()
	failure := &Error{Code: Busy, Field: "field", Message: "message", RetryAfter: time.Second, Refusals: 7, RefusedAgo: time.Minute}
	requireFull(t, failure)
	failure.RefusedAgo = 0 // Only the answer to a call has it, and never a payment.
	for _, sample := range []any{
		&Payment{
			Key: "key", Hash: ln.Hash{1}, Payee: ln.NodeID{2}, Amount: 3, Fee: 4, Status: PaymentFailed, Preimage: ln.Preimage{5},
			Failure: failure, Parts: 3, Attempts: 6, Created: at, Ended: at.Add(1), Filed: at.Add(2), Undelivered: 2, Refunded: 3,
		},
		&Invoice{
			Hash: ln.Hash{1}, Amount: 2, Received: 3, Description: "tea", Status: InvoicePaid, Keysend: true, Fallback: true, Revealed: true, Created: at,
			Expires: at.Add(1), Paid: at.Add(2), Filed: at.Add(3), Text: "text", Reversed: 4, OpeningFee: 5, FeeKept: 300, Channel: 6, Key: "key", ExternalID: "order",
		},
		&Event{At: at, Body: []byte{1, 2}},
	} {
		requireFull(t, sample)
		data := codec.Marshal(sample)
		read := reflect.New(reflect.TypeOf(sample).Elem()).Interface()
		require.NoError(t, codec.Unmarshal(data, read))
		require.Equal(t, sample, read)
		require.Error(t, codec.Unmarshal(data[:len(data)-1], read))
	}
}
