package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// refusesWithout tries to start a machine with some of its data gone, and with it emptied, and then puts it back.
func refusesWithout(t *testing.T, m *clitest.Machine, pattern, remedy string) {
	paths, err := filepath.Glob(filepath.Join(m.Dir, "data", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	aside := t.TempDir()
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(aside, filepath.Base(path))))
	}
	refuses(m, remedy, "run")
	for _, path := range paths {
		kept := filepath.Join(aside, filepath.Base(path))
		if info, err := os.Stat(kept); err == nil && !info.IsDir() {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			refuses(m, remedy, "run")
		}
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(kept, path))
	}
}

func TestAPhoneThatLostFilesSaysHowToRecover(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m := w.InitNode("phone", 1)[0]
	clitest.Start(m)
	m.Fund(300_000)
	w.Mine(3, m)
	m.Stop(syscall.SIGTERM)
	for _, pattern := range []string{"records/log/*.log", "records/log", "records/FORMAT", "identity.toml"} {
		refusesWithout(t, m, pattern, "spliced init --restore")
	}
	refusesWithout(t, m, "records/[Fls]*", "spliced init --restore") // all but the lock
	clitest.Start(m)
	w.Mine(1, m)
	require.EqualValues(t, 300_000, clitest.Answer[pb.GetBalanceResponse](m, "balance").Wallet.SpendableSat)
}

// The stored directories are from before the parts of one vouched for each other.
func TestStoredDirectoriesThatLostFilesAreRefused(t *testing.T) {
	t.Parallel()
	w := newStoredWorld(t)
	restoreStored(w.World, storedDir, w.machines())
	for _, pattern := range []string{"records/log/*.log", "records/log", "records/state", "records/state/*.sst", "records/FORMAT", "identity.toml"} {
		refusesWithout(t, w.phone, pattern, "spliced init --restore")
		refusesWithout(t, w.hub[1], pattern, "the other machines")
	}
}
