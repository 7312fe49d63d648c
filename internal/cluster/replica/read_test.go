package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/store"
)

// A replica stores that an entry is committed only with a later one, so a restart leaves its last entry unapplied.
func TestAReplicaWithNoLeaderShowsItsLastEntry(t *testing.T) {
	t.Parallel()
	const written = 5
	c := newCluster(t, 3, 1, nil)
	for n := range written {
		c.fill(0, n, n+1)
	}
	for machine := range c.hosts {
		c.stop(machine)
	}
	holders := 0
	for machine := range c.hosts {
		c.start(machine)
		c.hosts[machine].ReadReplica(t.Context(), shard(0), func(rows *store.Pinned, _ uint64) {
			if rows.Get(number(written-1)) != nil {
				holders++
			}
		})
		c.stop(machine)
	}
	require.GreaterOrEqual(t, holders, 2)
}
