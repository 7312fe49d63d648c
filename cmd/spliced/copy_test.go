package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// copyData copies the data of a machine that is stopped, and returns what stops it again and puts the copy back.
func copyData(t *testing.T, m *clitest.Machine) (restore func()) {
	putBack := backUp(t, m)
	return func() {
		putBack()
		clitest.Start(m)
	}
}

// backUp is copyData, but leaves the machine stopped.
func backUp(t *testing.T, m *clitest.Machine) (putBack func()) {
	data, copied := config.Dir(m.Dir).Data(), t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(data)))
	return func() {
		m.Kill()
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.CopyFS(data, os.DirFS(copied)))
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

func TestACopyFromBeforeTheFirstStartFindsItsCoinsAfterAStartThatFails(t *testing.T) {
	t.Parallel()
	w, addr := clitest.NewWorld(t), clitest.FreeAddrs(1)
	m := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", addr)[0]
	putBack := backUp(t, m)
	clitest.Start(m)
	m.Fund(700_000)
	w.Mine(20, m)
	had := balanceOf(m).Wallet
	putBack()
	taken, err := net.Listen("tcp", addr)
	require.NoError(t, err)
	require.Contains(t, m.Try("run").Stderr, "peer.listen")
	require.NoError(t, taken.Close())
	clitest.Start(m)
	w.Mine(1, m)
	has := balanceOf(m).Wallet
	require.Positive(t, had.SpendableSat)
	require.Equal(t, had.SpendableSat, has.SpendableSat)
	w.Until("the first start is over", func() bool {
		_, err := os.Stat(filepath.Join(config.Dir(m.Dir).Data(), "records", "STARTING"))
		return os.IsNotExist(err)
	})
}

func TestAClusterFromBeforeItsFirstStartSweepsItsChannels(t *testing.T) {
	t.Parallel()
	sweepsFromBeforeItsFirstStart(t, false)
}

func TestAClusterFromBeforeItsFirstStartSweepsItsChannelsThoughTheTipIsOlderThanInit(t *testing.T) {
	t.Parallel()
	sweepsFromBeforeItsFirstStart(t, true)
}

func sweepsFromBeforeItsFirstStart(t *testing.T, oldTip bool) {
	w, addrs := clitest.NewWorld(t), clitest.FreeAddrs(3)
	hubs, phone := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", addrs), w.InitNode("phone", 1)[0]
	hub := hubs[0]
	var putBack []func()
	for _, m := range hubs {
		putBack = append(putBack, backUp(t, m))
	}
	clitest.Start(append(hubs, phone)...)
	hub.Fund(9_000_000)
	w.Mine(3, hub)
	phone.Text("connect", hub.ID+"@"+strings.Split(addrs, ",")[0])
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", phone.ID, "1000000sat", "--push", "400000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, hub, phone)
	w.Until("the channel is at rest", func() bool { return clitest.AtRest(hub.Channel(opened.Channels[0])) })
	phone.Stop(syscall.SIGTERM)
	for _, restore := range putBack {
		restore()
	}
	if oldTip {
		for _, m := range hubs {
			made := fmt.Appendf(nil, "at = %s\n", time.Now().AddDate(1, 0, 0).UTC().Format(time.RFC3339))
			require.NoError(t, os.WriteFile(filepath.Join(config.Dir(m.Dir).Data(), "made.toml"), made, 0o600))
		}
	}
	clitest.Start(hubs...)
	for _, m := range hubs { // the search must outlast the first run
		m.Stop(syscall.SIGTERM)
	}
	clitest.Start(append(hubs, phone)...)
	hub.Text("recover") // Until then a halted hub has no younger channel closed.
	w.Until("the phone has closed", func() bool { return len(w.Mempool()) > 0 })
	w.Mine(1, hub)
	w.Until("the hub has found its balance", func() bool {
		return len(clitest.Answer[pb.ListChannelsResponse](hub, "channels").Channels) == 1
	})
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
