package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// leads counts the groups that a machine leads, as another sees it.
func (c *cluster) leads(m, seenBy int) (n int) {
	for _, s := range c.settled(seenBy) {
		if s.Leader == m {
			n++
		}
	}
	return n
}

func TestAnUnfitMachineLeadsNothingUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 6, nil)
	c.allSettled()
	c.hosts[0].SetUnfit("it is blind")
	eventually(t, "the others say why", func() bool {
		return c.hosts[1].Unsettled(c.hosts[1].Status()) == "machine 0 is unfit to lead: it is blind"
	})
	eventually(t, "its leads move", func() bool { return c.leads(0, 1) == 0 })
	c.fill(0, 0, 8)
	require.Equal(t, "it is blind", c.hosts[2].Unfit(0))

	c.hosts[0].SetUnfit("")
	eventually(t, "it gets its share again", func() bool { return c.leads(0, 1) == 2 })
	c.check(0, 8)
}
