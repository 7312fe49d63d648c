package interop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
)

func TestBtcdMinesThePenaltyOfAMachineWithNoLeader(t *testing.T) {
	b := bareBtcd(t, "10")
	hub := b.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3))
	clitest.Start(hub...)
	hub[0].Text("cluster", "status", "--wait")
	cheat := clitest.NewCheat(hub[0])
	hub[0].Text("cluster", "status", "--wait")
	hub[1].Kill()
	hub[2].Kill()
	b.MinePenalty(cheat.Publish())
	require.Empty(t, b.Mempool())
}
