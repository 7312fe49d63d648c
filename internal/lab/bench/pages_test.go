package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// evenPlan has 50,000 channels that carry about so many payments.
func evenPlan(t testing.TB, payments int) *workload.Schedule {
	w, err := workload.Parse(fmt.Appendf(nil, `seed = 1
duration_s = 100
phones = {count = 48000, capacity_sat = 5_000_000}
merchants = {count = 2000, capacity_sat = 5_000_000}
flow = [{from = "all", to = "all", even = true, rate = %g, amount_sat = 100}]`, float64(payments)/100))
	require.NoError(t, err)
	plan, err := w.Plan(1, 1)
	require.NoError(t, err)
	return plan
}

// allPaid stands in for the peers hosts of an even plan.
func allPaid(plan *workload.Schedule) func(context.Context, int) ([]record.Packed, error) {
	return func(_ context.Context, page int) ([]record.Packed, error) {
		var payers, payees record.Packed
		for n := page * record.PageSize; n < min(plan.Count, (page+1)*record.PageSize); n++ {
			at := time.Duration(float64(plan.Duration) * float64(n+2) / float64(plan.Count))
			call := record.Call{Span: workload.Span{Start: at, End: at + time.Duration(n%500)*time.Millisecond}}
			payers.AddSent(&record.Sent{Number: n, Attempts: []record.Call{call}, Preimage: record.Preimage(plan.Seed, n), Stored: op.PaymentSucceeded})
			payees.AddReceived(&record.Received{Number: n, Stored: op.InvoicePaid, Amount: ln.Sat(100).Msat()})
		}
		return []record.Packed{payers, payees}, nil
	}
}

// judgeAlone audits payments without any other record, and returns the failures that concern them.
func judgeAlone(ctx context.Context, plan *workload.Schedule, fetch func(context.Context, int) ([]record.Packed, error)) (failures []string, err error) {
	run := &record.Run{Channels: make([]record.Channel, len(plan.Channels))}
	for _, failure := range audit.Judge(plan, run, pages(ctx, plan, fetch, &err)).Failures {
		if strings.Contains(strings.ToLower(failure), "payment") {
			failures = append(failures, failure)
		}
	}
	return failures, err
}

func TestEveryPageReachesTheAuditOrItFails(t *testing.T) {
	plan := evenPlan(t, 2*record.PageSize+100)
	failures, err := judgeAlone(t.Context(), plan, allPaid(plan))
	require.NoError(t, err)
	require.Empty(t, failures)

	lost := errors.New("lost")
	failures, err = judgeAlone(t.Context(), plan, func(ctx context.Context, page int) ([]record.Packed, error) {
		if page == 2 {
			return nil, lost
		}
		return allPaid(plan)(ctx, page)
	})
	require.ErrorIs(t, err, lost)
	require.Equal(t, []string{fmt.Sprintf("The audit saw %d of the %d payments.", 2*record.PageSize, plan.Count)}, failures)
}

// Run it with -benchtime 100000000x for a hundred million payments.
func BenchmarkAuditOfAPayment(b *testing.B) {
	plan := evenPlan(b, b.N)
	b.ResetTimer()
	failures, err := judgeAlone(b.Context(), plan, allPaid(plan))
	require.NoError(b, err)
	require.Empty(b, failures)
}
