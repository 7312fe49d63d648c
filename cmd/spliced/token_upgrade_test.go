package main

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestARevocationCancelsASpliceThatWasQueuedInFormat8(t *testing.T) {
	withReleases(t, []string{"fe792340"}, func(t *testing.T, old release) {
		v := villageOn(t, old.program)
		v.open()
		v.alice.Stop(syscall.SIGTERM)
		v.bob.Stop(syscall.SIGTERM)
		address := v.hub.Text("address")
		queue := func(c api.Client, key, channel string) error {
			_, err := c.SpliceOut(t.Context(), &pb.SpliceOutRequest{IdempotencyKey: key, Channel: channel, AmountSat: 100_000, Address: address})
			return err
		}
		stolen := namedClient(v.hub, "stolen", "SpliceOut", "none")
		namedClient(v.hub, "idle", "SpliceOut", "none")
		require.NoError(t, queue(withToken(v.hub, v.hub.Text("token", "admin")), "honest", v.channels[0]))
		require.Error(t, queue(stolen, "honest", v.channels[1]))
		require.NoError(t, queue(stolen, `a  "theft"`, v.channels[1]))
		v.hub.Stop(syscall.SIGTERM)
		v.hub.Program = ""
		clitest.Start(v.hub)

		require.Empty(t, clitest.Answer[pb.RevokeTokenResponse](v.hub, "token", "revoke", "idle").Cancelled)
		cancelled := clitest.Answer[pb.RevokeTokenResponse](v.hub, "token", "revoke", "stolen").Cancelled
		require.Len(t, cancelled, 1)
		require.Equal(t, v.channels[1], cancelled[0].Channel)
	})
}
