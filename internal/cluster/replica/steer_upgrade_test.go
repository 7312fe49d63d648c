package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
)

func TestAMachineWaitsForNoMoveThatAnAdviserOfAnotherReleaseMayNotMake(t *testing.T) {
	h := &Host{cfg: Config{Self: 2}}
	var groups []GroupStatus
	for i := range 49 {
		id := core.GroupID{Index: group.Index(i)}
		membership := core.FirstMembership(id, 3)
		home := core.Home(membership, id, 3)
		groups = append(groups, GroupStatus{ID: id, Membership: membership, Home: home, Leader: home})
	}
	moves := func(adviser Version) int {
		h.gossip.heard = map[int]hearsay{0: {report: report{Version: adviser}}}
		return len(h.expectedMoves([]balance.Standing{balance.Ready, balance.Ready, balance.Ready}, groups, make([]balance.Condition, 3)))
	}
	ours, earlier := h.Version(2), Version{Release: "0.6.0", Newest: h.Version(2).Newest - 1}
	groups[3].Leader = 1
	require.Positive(t, moves(ours))
	require.Zero(t, moves(earlier), "0.6.0 leaves a stray lead where it is")

	for i := range groups {
		groups[i].Leader = i % 2
	}
	require.Positive(t, moves(earlier), "a machine that has just restarted gets its share first")
}
