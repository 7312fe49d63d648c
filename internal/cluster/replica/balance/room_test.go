package balance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
)

// Machine 3 leads the control group, which stays, and one that machine 0 does not hold.
func TestLeadsEvenOutThroughAThirdMachine(t *testing.T) {
	var groups []core.Status
	for i, voters := range [][]int{{3, 1, 0}, {1, 2, 0}, {2, 3, 0}, {3, 2, 1}} {
		membership := core.Membership{Voters: core.VotersOf(voters...), In: core.Nobody, Out: core.Nobody}
		groups = append(groups, core.Status{ID: core.GroupID{Index: group.Index(i)}, Leader: voters[0], Home: voters[0], Membership: membership})
	}
	standings := []Standing{Ready, Ready, Ready, Ready}
	for range 2 {
		wishes := new(Placement).Plan(standings, groups)
		require.Len(t, wishes, 1)
		require.Equal(t, core.MoveLead, wishes[0].Kind)
		groups[wishes[0].Group.Index].Leader = wishes[0].To
	}
	require.Empty(t, new(Placement).Plan(standings, groups))
	require.ElementsMatch(t, []int{0, 1, 2, 3}, []int{groups[0].Leader, groups[1].Leader, groups[2].Leader, groups[3].Leader})
}
