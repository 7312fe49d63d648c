package balance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
)

func TestAHubOfThreeMachinesGrowsEvenlyTo72(t *testing.T) {
	c := newCluster(t, 3, 1+192)
	for _, machines := range []int{6, 16, 64, 72} {
		for len(c.standings) < machines {
			c.standings = append(c.standings, balance.Ready)
		}
		c.settle()
		require.LessOrEqual(t, c.spread(replicas), 1, "%d machines", machines)
		require.LessOrEqual(t, c.spread(leads), 2, "%d machines", machines)
	}
}

func TestManyLeadsReturnInAsFewRoundsAsAFew(t *testing.T) {
	firstRound := func(shards int) int {
		c := newCluster(t, 3, 1+shards)
		for i := range c.groups {
			if g := &c.groups[i]; g.Leader == 2 {
				g.Leader = i % 2
			}
		}
		return len(new(balance.Placement).Plan(c.standings, c.groups))
	}
	require.Positive(t, firstRound(48))
	require.Equal(t, 4*firstRound(48), firstRound(192))
}
