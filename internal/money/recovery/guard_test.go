package recovery_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/money/recovery"
)

var starts = map[string]struct {
	evidence recovery.Evidence
	want     recovery.Freshness
}{
	"a failover":         {recovery.Evidence{}, recovery.Current},
	"a restart":          {recovery.Evidence{Disk: recovery.Disk{Alone: true}}, recovery.Unverified},
	"a copy":             {recovery.Evidence{Disk: recovery.Disk{Alone: true, Imprint: 7}}, recovery.Suspect},
	"an override":        {recovery.Evidence{Overrides: 1}, recovery.Suspect},
	"a mark ahead":       {recovery.Evidence{Disk: recovery.Disk{Alone: true, Rollback: 9}}, recovery.Stale},
	"a restored cluster": {recovery.Evidence{Overrides: 1, Rollbacks: 1}, recovery.Stale},
}

func loaded(e recovery.Evidence) (*recovery.Guard, *recovery.Trust) {
	g, trust := new(recovery.Guard), recovery.Assess(e, recovery.History{})
	g.Load(trust)
	return g, trust
}

func TestEachFreshnessHasItsOwnWaysToPublish(t *testing.T) {
	for name, start := range starts {
		for worst, releases := range map[recovery.Freshness][]func(*recovery.Guard){
			recovery.Current: {
				func(g *recovery.Guard) { g.Reach(100 + recovery.Patience - 1) },
				func(g *recovery.Guard) { g.Missed(1); g.Reach(100 + recovery.Patience) },
				func(g *recovery.Guard) { g.Hear(recovery.Disputes, false) },
				func(g *recovery.Guard) { g.Hear(recovery.PeerIsBehind, true) },
				func(g *recovery.Guard) { g.LeaveToPeer(); g.Hear(recovery.Agrees, false) },
			},
			recovery.Unverified: {func(g *recovery.Guard) { g.Reach(100 + recovery.Patience) }},
			recovery.Suspect:    {(*recovery.Guard).Urge, func(g *recovery.Guard) { g.Hear(recovery.Agrees, false) }},
			recovery.Stale:      {(*recovery.Guard).AcceptRisk},
		} {
			for i, release := range releases {
				g, _ := loaded(start.evidence)
				require.Equal(t, start.want, g.Freshness(), name)
				require.Equal(t, start.want >= recovery.Suspect, g.CheckOrder(false, false) != nil, name)
				g.Freeze(100, 0)
				release(g)
				require.Equal(t, start.want <= worst, g.MayPublish(), "%s, release %d of %v", name, i, worst)
			}
		}
	}
}

func TestNothingButTheOperatorReleasesAStaleCommitment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		evidence := starts["a mark ahead"].evidence
		g, trust := loaded(evidence)
		g.Freeze(100, random.Int32N(300))
		inputs := []func(){
			g.Urge, g.LeaveToPeer, g.MempoolChecked,
			func() { g.Hear(recovery.Word(random.IntN(4)), random.IntN(2) == 0) },
			func() { g.Reach(random.Int32()) },
			func() { g.Stamp(trust) },
			func() { trust.Halted = false },
			func() { evidence.Rollback = 0 },
			func() { trust = recovery.Assess(evidence, trust.History); g.Load(trust) },
		}
		for range 12 {
			inputs[random.IntN(len(inputs))]()
			require.Equal(t, recovery.Stale, g.Freshness())
			require.False(t, g.MayPublish())
		}
		require.Equal(t, g.Proved, g.CheckOrder(true, true) != nil)
		g.AcceptRisk()
		require.Equal(t, !g.Proved, g.MayPublish())
	}
}

func TestEachRestoreHaltsTheNodeOnce(t *testing.T) {
	evidence := starts["a mark ahead"].evidence
	first := recovery.Assess(evidence, recovery.History{})
	require.True(t, first.RolledBack && first.Halted)
	restarted := recovery.Assess(evidence, first.History)
	require.True(t, !restarted.RolledBack && restarted.Halted)

	restarted.Halted = false
	var younger recovery.Guard
	younger.Stamp(restarted)
	recovered := recovery.Assess(evidence, restarted.History)
	younger.Load(recovered)
	require.False(t, recovered.Halted)
	require.Equal(t, recovery.Unverified, younger.Freshness())

	evidence.Rollback++
	again := recovery.Assess(evidence, recovered.History)
	younger.Load(again)
	require.True(t, again.Halted)
	require.Equal(t, recovery.Stale, younger.Freshness())
}

func TestAnUnconfirmedCommitmentWaitsForThePeer(t *testing.T) {
	g, trust := loaded(recovery.Evidence{})
	g.Unconfirm(trust)
	g.Load(trust)
	require.ErrorIs(t, g.CheckOrder(false, false), recovery.ErrAtRisk)
	require.False(t, g.RisksClaim(recovery.Claim{Costly: true}, recovery.Patience))
	g.Freeze(100, 0)
	g.Reach(100 + recovery.Patience)
	require.False(t, g.MayPublish())
	g.Hear(recovery.Agrees, false)
	require.True(t, g.MayPublish() && !g.MayBeOld())
}
