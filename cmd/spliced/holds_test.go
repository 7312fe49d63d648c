package main

import (
	"context"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// awaitWake returns once a hub holds a payment for a sleeping phone.
func awaitWake(t *testing.T, hub *clitest.Machine) {
	cfg, err := config.Dir(hub.Dir).Config()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), clitest.Patience)
	defer cancel()
	stream, err := api.NewClient("http://"+cfg.API.Listen, hub.Read("token"), nil).SubscribeEvents(ctx, &pb.SubscribeEventsRequest{FromStart: true})
	require.NoError(t, err)
	defer stream.Close()
	for !slices.ContainsFunc(stream.Msg().GetEvents(), func(e *pb.Event) bool { return e.GetWake() != nil }) {
		require.True(t, stream.Receive(), "%v", stream.Err())
	}
}

func TestALoneHubThatIsStoppedRefusesWhatWaitsForASleepingPhone(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.hub.Edit("spliced.toml", `hold_for = "20s"`, `hold_for = "2m"`)
	v.open()
	invoice := invoiceFrom(v.bob)
	v.bob.Stop(syscall.SIGTERM)
	v.Until("the hub has seen the phone go", func() bool { return !v.hub.Channel(v.channels[1]).Online })
	ended := v.alice.Background("pay", invoice.Text)
	awaitWake(t, v.hub)
	v.hub.Stop(syscall.SIGTERM)
	clitest.Start(v.hub)
	v.Until("the payment has failed", func() bool {
		return clitest.Answer[pb.GetPaymentResponse](v.alice, "payment", invoice.PaymentHash).Payment.Status == pb.PaymentStatus_PAYMENT_STATUS_FAILED
	})
	require.Equal(t, 75, ended().Status, "it is worth a retry")
}
