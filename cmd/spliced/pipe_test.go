package main

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
)

func TestAReaderThatGoesAwayStopsNoNodeAndFailsNoPayment(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	node := w.InitNode("node", 1)[0]
	reader, unread, err := os.Pipe()
	require.NoError(t, err)
	defer unread.Close()
	require.NoError(t, reader.Close())

	node.Output = unread
	node.Launch()
	node.Output = nil
	w.Until("the node answers", func() bool { return node.Try("balance").Status == 0 })
	node.Fund(1_000_000)
	w.Mine(3, node)
	address := node.Text("address")

	node.Output = unread
	require.Zero(t, node.Try("withdraw", address, "50000sat").Status)
	w.Until("it has paid", func() bool { return len(w.Mempool()) == 1 })
	require.Equal(t, 1, node.Try("address").Status)
	node.Stop(syscall.SIGTERM)
}
