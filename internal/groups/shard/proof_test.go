package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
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

// Under format 7 a node stored a proof with its channel, and did not act on it.
func TestAProofThatAnEarlierReleaseStoredHaltsAtTheStart(t *testing.T) {
	for name, blocksWhileStopped := range map[string]int{"at once": 0, "after its channel's close has ended": 2200} {
		t.Run(name, func(t *testing.T) {
			w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
			halted := func() bool { return hub.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted }
			hub.Tamper(func(c *channel.Channel) { c.Guard.Testified = true })
			snapshot := hub.Backup()
			w.Heal()
			phones[0].Pay(phones[0].Far, 10_000_000).Succeeds()
			hub.Restore(snapshot)
			phones[0].Wire.Connect()
			w.Advance(5 * time.Second)
			w.Mine(min(blocksWhileStopped, 10))
			require.False(t, halted())

			hub.Stop()
			w.Mine(blocksWhileStopped)
			hub.Tamper(func(c *channel.Channel) { c.Guard.Testified = false })
			w.Advance(5 * time.Second)
			require.True(t, halted())
		})
	}
}

// 0.4.0 archived a channel whose close had ended, and its proof with it.
func TestOpenBugAProofWhoseChannelWasArchivedHaltsNothing(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	hub.Tamper(func(c *channel.Channel) { c.Guard.Testified = true })
	snapshot := hub.Backup()
	w.Heal()
	phones[0].Pay(phones[0].Far, 10_000_000).Succeeds()
	hub.Restore(snapshot)
	phones[0].Wire.Connect()
	w.Advance(5 * time.Second)
	w.Mine(10)
	w.Mine(2200)
	require.Equal(t, op.ChannelClosed, phones[0].Far.View().Status)

	hub.Tamper(func(c *channel.Channel) { c.Guard.Testified = false })
	w.Advance(5 * time.Second)
	openbugs.Expect(t, "disks-5", hub.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted, "a hub that a peer has proved stale halts")
}
