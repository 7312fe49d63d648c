package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestANamedTokenIsNotRefusedWhatAnEndedHistoryMayHaveDone(t *testing.T) {
	url, _ := serve(t)
	ctx, admin := t.Context(), NewClient(url, token, nil)
	info, err := admin.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	made, err := admin.CreateToken(ctx, &pb.CreateTokenRequest{Name: "limited", Methods: []string{"Keysend"}, DailyLimitMsat: 1})
	require.NoError(t, err)
	limited, splicer := NewClient(url, made.Secret, nil), NewClient(url, unlimitedToken(t, admin, "splicer", "SpliceOut"), nil)
	for history, want := range map[string][]string{info.History: {"not_found", "limit_exceeded"}, "ended": {"outcome_unknown", "outcome_unknown"}} {
		_, spliced := splicer.SpliceOut(ctx, &pb.SpliceOutRequest{
			IdempotencyKey: "splice", AttemptToken: "first", History: history, Channel: strings.Repeat("ab", 32), AmountSat: 30_000,
		})
		_, sent := limited.Keysend(ctx, &pb.KeysendRequest{
			IdempotencyKey: "keysend", AttemptToken: "first", History: history, NodeId: stranger, AmountMsat: 1000,
		})
		require.Equal(t, want, []string{Detail(spliced).GetCode(), Detail(sent).GetCode()})
	}
}
