package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/breach"
)

func hubWithCheat(t *testing.T) (*clitest.World, []*clitest.Machine, clitest.Cheat) {
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(3))
	clitest.Start(hub...)
	hub[0].Text("cluster", "status", "--wait")
	cheat := clitest.NewCheat(hub[0])
	hub[0].Text("cluster", "status", "--wait")
	return w, hub, cheat
}

// requireWholeChannel requires a hub that runs again to have all its coins back, but for fees, and books that add up.
func requireWholeChannel(hub *clitest.Machine, cheat clitest.Cheat) {
	sweep(hub)
	require.Contains(hub, hub.Channel(cheat.ChannelID).CloseReason, "revoked")
	require.InDelta(hub, 5_000_000, onChain(hub), 15_000)
	export := hub.Text("export")
	require.NotContains(hub, export, "unknown")
	require.Regexp(hub, `(?s)sweep.*sweep`, export, "the penalty and the hub's own balance")
}

func TestTheLastMachinePunishesACheat(t *testing.T) {
	t.Parallel()
	w, hub, cheat := hubWithCheat(t)
	require.Zero(t, metric(hub[0], "spliced_shards_unattended"))
	hub[1].Kill()
	hub[2].Kill()
	require.Greater(t, w.MinePenalty(cheat.Publish()), int64(clitest.CheatsBalance*99/100))
	w.Until("the machine says so", func() bool {
		return metric(hub[0], "spliced_shards_unattended") == 1 && metric(hub[0], "spliced_unattended_breaches_total") == 1
	})

	clitest.Start(hub[1:]...)
	requireWholeChannel(hub[0], cheat)
	w.Until("its watch is over", func() bool { return metric(hub[0], "spliced_shards_unattended") == 0 })
}

func TestAMachineThatStartsAlonePunishesACheatFromBefore(t *testing.T) {
	t.Parallel()
	w, hub, cheat := hubWithCheat(t)
	for _, m := range hub {
		m.Kill()
	}
	balance := cheat.Publish()
	w.Mine(300)
	hub[2].Launch()
	w.MinePenalty(balance)

	clitest.Start(hub[:2]...)
	requireWholeChannel(hub[0], cheat)
}

func TestAShardThatAnUndecodableRowHasStoppedPunishesACheat(t *testing.T) {
	t.Parallel()
	w, hub, cheat := hubWithCheat(t)
	for _, m := range hub {
		m.Kill()
	}
	clitest.SpoilRow(keyspace.RecoveryHistory, hub...)
	balance := cheat.Publish()
	w.Mine(breach.MaxLag)
	for _, m := range hub {
		m.Launch()
	}
	w.MinePenalty(balance)
	w.Until("a leader has met the row", func() bool { // The penalty waits for no election.
		return strings.Contains(hub[0].Logged()+hub[1].Logged()+hub[2].Logged(), "record is unreadable")
	})
}

func TestALoneHubThatAnUndecodableRowStopsPunishesACheat(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(1))[0]
	clitest.Start(hub)
	cheat := clitest.NewCheat(hub)
	hub.Kill()
	clitest.SpoilRow(keyspace.RecoveryHistory, hub)
	balance := cheat.Publish()
	refuses(hub, "record is unreadable", "run")
	w.MinePenalty(balance)
}

func TestALoneHubThatDamageKeepsFromStartingPunishesACheat(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(1))[0]
	clitest.Start(hub)
	cheat := clitest.NewCheat(hub)
	hub.Kill()
	require.NoError(t, os.WriteFile(filepath.Join(hub.Dir, "data", "records", "FORMAT"), []byte("rot"), 0o600))
	balance := cheat.Publish()
	refuses(hub, "FORMAT file is unreadable", "run")
	w.MinePenalty(balance)
}
