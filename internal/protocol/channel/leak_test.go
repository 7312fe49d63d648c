package channel_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnExpiredHTLCThatWasNeverSignedLetsItsChannelBeArchived(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{Features: rig.Plain()})
	bob.Out.Slip(&lnwire.UpdateAddHTLC{On: lnwire.On{ID: alice.View().ID}, Amount: 5_000_000, Hash: ln.Hash{1}, Expiry: 1, Onion: make([]byte, 1366)})
	w.Run()
	require.Equal(t, 1, alice.View().HTLCs)
	w.Mine(1)
	alice.Wire.Reconnect()
	w.Heal()

	rig.Ask[op.Channel](alice.Node, &op.Close{Channel: alice.Alias})
	w.Mine(2300)
	call := alice.Shard().Call(&op.ListChannels{Live: true})
	w.Run()
	require.Empty(t, rig.Answer[op.Channels](w, call).Channels)
}

func TestAChannelKeepsNothingOfAConnectionThatHasEnded(t *testing.T) {
	for name, prepare := range map[string]func(w *rig.World, alice, bob *rig.End){
		"open": func(*rig.World, *rig.End, *rig.End) {},
		"closing, and yet to hear from its peer": func(w *rig.World, alice, bob *rig.End) {
			alice.Wire.Cut()
			rig.Ask[op.Channel](alice.Node, &op.Close{Channel: alice.Alias, Force: true})
			bob.Out.Hold()
			alice.Wire.Connect()
			w.Run()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := rig.Pair(t, rig.Options{Features: rig.Standard()})
			prepare(w, alice, bob)
			freed := alice.Out.Freed()
			require.False(t, freed())
			alice.Wire.Cut()
			w.Run()
			require.True(t, freed())
			require.False(t, alice.View().Online)
		})
	}
}
