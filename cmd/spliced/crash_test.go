package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
)

// lastWord returns the file that a reboot takes from a machine.
func (l *life) lastWord(m *clitest.Machine) (string, error) {
	dir := config.Dir(m.Dir)
	cfg, err := dir.Config()
	require.NoError(l, err)
	seed, err := dir.Seed()
	require.NoError(l, err)
	return new(dir.Replica(cfg, seed)).LastWordPath()
}

func TestAProcessThatCrashesWhileAnotherMachineIsGoneNeedsNoOperator(t *testing.T) {
	t.Parallel()
	l := &life{World: clitest.NewWorld(t), shards: hubShards}
	l.start()
	l.open()
	l.checkBooks()
	gone, restarted := l.hub[0], l.hub[1]
	if _, err := l.lastWord(restarted); err != nil {
		t.Skip("skipped: this host has no shared memory:", err)
	}
	restarted.Text("cluster", "status", "--wait")
	l.pay(l.alice, l.bob, 5_000_000)
	l.checkBooks()
	restarted.Urgent = true // The last machine vouches for it only if it was alone for under 8 s.
	gone.Kill()
	restarted.Kill()
	clitest.Start(restarted)
	l.hub = l.hub[1:]
	l.checkBooks()
	l.pay(l.alice, l.bob, 1_000_000)
	l.checkBooks()
}
