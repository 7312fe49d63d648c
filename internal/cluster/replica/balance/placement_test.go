package balance_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// placement has one letter for each machine's zone.
func placement(replicas int, zones string) balance.Placement {
	return balance.Placement{Replicas: replicas, Zones: strings.Split(zones, "")}
}

func zoneHasMajority(p balance.Placement, voters core.Voters) bool {
	held := map[string]int{}
	for _, machine := range voters.List() {
		held[p.Zones[machine]]++
		if 2*held[p.Zones[machine]] > voters.Len() {
			return true
		}
	}
	return false
}

// place follows the plan to its end, and fails at a move that gives a zone a majority. The dead are behind in their groups.
func (c *cluster) place(p balance.Placement, dead ...int) {
	for round := 0; ; round++ {
		for i := range c.groups {
			g := &c.groups[i]
			g.Behind = nil
			for _, machine := range dead {
				if g.Membership.Has(machine) {
					g.Behind = append(g.Behind, machine)
				}
			}
		}
		wishes := p.Plan(c.standings, c.groups)
		if len(wishes) == 0 {
			return
		}
		require.Less(c.t, round, 500, "the plan never ends: %+v", p)
		for _, w := range wishes {
			g := &c.groups[w.Group.Index]
			if w.Kind == core.MoveLead {
				g.Leader = w.To
				continue
			}
			before := g.Membership.Voters
			after := before.Replace(w.From, w.To)
			require.True(c.t, zoneHasMajority(p, before) || !zoneHasMajority(p, after), "%+v: %v to %v", p, before, after)
			require.GreaterOrEqual(c.t, after.Len(), core.MinReplicas)
			g.Membership.Voters = after
			if !after.Has(g.Leader) {
				g.Leader = after.List()[0]
			}
		}
	}
}

func TestGroupsAreSpreadAsFarAsTheZonesAllow(t *testing.T) {
	const groups = 49
	for _, want := range []struct {
		replicas int
		zones    string
		voters   int
		balance.Shortfall
	}{
		{3, "aabbcc", 3, balance.Shortfall{}},
		{5, "aabbcc", 5, balance.Shortfall{}},
		{6, "aabbcc", 6, balance.Shortfall{}},
		{6, "aaaaaaaabbbbbbbbcccccccc", 6, balance.Shortfall{}},
		{3, "aaaaaabc", 3, balance.Shortfall{}},
		{4, "abcd", 4, balance.Shortfall{}},
		{4, "aabbcc", 4, balance.Shortfall{ZoneDependent: groups}},
		{4, "aaabb", 4, balance.Shortfall{ZoneDependent: groups}},
		{5, "aaabb", 4, balance.Shortfall{UnderReplicated: groups, ZoneDependent: groups}},
		{5, "aaaabc", 4, balance.Shortfall{UnderReplicated: groups, ZoneDependent: groups}},
		{3, "aabb", 3, balance.Shortfall{ZoneMajority: groups, ZoneDependent: groups}},
	} {
		c, p := newCluster(t, len(want.zones), groups), placement(want.replicas, want.zones)
		c.place(p)
		require.Equal(t, want.Shortfall, p.Judge(c.groups), "%+v", p)
		for _, g := range c.groups {
			require.Equal(t, want.voters, g.Membership.Voters.Len(), "%+v", p)
		}
		chosen, ok := p.Choose(c.standings, c.groups)
		require.Equal(t, want.ZoneMajority == 0, ok, "%+v", p)
		require.True(t, !ok || chosen.Len() == want.voters && !zoneHasMajority(p, chosen), "%+v: %v", p, chosen)
	}
}

func TestALostZoneIsRebuiltOnlyWhereThatMakesNoMajority(t *testing.T) {
	for _, want := range []struct {
		replicas int
		zones    string
		voters   int
	}{{3, "aabbcc", 3}, {5, "aabbcc", 4}, {6, "aabbcc", 4}, {6, "aabbbccc", 6}} {
		c, p := newCluster(t, len(want.zones), 49), placement(want.replicas, want.zones)
		c.place(p)
		c.standings[0], c.standings[1] = balance.Leaving, balance.Leaving
		c.place(p, 0, 1)
		for _, g := range c.groups {
			require.Equal(t, want.voters, g.Membership.Voters.Len(), "%+v", p)
			require.Len(t, g.Behind, oneIf(want.replicas == 3), "%+v", p)
		}
		c.standings[0], c.standings[1] = balance.Ready, balance.Ready
		c.place(p)
		require.Zero(t, p.Judge(c.groups), "%+v", p)
	}
}

func TestOnlyAGroupOfSixDropsOneOfTwoLostVoters(t *testing.T) {
	for _, want := range []struct {
		replicas int
		standing balance.Standing
		dead     []int
		voters   int
	}{{6, balance.Lost, []int{0, 1}, 5}, {6, balance.Absent, []int{0, 1}, 6}, {6, balance.Lost, []int{0}, 6}, {5, balance.Lost, []int{0, 1}, 5}, {4, balance.Lost, []int{0}, 4}} {
		c, p := newCluster(t, 6, 13), placement(want.replicas, "aabbcc")
		c.place(p)
		for _, machine := range want.dead {
			c.standings[machine] = want.standing
		}
		c.place(p, want.dead...)
		for _, g := range c.groups {
			require.Equal(t, want.voters, g.Membership.Voters.Len(), "%+v", want)
		}
	}
}

func TestNoMoveGivesAZoneAMajority(t *testing.T) {
	for seed := range uint64(300) {
		draw := rand.New(rand.NewPCG(seed, 0))
		zones := make([]byte, 3+draw.IntN(8))
		for i := range zones {
			zones[i] = byte('a' + draw.IntN(2+int(seed%3)))
		}
		c := newCluster(t, len(zones), 13)
		for range 8 {
			var dead []int
			for machine := range c.standings {
				c.standings[machine] = balance.Ready
				if draw.IntN(5) == 0 {
					c.standings[machine] = []balance.Standing{balance.Absent, balance.Leaving}[draw.IntN(2)]
					if draw.IntN(2) == 0 {
						dead = append(dead, machine)
					}
				}
			}
			c.place(placement(3+draw.IntN(4), string(zones)), dead...)
		}
	}
}

func TestAGroupThatIsTooLargeForItsNewZonesShrinks(t *testing.T) {
	c := newCluster(t, 6, 13)
	c.place(placement(6, "abcdef"))
	p := placement(6, "aaaabb")
	c.place(p)
	require.Equal(t, balance.Shortfall{UnderReplicated: 13, ZoneDependent: 13}, p.Judge(c.groups))
}
