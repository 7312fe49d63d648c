package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/record"
)

func TestNewUsersArePaidAndDoctoredOnesAreNot(t *testing.T) {
	takeTurn(t)
	file := small + "newcomers = [{count = 6, at_s = 1, over_s = 3}]\n"
	b, err := newBench(t, file, Options{Shape: Shape{HubShards: 3, PeerProcesses: 2}, Keep: true, Dir: t.TempDir()})
	require.NoError(t, err)
	result := b.Run(t.Context())
	require.Empty(t, result.Failures)
	require.Equal(t, 6, result.Newcomers.Paid)
	require.Equal(t, audit.Exact, result.Balances)

	judge := judgeOfCopies(t, b)
	last := func(r *record.Run) *record.Call { return &r.Newcomers[0].Attempts[len(r.Newcomers[0].Attempts)-1] }
	for _, d := range []struct {
		want   string
		doctor func(*record.Run)
	}{
		{"was not paid", func(r *record.Run) { r.Newcomers = r.Newcomers[1:] }},
		{"was not paid", func(r *record.Run) { last(r).Code = op.Busy }},
		{"too late", func(r *record.Run) { last(r).End += time.Minute }},
		{"at its payer", func(r *record.Run) { r.Newcomers[0].Payment.Fee++ }},
		{"at its payer", func(r *record.Run) { r.Newcomers[0].Payment.Preimage[0]++ }},
		{"not paid with", func(r *record.Run) { r.Newcomers[0].Invoice.Received *= 2 }},
		{"one opening fee", func(r *record.Run) { r.Onboarding.Export.Rows[0].Amount++ }},
		{"one receipt", func(r *record.Run) { r.Newcomers[0].Export.Entries.Channels-- }},
		{"the hub has 2 with it", func(r *record.Run) { r.Onboarding.Channels = append(r.Onboarding.Channels, r.Onboarding.Channels[0]) }},
		{"for 6 new users", func(r *record.Run) { r.Onboarding.Channels = append(r.Onboarding.Channels, op.Channel{}) }},
		{"paid for at both ends", func(r *record.Run) { r.Onboarding.Channels[0].Owed = 1 }},
		{"paid for at both ends", func(r *record.Run) { r.Newcomers[0].Channels[0].Unconfirmed = true }},
		{"on chain", func(r *record.Run) { r.Newcomers[0].Channels[0].Remote++; r.Onboarding.Channels[0].Local++ }},
		{"The hub's export", func(r *record.Run) { r.Onboarding.Export.Entries.Wallet++ }},
		{"The hub's export", func(r *record.Run) { r.Onboarding.Export.Entries.Channels++; r.Onboarding.Export.Channels++ }},
	} {
		require.Contains(t, strings.Join(judge(d.doctor).Failures, "\n"), d.want)
	}
}
