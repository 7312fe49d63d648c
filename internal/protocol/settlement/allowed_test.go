package settlement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// allowOnly restarts the shop with a list of addresses.
func (s *shop) allowOnly(scripts ...[]byte) {
	s.end.Allow(scripts...)
	s.end.Crash()
}

func TestAListOfAddressesStopsEveryPayoutThatIsNotSigned(t *testing.T) {
	for name, listed := range map[string]int{"the first is listed": 0, "another is listed": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 20, func(t *testing.T, n int) bool {
				s := newShop(t, rig.Options{})
				s.payMany(3)
				signed := false
				struck := s.AtTurn(n, func() {
					s.allowOnly(s.asked[listed].Script)
					status := s.end.Splice().Status
					signed = status == op.SplicePending || status == op.SpliceLocked
				})
				s.settleAndLock()
				s.BeforeTurn = nil
				s.Heal()
				s.Advance(long)
				s.settleAndLock()
				s.settleAndLock()
				// One that was signed is paid, unless its settlement is given up.
				if *struck && (!signed || s.count(op.SpliceFailed) > 0) {
					s.paid(1)
					require.Equal(t, op.SpliceLocked, s.state(s.asked[listed]).Status)
					require.Equal(t, 2, s.count(op.SpliceFailed))
					require.Contains(t, s.state(s.asked[1]).Reason, "allowed_addresses")
				} else {
					s.paid(3)
				}
				return *struck
			})
		})
	}
}

func TestAListOfAddressesStopsAQueuedStandardSplice(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.hub.Stop()
	r := s.payout(10_000, 0)
	r.Mode, s.asked = op.SpliceNow, append(s.asked, r)
	s.state(r)
	s.Run()
	s.allowOnly(chaintest.AnyAddress(9))
	s.hub.Restart()
	s.Heal()
	s.Advance(long)
	s.Mine(3)
	s.paid(0)
	require.Equal(t, op.SpliceFailed, s.state(r).Status)
}

// The machine that takes a call may not have the list yet.
func TestTheGroupsRefuseAnAddressThatIsNotListed(t *testing.T) {
	s := newShop(t, rig.Options{})
	s.allowOnly(chaintest.AnyAddress(9))
	s.Heal()
	s.Run()
	elsewhere := chaintest.AnyAddress(0)
	for _, request := range []any{
		s.payout(10_000, 0), &op.Withdraw{Key: s.Key(), Script: elsewhere, Amount: 10_000}, &op.Close{Channel: s.end.Alias, Script: elsewhere},
	} {
		require.Contains(t, rig.Ask[op.Error](s.end.Node, request).Message, "allowed_addresses")
	}
}

func TestACloseWaitsOnceItsAddressIsOffTheList(t *testing.T) {
	s := newShop(t, rig.Options{})
	address := append([]byte{0, 20}, make([]byte, 20)...)
	s.hub.Stop()
	rig.Ask[op.Channel](s.end.Node, &op.Close{Channel: s.end.Alias, Script: address})
	s.Run()
	s.allowOnly(chaintest.AnyAddress(9))
	s.hub.Restart()
	s.Heal()
	s.Advance(long)
	require.Empty(t, s.Chain.Mempool())
	require.Contains(t, s.end.View().Alarm, "allowed_addresses")

	s.allowOnly(address)
	s.Heal()
	s.Advance(long)
	require.Len(t, s.Chain.Mempool(), 1)
}
