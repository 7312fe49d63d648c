package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/api"
	"harborlane.example/spliced/internal/cli/clitest"
	"harborlane.example/spliced/internal/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// copyData copies the data of a machine that is stopped, and returns what stops it again and puts the copy back.
func copyData(t *testing.T, m *clitest.Machine) (restore func()) {
	data, copied := config.Dir(m.Dir).Data(), t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(data)))
	return func() {
		m.Kill()
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.CopyFS(data, os.DirFS(copied)))
		clitest.Start(m)
	}
}

func TestACopyFromBeforeTheFirstStartFindsItsCoins(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m := w.InitNode("alice", 1)[0]
	restore := copyData(t, m)
	clitest.Start(m)
	m.Fund(700_000)
	w.Mine(20, m)
	restore()
	w.Mine(1, m)
	require.EqualValues(t, 700_000, balanceOf(m).Wallet.SpendableSat)
}

func TestAnEarlierReleasesCopyFromBeforeTheFirstStartFindsItsCoins(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m := w.InitNode("alice", 1)[0]
	data, copied := config.Dir(m.Dir).Data(), t.TempDir()
	require.NoError(t, os.Remove(filepath.Join(data, "made.toml")))
	require.NoError(t, os.CopyFS(copied, os.DirFS(data)))
	clitest.Start(m)
	m.Fund(700_000)
	w.Mine(20, m)
	m.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(copied))))
	// It is put back a day later, by a tool that keeps no dates.
	require.NoError(t, os.Chtimes(filepath.Join(data, "identity.toml"), time.Time{}, time.Now().Add(24*time.Hour)))
	clitest.Start(m)
	w.Mine(1, m)
	require.EqualValues(t, 700_000, balanceOf(m).Wallet.SpendableSat)
}

func TestANewFileSystemIsNotTakenForANewNode(t *testing.T) {
	t.Parallel()
	m := clitest.NewWorld(t).InitNode("alice", 1)[0]
	records := filepath.Join(config.Dir(m.Dir).Data(), "records")
	require.NoError(t, os.RemoveAll(records))
	require.NoError(t, os.MkdirAll(filepath.Join(records, "lost+found"), 0o700))
	dir := config.Dir(m.Dir)
	cfg, err := dir.Config()
	require.NoError(t, err)
	seed, err := dir.Seed()
	require.NoError(t, err)
	require.ErrorContains(t, dir.Claim(cfg, seed), "holds no records")
}

func TestACursorFromALostHistoryIsRefused(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m := w.InitNode("shop", 1)[0]
	cfg, err := config.Dir(m.Dir).Config()
	require.NoError(t, err)
	// follow returns the cursor after that many events.
	follow := func(cursor string, events int) (string, error) {
		stream, err := api.NewClient("http://"+cfg.API.Listen, m.Read("token"), nil).SubscribeEvents(t.Context(), &pb.SubscribeEventsRequest{Cursor: cursor})
		require.NoError(t, err)
		defer stream.Close()
		for stream.Receive() {
			if events -= len(stream.Msg().Events); events <= 0 {
				return stream.Msg().Cursor, nil
			}
		}
		return "", stream.Err()
	}
	deposit := func(amounts ...int64) {
		m.Fund(amounts...)
		w.Mine(3, m)
	}
	clitest.Start(m)
	deposit(10_000)
	early, err := follow("", 0)
	require.NoError(t, err)
	m.Stop(syscall.SIGTERM)
	restore := copyData(t, m)
	clitest.Start(m)
	deposit(20_000)
	late, err := follow(early, 1)
	require.NoError(t, err)

	restore()
	deposit(30_000, 40_000)
	_, err = follow(late, 1)
	require.ErrorContains(t, err, "lost in a restore")
	_, err = follow(early, 1)
	require.NoError(t, err, "one from before the copy still holds")
}
