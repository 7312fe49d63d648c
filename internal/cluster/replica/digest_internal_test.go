package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
)

func TestComparisonsBeginAnywhereAndTakeTheGroupsInTurn(t *testing.T) {
	const groups = 3
	h := new(Host)
	for index := range group.Index(groups) {
		h.leaders.Store(GroupID{Index: index}, h.cfg.Self)
	}
	firsts := map[GroupID]bool{}
	for range 200 {
		first := h.leadAfter(nil)
		firsts[*first] = true
		require.Equal(t, (first.Index+1)%groups, h.leadAfter(first).Index)
	}
	require.Len(t, firsts, groups)
}
