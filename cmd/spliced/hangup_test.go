package main

import (
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cli/clitest"
)

func TestAHangupStopsANodeInGoodOrderAndIsLogged(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the node would ignore it, as this process does")
	}
	t.Parallel()
	node := clitest.NewWorld(t).InitNode("node", 1)[0]
	clitest.Start(node)
	node.Stop(syscall.SIGHUP)
	require.Contains(t, node.Logged(), `msg=stopping cause="hangup`)
}
