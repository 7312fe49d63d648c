package balance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/config"
	"harborlane.example/spliced/internal/replica/balance"
)

func TestANewHubOfThreeMachinesGrowsEvenlyTo72(t *testing.T) {
	c := newCluster(t, 3, 1+config.NewHubShards)
	for _, machines := range []int{6, 16, 64, 72} {
		for len(c.standings) < machines {
			c.standings = append(c.standings, balance.Ready)
		}
		c.settle()
		require.LessOrEqual(t, c.spread(replicas), 1, "%d machines", machines)
		require.LessOrEqual(t, c.spread(leads), 2, "%d machines", machines)
	}
}
