package core

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
	"harborlane.example/spliced/internal/cluster/store"
)

// In these scenes the adversary's own judge reports a lost entry or a second vote.

// exchange lets some machines flush and talk until they are done. What they send to the others stays on the wire.
func (a *adversary) exchange(machines ...int) {
	a.exchangeBut(func(flight) bool { return false }, machines...)
}

func (a *adversary) exchangeBut(held func(flight) bool, machines ...int) {
	for {
		for _, machine := range machines {
			for p := a.players[machine]; len(p.flushed)+len(p.jobs) > 0; {
				p.move(func(*raftGroup) { p.flush() })
			}
		}
		i := slices.IndexFunc(a.wire, func(f flight) bool {
			return slices.Contains(machines, f.from) && slices.Contains(machines, f.to) && !held(f)
		})
		if i < 0 {
			return
		}
		f := a.wire[i]
		a.wire = slices.Delete(a.wire, i, i+1)
		a.players[f.to].move(func(s *raftGroup) { s.core.Receive(f.from, f.packet) })
	}
}

func (p *player) wait(ticks int) {
	for range ticks {
		p.move(func(*raftGroup) { p.now = p.now.Add(tickEvery) })
	}
}

func (a *adversary) pass(ticks int, machines ...int) {
	for range ticks {
		for _, machine := range machines {
			a.players[machine].wait(1)
		}
		a.exchange(machines...)
	}
}

// widen has machine 0 lead the first so many machines, with nothing under way.
func (a *adversary) widen(voters int) *adversary {
	var all []int
	for machine := range a.players {
		all = append(all, machine)
	}
	a.pass(5, all...)
	for in := MinReplicas; in < voters; in++ {
		a.wish(Nobody, in)
		a.pass(10, all...)
	}
	require.True(a.t, a.players[0].raft().settled())
	require.Equal(a.t, voters, a.players[0].raft().membership.Voters.Len())
	return a
}

func (a *adversary) wish(from, to int) {
	a.players[0].move(func(s *raftGroup) { s.grant(&Wish{Epoch: s.membership.Epoch, Kind: MoveReplica, From: from, To: to}) })
}

func groupOf(t *testing.T, voters int) *adversary { return newAdversary(t, 1, voters).widen(voters) }

// goBack restarts a machine with only the first of its Changes, and no sign that it had more.
func (p *player) goBack(changes int) {
	p.core.Close()
	require.NoError(p.t, p.db.Close())
	db, err := store.Open(vfs.NewMem(), "/", 1<<20)
	require.NoError(p.t, err)
	p.core, p.db, p.usedDB = nil, db, false
	p.disk, p.replayable, p.term = p.disk[:changes], changes, 0
	clear(p.kept)
	// A vote for itself is counted only by the process that cast it, so one that has won nothing ends here.
	maps.DeleteFunc(p.votes, func(b ballot, candidate int) bool {
		leader, led := p.leaders[b.term]
		return b.voter == p.number && candidate == p.number && (!led || leader != p.number)
	})
	for _, change := range p.disk {
		p.term = max(p.term, change.Term)
	}
	p.restart()
	p.move(func(*raftGroup) {})
}

func isFence(f flight) bool {
	var q rejoin.Question
	body, _ := quorum.CutStamp(f.packet[packetHead:])
	return packetKind(f.packet[0]) == pollPacket && codec.Unmarshal(body, &q) == nil && q.Fence != 0
}

// forgetAnAcknowledgement has machine 1 of five acknowledge an entry that is still on its way to the other followers, and lose it.
// It then gets as far as sending them its fence.
func forgetAnAcknowledgement(t *testing.T) *adversary {
	a := groupOf(t, 5)
	before := a.players[1].replayable
	a.players[0].move(func(s *raftGroup) { s.propose(entry{}) })
	a.exchange(0, 1)
	a.players[1].goBack(before)
	a.exchange(1, 2, 3, 4)
	a.players[1].wait(rejoin.FenceTicks)
	a.exchangeBut(isFence, 1, 2, 3, 4)
	return a
}

