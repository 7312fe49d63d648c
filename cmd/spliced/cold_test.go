package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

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
	tries := 0
	w.Until("some is swept", func() bool {
		logged := hub.Logged()
		if now := strings.Count(logged, "surplus"); now > tries { // It tries once in a block.
			tries = now
			w.Mine(1, hub)
		}
		return strings.Contains(logged, "swept the wallet's surplus")
	})
}
