package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAHubRestartsThoughOneMachineHasNoChainServer(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3))
	own := behindFaulty(w, hub[2])
	clitest.Start(hub...)
	hub[0].Fund(300_000)
	w.Mine(3, hub[0])
	hub[0].Text("cluster", "status", "--wait")
	for _, m := range hub {
		m.Kill()
	}
	own.Set(chaintest.Fault{Down: true})
	clitest.Start(hub...)
	saysItIsBlind(hub[2], chain.Silent)
	w.Until("the others are ready", func() bool { return isReady(hub[0]) && isReady(hub[1]) })
	require.EqualValues(t, 300_000, clitest.Answer[pb.GetBalanceResponse](hub[0], "balance").Wallet.SpendableSat)

	own.Set(chaintest.Fault{})
	hub[0].Text("cluster", "status", "--wait")
}
