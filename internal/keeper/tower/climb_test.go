package tower_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/protocol/payments"
)

// closeOnAnAbsentPhone has the hub's commitment mined with a payment that it has not signed for, and returns that HTLC.
func (s *scene) closeOnAnAbsentPhone() wire.OutPoint {
	s.takePreimage(stake)
	commitment := s.hub.Commitments()[0].Tx
	s.switchOff()
	s.hub.Stop()
	require.NoError(s.t, s.Chain.Force(commitment))
	return s.outputOf(commitment, stake)
}

func TestAnOutageOfUnder144BlocksLosesNeitherAPaymentNorItsFee(t *testing.T) {
	for before := range 7 {
		for _, outage := range []int{60, 120, bolt3.ClaimWindow - 2} {
			t.Run(fmt.Sprintf("%d blocks from depth %d", outage, before), func(t *testing.T) {
				s := plainScene(t)
				htlc := s.closeOnAnAbsentPhone()
				closedAt := s.height() + 1
				s.Mine(before)
				s.tower.Down = true
				s.Mine(outage)
				s.tower.Down = false
				s.tower.Restart()
				s.Mine(2)
				mined := s.Chain.Spenders(htlc)[0]
				require.NotZero(t, mined.Height)
				require.Less(t, mined.Height, closedAt+bolt3.ClaimWindow)
				s.about(stake, s.rescued())
			})
		}
	}
}

func TestALateClaimThatBlocksPassOverReachesItsHighestFeeInTime(t *testing.T) {
	s := plainScene(t)
	htlc := s.closeOnAnAbsentPhone()
	s.Chain.Hold(htlc)
	s.tower.Down = true
	s.Mine(119)
	s.tower.Down = false
	s.Mine(1)
	s.about(stake, ln.Sat(s.tower.Broadcast[0].TxOut[0].Value))
	s.Mine(20)
	s.Chain.Release(htlc)
	s.Mine(1)
	require.Equal(t, stake/2, s.rescued())
}

func TestAClaimFollowsTheMarketAsFarAsItsTimelocksAllow(t *testing.T) {
	s := plainScene(t)
	htlc := s.closeOnAnAbsentPhone()
	s.tower.Down = true
	s.Mine(100)
	s.Chain.SetFeeRate(ln.SatPerVByte(100))
	s.tower.Down = false
	s.Mine(2)
	require.NotNil(t, s.spender(htlc))
	require.Greater(t, s.rescued(), stake*4/5)
}

// So not even a tower of 0.6.0, or one that wants to, can begin with the dearest.
func TestClaimsThatAreSignedLongAfterTheCloseCountTheirTimelocksFromThen(t *testing.T) {
	s := plainScene(t)
	p, expiry := s.hub.Hold(s.phone, stake.Msat()), s.height()+200+payments.ExpirySlack
	s.Advance(time.Second)
	commitment := s.hub.Commitments()[0].Tx
	s.hub.Stop()
	require.NoError(t, s.Chain.Force(commitment))
	s.Mine(115)
	s.phone.Mute = true
	p.Settle()
	s.Advance(3 * time.Second)
	s.switchOff()
	htlc := s.outputOf(commitment, stake)
	s.Chain.Hold(htlc)
	s.Chain.SetFeeRate(ln.SatPerVByte(1000))
	s.Mine(1)
	s.about(stake, ln.Sat(s.tower.Broadcast[0].TxOut[0].Value))
	s.Mine(int(expiry - s.height() - 2))
	s.Chain.Release(htlc)
	s.Chain.SetFeeRate(ln.SatPerVByte(5))
	s.Mine(1)
	require.Equal(t, stake/2, s.rescued())
}
