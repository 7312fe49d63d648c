package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// secondSpliceIn returns the answers to one that the wallet has admitted before a mishap, and to another that needs its coins.
func (s *stage) secondSpliceIn(mishap func()) (first, answer error) {
	second := s.Open(s.hub, rig.Capacity, 0, s.Node("second", rig.Options{}))[0]
	amount, m := s.hub.Wallet().Spendable*2/3, s.machine()
	m.skip, m.meanwhile = 3, func() { // after its binding, its channel's word and the wallet's
		mishap()
		_, answer = s.machine().RequestSplice(s.t.Context(), &op.RequestSplice{Key: "b", Channel: second.Alias, Amount: amount})
	}
	_, first = m.RequestSplice(s.t.Context(), &op.RequestSplice{Key: "a", Channel: s.phone.Far.Alias, Amount: amount})
	return first, answer
}

func TestTwoSpliceInsAtOnceDoNotShareCoins(t *testing.T) {
	onStage(t, func(s *stage) {
		first, other := s.secondSpliceIn(func() {})
		require.NoError(s.t, first)
		require.True(s.t, hasCode(other, op.Busy), other)
	})
}

func TestTwoSpliceInsDoNotShareCoinsAcrossAFailover(t *testing.T) {
	onStage(t, func(s *stage) {
		first, other := s.secondSpliceIn(func() { s.hub.Failover(s.hub.Groups[group.Control]) })
		require.NoError(s.t, first)
		require.True(s.t, hasCode(other, op.Busy), other)
	})
}

func TestASpliceInThatIsHeldUpDoesNotShareItsCoins(t *testing.T) {
	onStage(t, func(s *stage) {
		first, other := s.secondSpliceIn(func() { s.wait(20 * time.Second) })
		require.NoError(s.t, other)
		require.True(s.t, hasCode(first, op.Busy), first)
	})
}

func TestASpliceInWhoseEarmarkIsHeldUpDoesNotShareItsCoins(t *testing.T) {
	for name, before := range map[string]func(*stage){
		"the channel's first": func(*stage) {},
		"after one that is cancelled": func(s *stage) {
			_, err := s.machine().RequestSplice(s.t.Context(), &op.RequestSplice{Key: "small", Channel: s.phone.Far.Alias, Amount: 10_000})
			require.NoError(s.t, err)
			s.wait(time.Second)
			s.holdMailToWallet()
			_, err = s.machine().CancelSplice(s.t.Context(), &op.CancelSplice{Key: "small", Channel: s.phone.Far.Alias})
			require.NoError(s.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) {
				second := s.Open(s.hub, rig.Capacity, 0, s.Node("second", rig.Options{}))[0]
				amount := s.hub.Wallet().Spendable * 2 / 3
				another := func() error {
					_, err := s.machine().RequestSplice(s.t.Context(), &op.RequestSplice{Key: "b", Channel: second.Alias, Amount: amount})
					return err
				}
				before(s)
				s.holdMailToWallet()
				_, err := s.machine().RequestSplice(s.t.Context(), &op.RequestSplice{Key: "a", Channel: s.phone.Far.Alias, Amount: amount})
				require.NoError(s.t, err)
				s.wait(20 * time.Second)
				s.hub.Failover(s.hub.Groups[group.Control])
				s.wait(time.Minute)
				require.True(s.t, hasCode(another(), op.Busy))
				s.hub.Mail.Drop = nil
				s.wait(time.Minute)
				require.True(s.t, hasCode(another(), op.InsufficientFunds))
			})
		})
	}
}

func (s *stage) holdMailToWallet() {
	s.hub.Mail.Drop = func(_, to group.Index, _ any) bool { return to == group.Control }
}
