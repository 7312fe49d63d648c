package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// checkOutside sees that the run had every kind of outside payment, and that the audit refuses doctored records of it.
func checkOutside(t *testing.T, b *Bench, result *audit.Result) {
	require.Equal(t, audit.Exact, result.Balances)
	require.Positive(t, min(result.Outside.Sent, result.Outside.Received, result.Outside.Held))
	require.GreaterOrEqual(t, result.Outside.Parts, result.Outside.Sent)
	require.Positive(t, result.Outside.RoutingFees)

	paidWhere := func(r *record.Run, end func(workload.Payment) int32) *record.Sent {
		return find(r.Sent, func(s record.Sent) bool {
			return s.Stored == op.PaymentSucceeded && b.Plan.IsPublic(end(r.Scheduled[s.Number]))
		})
	}
	sent := func(r *record.Run) *record.Sent { return paidWhere(r, func(p workload.Payment) int32 { return p.To }) }
	received := func(r *record.Run) *record.Sent {
		return paidWhere(r, func(p workload.Payment) int32 { return p.From })
	}
	// shift moves money to the routing peer on the first remote node's public channel, as both ends report it.
	shift := func(r *record.Run, amount ln.Msat) {
		for i := range r.Finals {
			if f := &r.Finals[i]; f.Channel.ID == r.Channels[r.Remotes[0].Channel].ID && f.Hub {
				f.Channel.Local, f.Channel.Remote = f.Channel.Local-amount, f.Channel.Remote+amount
			} else if f.Channel.ID == r.Channels[r.Remotes[0].Channel].ID {
				f.Channel.Local, f.Channel.Remote = f.Channel.Local+amount, f.Channel.Remote-amount
			}
		}
	}
	judge := judgeOfCopies(t, b)
	for _, d := range []struct {
		want   string
		doctor func(*record.Run)
	}{
		{"cost a fee of", func(r *record.Run) { sent(r).Fee++ }},
		{"cost a fee of", func(r *record.Run) { received(r).Fee-- }},
		{"at its payee", func(r *record.Run) { s := sent(r); s.Stored, lastAttempt(s).Code = op.PaymentFailed, op.Unavailable }},
		{"has balances of", func(r *record.Run) { shift(r, 1) }},
		{"The hub paid routing peer", func(r *record.Run) { shift(r, 1); r.Remotes[0].Public.In++ }},
		{"The hub gained", func(r *record.Run) { shift(r, -1); r.Remotes[0].Public.Out++ }},
		{"has no record", func(r *record.Run) { r.Remotes = r.Remotes[1:] }},
		{"at the remote node", func(r *record.Run) { r.Remotes[0].Far.Local++; r.Remotes[0].Near.Remote++ }},
		{"claimed HTLCs of", func(r *record.Run) { r.Remotes[0].Beyond.Out++ }},
		{"not open and idle", func(r *record.Run) { r.Remotes[0].Near.HTLCs = 1 }},
		{"The wallet of peer", func(r *record.Run) { r.Funds.Peers[len(b.Plan.Peers)-1]++ }},
	} {
		require.Contains(t, strings.Join(judge(d.doctor).Failures, "\n"), d.want)
	}
	undrained := judge(func(r *record.Run) { r.Unfinished, lastAttempt(sent(r)).Code = "1 payment", record.Undecided })
	require.Equal(t, audit.Unfinished, undrained.Balances, undrained.Failures)
}
