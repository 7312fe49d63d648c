package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAHubWithOneMachineDeadOutlivesRestarts(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3))
	hub[0].Urgent, hub[1].Urgent = true, true
	clitest.Start(hub...)
	hub[0].Fund(300_000)
	w.Mine(3, hub[0])
	hub[0].Text("cluster", "status", "--wait")
	whole := func(m *clitest.Machine) {
		require.EqualValues(t, 300_000, clitest.Answer[pb.GetBalanceResponse](m, "balance").Wallet.SpendableSat)
	}

	hub[2].Kill()
	w.Until("it is sidelined", func() bool {
		return strings.Contains(hub[0].Text("cluster", "status"), "Machine 2 is sidelined in 3 of its 3 groups") &&
			metric(hub[1], "spliced_groups_with_sidelined") == 3
	})
	// The last machine vouches for an empty disk only if it was alone for under 8 s, so no command runs in that time.
	scrape := scraper(hub[0])
	hub[1].Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(hub[1].Dir, "data")))
	w.Until("the last machine says that it cannot go on", func() bool { return scrape("spliced_groups_blocked") == 3 })
	clitest.Start(hub[1])
	whole(hub[1])
	require.Zero(t, metric(hub[0], "spliced_groups_blocked"))

	hub[0].Kill()
	hub[1].Kill()
	clitest.Start(hub[:2]...)
	whole(hub[0])

	clitest.Start(hub[2])
	hub[2].Text("cluster", "status", "--wait")
	hub[0].Kill()
	whole(hub[2])
}
