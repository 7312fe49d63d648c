package main

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
)

func TestAHangupStopsANodeInGoodOrderAndIsLogged(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the node would ignore it, as this process does")
	}
	t.Parallel()
	node := clitest.NewWorld(t).InitNode("node", 1)[0]
	clitest.Start(node)
	process, err := os.FindProcess(node.PID())
	require.NoError(t, err)
	go func() { // A closed terminal sends more than one.
		for process.Signal(syscall.SIGHUP) == nil {
			time.Sleep(100 * time.Microsecond)
		}
	}()
	node.Stop(syscall.SIGHUP)
	require.Contains(t, node.Logged(), `msg=stopping cause="hangup`)
}
