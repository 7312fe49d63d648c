package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
)

func TestASurplusIsSweptThoughItsCoinsFitInNoTransaction(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub, cold := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(1))[0], w.InitNode("cold", 1)[0]
	clitest.Start(hub, cold)
	address := hub.Text("address")
	for range 1600 {
		w.Send(address, 200_000)
	}
	w.Mine(3, hub)
	hub.Stop(syscall.SIGTERM)
	hub.Edit("spliced.toml", "[treasury]", fmt.Sprintf("[treasury]\nsweep_to = %q\nsweep_above_sat = 20000000\nsweep_keep_sat = 10000000", cold.Text("address")))
	clitest.Start(hub)
	w.Until("the hub has tried", func() bool { return strings.Contains(hub.Logged(), "surplus") })
	require.Contains(t, hub.Logged(), "swept the wallet's surplus")
}
