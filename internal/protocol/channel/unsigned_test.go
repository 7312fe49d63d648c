package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnOldDiskWithNoCommitmentOnAMinedSpliceHasThePeerClose(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"as it comes", "the peer restarts", "forced before the block"} {
		t.Run(scene, func(t *testing.T) {
			w, alice, bob := rig.Pair(t, rig.Options{})
			bob.Out.HoldAt(lnwire.TypeCommitmentSigned)
			alice.Request(-300_000, op.SpliceNow)
			w.Run()
			disk := alice.Backup()
			w.Heal()
			alice.Agree(1)
			alice.Restore(disk)
			switch scene {
			case "the peer restarts":
				bob.Crash()
			case "forced before the block":
				alice.Mute = true
				alice.Call(&op.Close{Channel: alice.Alias, Force: true})
				w.Run()
			}
			w.Mine(4)
			alice.Mute = false
			w.Must(alice.View().Status == op.ChannelForceClosing && alice.View().Alarm != "", "it says that it needs the peer", alice.View())
			reunite(w)
			v := alice.View()
			w.Must(v.Status == op.ChannelClosed || v.Alarm == "" && bob.View().Status == op.ChannelForceClosing, "the peer has closed", v, bob.View())
			w.Mine(300)
			rig.Equal(w, "status", alice.View().Status, op.ChannelClosed)
		})
	}
}
