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

func TestOpenBugALostChannelUpdateIsReplaced(t *testing.T) {
	r := newAnnounced(t)
	backup, told := r.hub.Backup(), slices.Clone(r.hub.Gossip)
	rig.Ask[op.Channel](r.hub.Node, &op.SetPolicy{Channel: r.hub.Alias, FeePPM: new(uint32(900))})
	lost := r.announced()

	r.hub.Gossip = told // The rig would otherwise fail the test at the first older update.
	r.hub.Restore(backup)
	r.Heal()
	r.Advance(time.Hour)
	r.Mine(6)
	require.Equal(t, op.ChannelOpen, r.hub.View().Status)
	latest := r.announced()
	require.NotEqual(t, lost.Policy, latest.Policy)
	openbugs.Expect(t, "seeds-11", latest.Timestamp > lost.Timestamp, "a hub's channel_update replaces one of which it has lost the record", latest.Timestamp, lost.Timestamp)
}
