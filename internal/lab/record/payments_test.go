package record

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/workload"
)

func TestPackedRecordsComeBackWholeOrNotAtAll(t *testing.T) {
	call := func(start, end time.Duration, code op.Code) Call {
		return Call{workload.Span{Start: start, End: end}, code}
	}
	want := Page{
		Sent: []Sent{
			{Number: 1 << 27, Attempts: []Call{call(1, 2, op.Busy), call(time.Hour, 2*time.Hour, "")}, Preimage: ln.Preimage{1, 31: 2}, Fee: 1001, Stored: op.PaymentSucceeded},
			{Number: 3, Attempts: []Call{call(5, 5, op.Rejected)}, Reason: "no", Stored: op.PaymentFailed},
		},
		Received: []Received{{Number: 3, Added: call(-time.Second, 4, ""), Answer: call(7, 9, Undecided), Stored: op.InvoiceHeld, Amount: 5000, Channel: 16_000_000 << 40}},
	}
	var packed Packed
	packed.AddSent(&want.Sent[0])
	packed.AddReceived(&want.Received[0])
	last := len(packed)
	packed.AddSent(&want.Sent[1])
	var got Page
	require.NoError(t, packed.Unpack(&got))
	require.Equal(t, want, got)
	for n := last + 1; n < len(packed); n++ {
		require.Error(t, packed[:n].Unpack(new(Page)), n)
	}
}