// electAmong fails unless the machines get a leader by themselves.
func (a *adversary) electAmong(machines ...int) {
	a.pass(10*electionTicks, machines...)
	require.True(a.t, slices.ContainsFunc(machines, func(machine int) bool { return a.players[machine].raft().settled() }))
}

func TestARestartThatEveryMemberAnswersCostsNoElection(t *testing.T) {
	a := groupOf(t, 5)
	term := a.players[0].raft().term
	a.players[1].goBack(0)
	a.pass(rejoin.FenceTicks/2, 0, 1, 2, 3)
	a.pass(2*rejoin.FenceTicks, 0, 1, 2, 3, 4)
	require.Equal(t, following, a.players[1].raft().state)
	require.Equal(t, term, a.players[1].raft().term)
}

func TestARestartNeedsTwoReportsFromEveryMajority(t *testing.T) {
	for voters, needed := range map[int]int{3: 3, 4: 3, 5: 4, 6: 4} {
		a := groupOf(t, voters)
		last := []int{5, 4, 3, 2, 1, 0}[MaxReplicas-voters:]
		p := a.players[last[0]]
		p.goBack(p.replayable)
		a.pass(10*rejoin.FenceTicks, last[:needed-1]...)
		require.NotNil(t, p.raft().polling, "%d of %d", needed-1, voters)
		a.pass(2*rejoin.FenceTicks, last[:needed]...)
		require.True(t, p.raft().trusted, "%d of %d", needed, voters)
	}
}

func TestAJointMembershipNeedsEnoughReportsFromBothSets(t *testing.T) {
	for name, c := range map[string]struct {
		voters, out     int
		tooFew, oneMore []int
	}{
		"enough of the old voters only": {6, 4, []int{1, 2, 3, 4}, []int{5}},
		"enough of the new voters only": {5, 4, []int{1, 2, 3}, []int{4}},
	} {
		t.Run(name, func(t *testing.T) {
			a := groupOf(t, c.voters)
			a.wish(c.out, Nobody)
			a.exchange(slices.Concat([]int{0}, c.tooFew, c.oneMore)...)
			p := a.players[1]
			require.True(t, p.raft().membership.Joint)
			p.goBack(0)
			a.pass(10*rejoin.FenceTicks, c.tooFew...)
			require.NotNil(t, p.raft().polling)
			a.electAmong(slices.Concat(c.tooFew, c.oneMore)...)
			require.True(t, p.raft().trusted)
		})
	}
}

func TestAForgottenAcknowledgementCommitsNothingAfterTheFence(t *testing.T) {
	a := forgetAnAcknowledgement(t)
	a.exchange(1, 2, 3, 4)
	require.True(t, a.players[1].raft().trusted)
	a.exchange(0, 2)
	a.electAmong(1, 3, 4)
}

func TestWhatIsCommittedBetweenTheTwoRoundsIsCopied(t *testing.T) {
	a := forgetAnAcknowledgement(t)
	a.exchange(0, 2)
	require.Equal(t, a.players[0].raft().log.last(), a.committed)
	a.exchange(1, 2, 3, 4)
	a.electAmong(1, 3, 4)
}

// asksInVain has a candidate with a perfect log ask for this machine's vote.
func (p *player) asksInVain(candidate int, term uint64) {
	p.hears(candidate, raftMessage{Kind: voteRequest, Term: term, At: position{Term: term}, Invited: true})
	p.exchange(p.number)
	require.NotEqual(p.t, candidate, p.votes[ballot{p.number, term}])
}

