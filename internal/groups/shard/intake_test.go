package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/network/peer"
)

func arrivalOf(messages ...lnwire.Message) arrival {
	return arrival{peer: &remote{unread: []*peer.Received{{Messages: messages}}}}
}

func crowd(n int, m lnwire.Message) (all []arrival) {
	for range n {
		all = append(all, arrivalOf(m))
	}
	return all
}

func TestStepsStayShortOnAMachineOfAnySpeed(t *testing.T) {
	q, now := newIntake(), time.Unix(1, 0)
	for _, cost := range []time.Duration{time.Millisecond, 100 * time.Microsecond, 2 * time.Millisecond} {
		var took time.Duration
		for range 10 {
			q.waiting = crowd(2*mostQuota, &lnwire.UpdateAddHTLC{})
			took = cost * time.Duration(len(q.take(now)))
			require.Equal(t, now, q.wake(), "the rest is wanted at once")
			now = now.Add(took)
		}
		require.InEpsilon(t, longestStep, took, 0.1, "at %v a message", cost)
	}
}

func TestASpliceGoesFirstAndStarvesNobody(t *testing.T) {
	q := newIntake()
	payers, splicers := crowd(2*mostQuota, &lnwire.UpdateAddHTLC{}), crowd(2*mostQuota, &lnwire.Stfu{})
	q.waiting = append(append(q.waiting, payers...), splicers...)
	const fair = mostQuota / fairShare
	taken := q.take(time.Unix(1, 0))
	require.Len(t, taken, mostQuota)
	for i, want := range append(splicers[:mostQuota-fair:mostQuota-fair], payers[:fair]...) {
		require.Same(t, want.peer, taken[i].peer)
	}
}

func TestSignaturesAreReadFirstUnlessARevocationMayHaveBeenPutOff(t *testing.T) {
	revoker, signer := arrivalOf(&lnwire.RevokeAndAck{}), arrivalOf(&lnwire.UpdateAddHTLC{}, &lnwire.CommitmentSigned{})
	arrivals := []arrival{revoker, {mail: new(group.Message)}, signer}
	for ranOut, want := range map[bool][]*remote{false: {signer.peer, revoker.peer}, true: {revoker.peer, signer.peer}} {
		peers, first := readingOrder(nil, arrivals, ranOut)
		require.True(t, slices.Equal(want, peers))
		require.Same(t, signer.peer, peers[first-1], "the last to be read before the wait")
	}
}

func TestProposalsWalkTheChannelsOnceInAStep(t *testing.T) {
	s := &shard{intake: newIntake()}
	s.slots = slot.NewDirectory(group.Shard(0), slot.Founding(1))
	propose := func() { s.noRoom(new(remote), new(lnwire.OpenChannel)) }
	propose()
	s.table.active = []*entry{nil} // which no walk survives
	require.NotPanics(t, propose)
	s.intake.take(time.Unix(1, 0))
	require.Panics(t, propose)
}
