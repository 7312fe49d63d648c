package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

// secondSpliceIn is the answer to one that needs the coins of another, which the wallet has admitted before a mishap.
func (s *stage) secondSpliceIn(mishap func()) (answer error) {
	second := s.Open(s.hub, rig.Capacity, 0, s.Node("second", rig.Options{}))[0]
	amount, m := s.hub.Wallet().Spendable*2/3, s.machine()
	m.skip, m.meanwhile = 3, func() { // after its binding, its channel's word and the wallet's
		mishap()
		_, answer = s.machine().RequestSplice(s.t.Context(), &op.RequestSplice{Key: "b", Channel: second.Alias, Amount: amount})
	}
	_, err := m.RequestSplice(s.t.Context(), &op.RequestSplice{Key: "a", Channel: s.phone.Far.Alias, Amount: amount})
	require.NoError(s.t, err)
	return answer
}

func TestTwoSpliceInsAtOnceDoNotShareCoins(t *testing.T) {
	onStage(t, func(s *stage) {
		other := s.secondSpliceIn(func() {})
		require.True(s.t, hasCode(other, op.Busy), other)
	})
}

func TestTwoSpliceInsDoNotShareCoinsAcrossAFailover(t *testing.T) {
	onStage(t, func(s *stage) {
		other := s.secondSpliceIn(func() { s.hub.Failover(s.hub.Groups[group.Control]) })
		require.True(s.t, hasCode(other, op.Busy), other)
	})
}

func TestOpenBugASpliceInThatIsHeldUpSharesItsCoins(t *testing.T) {
	var other error
	onStage(t, func(s *stage) { other = s.secondSpliceIn(func() { s.wait(20 * time.Second) }) })
	openbugs.Expect(t, "known-20", other != nil, "only one of them is accepted")
}