func TestAMemberFlushesTheFenceAndSpendsItsVoteBeforeItReports(t *testing.T) {
	for _, joined := range []bool{true, false} {
		a := groupOf(t, 4)
		p := a.players[2]
		if !joined {
			p.restart()
		}
		fence := p.raft().term + 1
		a.players[1].move(func(s *raftGroup) { s.tell(2, pollPacket, &rejoin.Question{Fence: fence}) })
		asked := a.wire[slices.IndexFunc(a.wire, isFence)]
		reported := func() bool {
			return slices.ContainsFunc(a.wire, func(f flight) bool { return packetKind(f.packet[0]) == reportPacket })
		}
		p.move(func(s *raftGroup) { s.core.Receive(1, asked.packet) })
		require.False(t, reported(), "joined: %v", joined)
		a.exchange(2)
		require.True(t, reported())
		require.Equal(t, fence, p.term)
		p.asksInVain(3, fence)
	}
}

func TestAForgottenVoteIsNotCastAgain(t *testing.T) {
	for name, ahead := range map[string]uint64{"in the next term": 0, "for a candidate that a fence has put ahead of all others": 3} {
		t.Run(name, func(t *testing.T) {
			a := groupOf(t, 4)
			candidate, voter := a.players[3], a.players[1]
			for _, p := range a.players[1:] {
				p.move((*raftGroup).forgetLeader)
			}
			candidate.move(func(s *raftGroup) {
				s.raiseTerm(s.term + ahead)
				s.campaign()
			})
			a.exchangeBut(func(f flight) bool { return f.to == 2 && UnpackRaft(f.packet).Is(voteRequest) }, 1, 2, 3)
			term := candidate.raft().term
			require.Equal(t, 3, a.votes[ballot{1, term}])

			voter.goBack(0)
			noElection := func(f flight) bool { return UnpackRaft(f.packet) != nil }
			for range 2 * rejoin.FenceTicks {
				voter.wait(1)
				a.exchangeBut(noElection, 0, 1, 2)
			}
			require.True(t, voter.raft().trusted)
			voter.asksInVain(2, term)
		})
	}
}

func TestACandidateAsksForNoVoteInATermThatACrashCouldTakeFromIt(t *testing.T) {
	a := groupOf(t, 3)
	asked := func() bool {
		return slices.ContainsFunc(a.wire, func(f flight) bool { return UnpackRaft(f.packet).Is(voteRequest) })
	}
	a.players[1].move((*raftGroup).onInvitation)
	require.False(t, asked())
	a.exchange(1)
	require.True(t, asked())
}

// forgetter is the last machine whose disk went back, and the newest epoch at that time.
type forgetter struct {
	*player
	epoch uint32
}

func (f forgetter) recovered() bool {
	return f.player == nil || f.raft().membership.Epoch >= f.epoch && (f.raft().trusted || !f.raft().member() && f.raft().writing == 0)
}

// unsettle hurries a poll, starts a campaign, or spoils a disk if no other is spoilt.
func (p *player) unsettle() {
	switch s := p.raft(); {
	case s.polling != nil:
		s.polling.Ticks += rejoin.FenceTicks
		p.wait(1)
	case p.rand.IntN(4) == 0 && p.forgetter.recovered():
		p.forgetter = forgetter{p, p.epoch}
		p.goBack(max(0, p.replayable-p.rand.IntN([]int{3, 10, 1000}[p.rand.IntN(3)])))
	case s.state == following && s.mayLead():
		p.move((*raftGroup).campaign)
	}
}

func TestRaftKeepsItsPromisesWhileAnAdversaryResizesTheGroupAndSpoilsDisks(t *testing.T) {
	var terms, entries, changes int
	for seed := range uint64(*games) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			voters := 4 + int(seed%3)
			a := newAdversary(t, seed, voters+int(seed%2)).widen(voters)
			a.wide = true
			terms, entries, changes = terms-len(a.leaders), entries-int(a.committed.Index), changes-int(a.epoch)
			for range 20 {
				unrest := []int{0, 2, 10, 40, 100}[a.rand.IntN(5)]
				for range 1000 {
					a.play(unrest)
				}
			}
			terms, entries, changes = terms+len(a.leaders), entries+int(a.committed.Index), changes+int(a.epoch)
		})
	}
	t.Log(terms, "leaders,", entries, "entries and", changes, "changes of membership")
	require.Greater(t, min(terms, entries, changes), *games, "the games get somewhere")
}
