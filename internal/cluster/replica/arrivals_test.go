package replica_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMachineThatNoPeerReachesGivesUpItsLeads(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, nil)
	c.even(0)
	require.Empty(t, c.hosts[2].Deserted(), "nobody was sent")
	eventually(t, "it asks to be called", func() bool {
		c.hosts[0].Referred(1)
		return slices.Equal(c.hosts[2].Deserted(), []int{1})
	})
	eventually(t, "the others say why", func() bool { return strings.Contains(c.hosts[0].Unfit(1), "its address for peers") })
	eventually(t, "its leads move", func() bool { return c.leads(1, 0) == 0 })

	c.hosts[1].Arrived()
	eventually(t, "it leads again", func() bool { return c.leads(1, 0) > 0 })
}
