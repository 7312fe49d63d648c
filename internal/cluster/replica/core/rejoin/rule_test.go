package rejoin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// holding is the report of a replica in term 2 whose log ends at an index.
func holding(index uint64) *Report {
	return &Report{Term: 2, Last: terms.Position{Term: 2, Index: index}}
}

// polled returns the rule of machine 0, with each machine's report. A silent machine's is nil.
func polled(reports ...*Report) *Rule {
	s := &Rule{Poll: NewPoll(0, reports[0].Term), Own: reports[0], Earlier: new(Earlier), Reach: map[int]Reach{}}
	var machines []int
	for machine, r := range reports {
		machines = append(machines, machine)
		if r == nil {
			s.Reach[machine] = Gone
		} else if machine != 0 {
			s.Poll.Take(machine, r)
		}
	}
	s.Membership = quorum.Membership{Voters: quorum.VotersOf(machines...), In: quorum.Nobody, Out: quorum.Nobody}
	return s
}

func TestAReplicaTakesTheBestLogAndTheHighestTerm(t *testing.T) {
	candidate := holding(5)
	candidate.Term = 7
	d, ok := polled(&Report{Blank: true}, candidate, holding(9)).Decide()
	require.True(t, ok)
	require.Equal(t, Decision{Term: 7, Source: 2, Best: holding(9).Last, RowsFrom: 2, Without: quorum.Nobody}, d)
}

func TestAReplicaWaits(t *testing.T) {
	for reason, s := range map[string]*Rule{
		"until machines [2] answer":      polled(holding(5), holding(5), nil),
		"machines [0 1] started with":    polled(&Report{Blank: true}, &Report{Blank: true}, holding(5)),
		"to begin a new term":            polled(holding(5), holding(5), holding(5), nil),
		"more of machines [2 3] answer":  polled(holding(5), holding(5), nil, nil),
		"listen for a machine that has ": polled(&Report{Copied: true}, &Report{Copied: true}, &Report{Copied: true}),
	} {
		_, ok := s.Decide()
		require.False(t, ok, reason)
		require.Contains(t, s.Hindrance(), reason)
	}
}

func TestAnIntactReplicaNeedsOneMemberToVouchForIt(t *testing.T) {
	for _, vouches := range []bool{false, true} {
		for _, intact := range []bool{false, true} {
			partner := holding(5)
			partner.Joined, partner.Vouches = true, vouches
			s := polled(holding(5), partner, nil)
			s.Intact = intact
			_, ok := s.Decide()
			require.Equal(t, vouches && intact, ok)
		}
	}
}

func TestAnOverrideBeginsANewEra(t *testing.T) {
	partner := holding(5)
	partner.Overridden = true
	s := polled(holding(5), partner, nil)
	s.Override, s.Own.Overridden = s.Excuse(), true
	d, ok := s.Decide()
	require.True(t, ok && d.Overruled)
	require.EqualValues(t, 1, terms.Overrides(d.Term))
	require.EqualValues(t, 1, terms.Overrulings(d.Term))
	require.Zero(t, terms.Rollbacks(d.Term))
}

func TestAFenceNeedsASecondRoundOfReports(t *testing.T) {
	s := polled(holding(5), holding(5), holding(5), nil)
	require.False(t, s.BeginFence(), "the silent member has a moment to answer")
	s.Poll.Ticks = FenceTicks
	require.True(t, s.BeginFence())
	for machine := 1; machine <= 2; machine++ {
		require.NotEmpty(t, s.Hindrance())
		fenced := holding(5)
		fenced.Term, fenced.Fence = 3, s.Poll.Fence
		require.True(t, s.Poll.Take(machine, fenced))
		require.False(t, s.Poll.Take(machine, holding(5)), "a late report of the first round")
	}
	d, ok := s.Decide()
	require.True(t, ok)
	require.EqualValues(t, 3, d.Term)
}

func TestAReplicaThatWasEmptiedForARepairIsNoLostDiskBesideOneThatIsInRaft(t *testing.T) {
	empty, discarded, survivor := &Report{Blank: true}, &Report{Term: 3, Blank: true, Discarded: true}, holding(5)
	_, ok := polled(empty, discarded, survivor).Decide()
	require.False(t, ok, "the survivor has restarted, and may have lost what it had not flushed")

	survivor.Joined = true
	d, ok := polled(empty, discarded, survivor).Decide()
	require.True(t, ok)
	require.Equal(t, Decision{Term: 3, Source: 2, Best: survivor.Last, RowsFrom: 2, Without: quorum.Nobody}, d)
}
