package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugADiskThatFillsAgainStopsItsMachine(t *testing.T) {
	t.Parallel()
	hub := clitest.NewWorld(t).InitNode("hub", 1, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(1))[0]
	disk := mountData(hub)
	clitest.Start(hub)
	hub.Text("cluster", "status", "--wait")
	require.Positive(t, metric(hub, "spliced_disk_ballast_bytes"))
	disk.Kill()
	disk.fill()
	clitest.Start(hub)
	require.Zero(t, metric(hub, "spliced_disk_ballast_bytes"))
	disk.Kill()
	disk.fill()
	run := hub.Try("run")
	openbugs.Expect(t, "full-disks", run.Status != 1 || !strings.Contains(run.Stderr, "no space left"), "a machine keeps running on a disk that stays full")
}
