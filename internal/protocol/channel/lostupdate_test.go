package channel_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// replacesALostUpdate reports whether a hub's latest channel_update is newer than one whose record a restore has taken.
func replacesALostUpdate(t *testing.T, restore func(*rig.Node, rig.Disk)) bool {
	r := newAnnounced(t)
	backup, told := r.hub.Backup(), slices.Clone(r.hub.Gossip)
	rig.Ask[op.Channel](r.hub.Node, &op.SetPolicy{Channel: r.hub.Alias, FeePPM: new(uint32(900))})
	lost := r.announced()

	r.hub.Gossip = told // The rig would otherwise fail the test at the first older update.
	r.Advance(time.Minute)
	restore(r.hub.Node, backup)
	r.Heal()
	r.Advance(time.Hour)
	r.Mine(6)
	require.Equal(t, op.ChannelOpen, r.hub.View().Status)
	latest := r.announced()
	require.NotEqual(t, lost.Policy, latest.Policy)
	return latest.Timestamp > lost.Timestamp
}

func TestALostChannelUpdateIsReplacedAfterASignOfARestore(t *testing.T) {
	require.True(t, replacesALostUpdate(t, (*rig.Node).RestoreCopy))
}

func TestOpenBugALostChannelUpdateIsReplaced(t *testing.T) {
	openbugs.Expect(t, "seeds-11", replacesALostUpdate(t, (*rig.Node).Restore), "a hub's channel_update replaces one of which it has lost the record")
}
