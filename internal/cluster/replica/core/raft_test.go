package core

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
)

// These are the cases that an adversary who draws lots seldom reaches.

// calm returns a game in which machine 0 leads, and nothing is under way.
func calm(t *testing.T) *adversary {
	a := newAdversary(t, 1, 4)
	for range 10 {
		for _, p := range a.players {
			p.move(func(*raftGroup) { p.flush() })
		}
		for len(a.wire) > 0 {
			a.deliver()
		}
	}
	require.True(t, a.players[0].raft().settled())
	return a
}

func (p *player) hears(from int, m raftMessage) {
	p.move(func(s *raftGroup) { s.core.Receive(from, m.appendPacket(nil, s.id, s.membership)) })
}

func TestAnEarlierTermsAcknowledgementCommitsNothing(t *testing.T) {
	p := calm(t).players[0]
	s := p.raft()
	p.move(func(*raftGroup) { s.core.Submit(s.id, "write") })
	p.move(func(*raftGroup) { p.flush() })
	p.hears(1, raftMessage{Kind: appendReply, Term: s.term - 1, At: s.log.last()})
	require.Less(t, s.applied, s.log.lastIndex())
}

func TestAnEarlierTermsFlushCountsForNothing(t *testing.T) {
	a := calm(t)
	p, s := a.players[0], a.players[0].raft()
	stand := func(*raftGroup) {
		s.become(following, s.term, Nobody)
		s.stand()
	}
	for range 3 {
		p.move(func(*raftGroup) { s.propose(entry{}) })
	}
	p.move(stand)
	p.flush() // The Core hears of this only after the moves that follow.
	late := p.inputs
	p.inputs = nil
	p.move(stand)
	for _, input := range late {
		p.move(func(*raftGroup) { input.Enter(s.core) })
	}
	require.Empty(t, s.supporters, "its own vote waits for this term's flush")

	for _, voter := range []int{1, 2} {
		a.players[voter].cast(s.term, 0)
		p.hears(voter, raftMessage{Kind: voteReply, Term: s.term})
	}
	p.move(func(*raftGroup) { s.onFlushed(position{Term: s.term - 1, Index: s.log.lastIndex()}) })
	require.Zero(t, s.matched(0), "an entry of another term in that place is not this one")
}

func TestALeaderThatHearsNobodyStepsDown(t *testing.T) {
	p := calm(t).players[0]
	for range 2 * electionTicks {
		p.move(func(*raftGroup) { p.now = p.now.Add(tickEvery) })
	}
	require.Nil(t, p.raft().leadership)
}

func TestAFollowerStandsByItsLeader(t *testing.T) {
	p := calm(t).players[1]
	s := p.raft()
	request := raftMessage{Kind: voteRequest, Term: s.term + 1, At: s.log.last()}
	p.hears(2, request)
	require.Equal(t, 0, s.leader)
	request.Invited = true
	p.hears(2, request)
	require.Equal(t, []int{Nobody, 2}, []int{s.leader, s.vote})
}

func TestFormat4sChangesOfMembershipAreRead(t *testing.T) {
	first := FirstMembership(GroupID{}, MinReplicas)
	for stored, want := range map[string]Membership{
		"1204080310041a0f000000010000000100020003000100":                 first.Begun(1, 3),
		"08021204080010041204080110021a0f000000020000000100020003000101": first.Begun(1, 3).Promoted(),
		"1a0f00000003000000030002ffffffff00":                             first.Begun(1, 3).Promoted().Finished(),
	} {
		data, err := hex.DecodeString(stored)
		require.NoError(t, err)
		got, err := (&entry{Membership: data}).membership()
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func FuzzRaftMessage(f *testing.F) {
	f.Add([]byte{byte(appendRequest), 2, 1, 2, 1, 0, 2, 0, 1, 7})
	f.Add([]byte{byte(appendReply), 2, 0, 0, 9, 1, 2, 5})
	f.Fuzz(func(t *testing.T, body []byte) {
		var m, again raftMessage
		if m.unpack(body) == nil {
			packet := m.appendPacket(nil, GroupID{}, Membership{})
			require.NoError(t, again.unpack(packet[packetHead:len(packet)-quorum.MinStampBytes]))
			require.Equal(t, m, again)
		}
	})
}
