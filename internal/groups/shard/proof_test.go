package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestAPeersProofHaltsEveryGroupOnce(t *testing.T) {
	for name, c := range map[string]struct {
		alone   bool
		restore func(*rig.Node, rig.Disk)
	}{
		"a lone hub's copy":     {true, (*rig.Node).RestoreCopy},
		"a lone hub's snapshot": {true, (*rig.Node).Restore},
		"a cluster's copies":    {false, (*rig.Node).Override},
		"a cluster's snapshots": {false, (*rig.Node).Restore},
	} {
		t.Run(name, func(t *testing.T) {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 3, Alone: c.alone})
			requireHalted := func(want bool) {
				t.Helper()
				w.Advance(5 * time.Second)
				for i, g := range hub.Groups {
					require.Equal(t, want, g.Ask(&op.GetRecovery{}).(*op.Recovery).Halted, "group %d", i)
				}
			}
			token := hub.Control().Ask(&op.CreateToken{Token: op.Token{Name: "leaked", Nonce: 1}}).(*op.Token)
			backup := hub.Backup()
			given := rig.Ask[op.Address](hub, &op.NewAddress{})
			phones[0].Pay(phones[1], 10_000_000).Succeeds()
			c.restore(hub, backup)
			requireHalted(false)

			phones[0].Wire.Connect()
			requireHalted(true)
			require.IsType(t, &op.Error{}, hub.Control().Ask(&op.CheckToken{Name: token.Name, Nonce: token.Nonce}))
			hub.Recover()
			require.NotEqual(t, given, rig.Ask[op.Address](hub, &op.NewAddress{}))

			hub.Restore(hub.Backup())
			phones[0].Wire.Connect()
			phones[1].Wire.Connect()
			requireHalted(false)
			require.Equal(t, 2, hub.Recover().Channels)
		})
	}
}

func TestOurOwnRevokedCommitmentHaltsNothing(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 2})
	old := hub.Backup()
	phones[0].Pay(phones[1], 10_000_000).Succeeds()
	current := hub.Backup()
	phones[0].Stop()
	phones[1].Stop()
	hub.Restore(old)
	hub.Call(&op.Close{Channel: phones[0].Far.Alias, Force: true})
	w.Run()
	hub.Restore(current)
	w.Mine(3)
	require.Len(t, w.Chain.Spenders(phones[0].Far.View().Funding), 1)
	require.False(t, hub.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted)
}

func TestAProofAgainstAStateThatWasAgreedSinceHaltsAgain(t *testing.T) {
	for _, alone := range []bool{true, false} {
		w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 2, Alone: alone})
		for i, phone := range phones {
			snapshot := hub.Backup()
			phone.Pay(phone.Far, 10_000_000).Succeeds()
			hub.Restore(snapshot)
			phone.Wire.Connect()
			w.Advance(5 * time.Second)
			require.True(t, hub.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted, "restore %d", i)
			hub.Recover()
			phones[1].Wire.Connect()
			w.Advance(5 * time.Second)
		}
	}
}

func TestAProofFromBeforeAnUpgradeIsFinalHaltsThen(t *testing.T) {
	rig.InOwnProcess(t, func() { require.True(t, haltsAtFormat8(t, 0, nil)) })
}

func TestAProofOutlastsItsChannelsCloseUntilAnUpgradeIsFinal(t *testing.T) {
	rig.InOwnProcess(t, func() { require.True(t, haltsAtFormat8(t, 2200, nil)) })
}

// 0.4.0 deleted the closed channel's rows, which this release keeps.
func TestOpenBugAProofWhoseChannelWasArchivedHaltsNothing(t *testing.T) {
	rig.InOwnProcess(t, func() {
		halted := haltsAtFormat8(t, 2200, func(e *rig.End, disk rig.Disk) {
			rows := disk[slices.Index(e.Groups, e.Shard())]
			rows.Drop(keyspace.Channels)
			rows.Drop(keyspace.LoadedChannels)
		})
		openbugs.Expect(t, "disks-5", halted, "a hub that a peer has proved stale halts")
	})
}

// haltsAtFormat8 has a peer prove a hub stale so many blocks before that.
func haltsAtFormat8(t *testing.T, blocks int, archive func(*rig.End, rig.Disk)) bool {
	format.Activate(7)
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	snapshot := hub.Backup()
	phones[0].Pay(phones[0].Far, 10_000_000).Succeeds()
	hub.Restore(snapshot)
	phones[0].Wire.Connect()
	w.Advance(5 * time.Second)
	w.Mine(min(blocks, 10))
	w.Mine(blocks)
	if blocks > 0 {
		disk := hub.Backup()
		if archive != nil {
			archive(phones[0].Far, disk)
		}
		hub.Restore(disk)
		w.Mine(1)
	}
	format.Activate(8)
	w.Mine(1)
	return hub.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted
}
