package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/lab/openbugs"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestOpenBugARevokedTokensPayoutStaysQueued(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, "")
	stolen := clitest.Answer[pb.CreateTokenResponse](m.Machine, "token", "create", "payouts", "--methods", "SpliceOut", "--daily-limit", "500000sat", "--expires", "never")
	payout := &pb.SpliceOutRequest{IdempotencyKey: "theft", Channel: m.channel, AmountSat: 300_000, Address: m.hub.Text("address")}
	cfg, err := config.Dir(m.Dir).Config()
	require.NoError(t, err)
	_, err = api.NewClient("http://"+cfg.API.Listen, stolen.Secret, nil).SpliceOut(t.Context(), payout)
	require.NoError(t, err)
	m.Text("token", "revoke", "payouts")
	status := clitest.Answer[pb.ListSplicesResponse](m.Machine, "splice", "list").Splices[0].Status
	openbugs.Expect(t, "unlisted-24", status != pb.SpliceStatus_SPLICE_STATUS_QUEUED, "revoking a token stops the payouts that it has queued")
}
