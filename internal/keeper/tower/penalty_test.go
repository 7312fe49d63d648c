package tower_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTheTowerSweepsACheatsBalanceFromBlock1512(t *testing.T) {
	s := newScene(t, rig.Options{}, rig.Options{Deadlines: shard.PhoneDeadlines})
	s.requireGuard(op.Guarded)
	old := s.hub.Backup()
	s.payPhone(stake)
	s.switchOff()
	s.cheat(old)
	require.Len(t, eventsOf[tower.Breach](s.tower), 1)
	s.Mine(1510)
	require.Empty(t, s.tower.Broadcast)
	s.tower.Restart()
	s.Mine(2)
	s.about(rig.Half, s.rescued())
	s.about(rig.Capacity, s.phoneOwns())
}

// holdStake leaves an offer of the hub's in a commitment that it then revokes, and returns its disk from then.
// The tower is down for that moment, so that it has no claim on the offer.
func (s *scene) holdStake(amount ln.Sat) (old rig.Disk) {
	p := s.hub.Hold(s.phone, amount.Msat())
	s.Advance(time.Second)
	old = s.hub.Backup()
	s.tower.Down = true
	p.Settle()
	p.Succeeds()
	s.tower.Down = false
	s.Advance(3 * time.Second)
	return old
}

func TestTheTowerSweepsSecondStagesOnAnyCandidate(t *testing.T) {
	for on := range 3 {
		t.Run(fmt.Sprint("funding ", on), func(t *testing.T) {
			s := plainScene(t)
			s.hub.Mute, s.phone.Mute = true, true
			s.hub.Request(100_000, op.SpliceNow)
			s.Advance(time.Second)
			s.hub.Call(&op.BumpSplice{Channel: s.hub.Alias, FeeRate: ln.SatPerVByte(20), FeeLimit: 50_000})
			s.Advance(time.Second)
			old := s.holdStake(stake)
			s.hub.Restore(old)
			s.Run()
			revoked := s.hub.Commitments()
			require.Len(t, revoked, 3)
			s.switchOff()
			for _, tx := range s.hub.Broadcast {
				if on > 0 && tx.TxHash() == revoked[on].Funding.Hash {
					require.NoError(t, s.Chain.Force(tx))
					break
				}
			}
			require.NoError(t, s.Chain.Force(revoked[on].Tx))
			s.Mine(1)
			s.hub.Mute = false
			htlc := s.outputOf(revoked[on].Tx, stake)
			for s.spender(htlc) == nil {
				require.Less(t, s.height(), int32(2000), "the hub times its offer out")
				s.Mine(1)
			}
			s.Mine(delay + 2)
			s.about(revoked[on].ToLocal+stake, s.rescued())
		})
	}
}

func TestAnHTLCThatTheCheatLeavesAloneWaitsForThePhone(t *testing.T) {
	s := plainScene(t)
	old := s.holdStake(stake)
	s.switchOff()
	commitment, _ := s.cheat(old)
	s.hub.Stop()
	s.Mine(2 * delay)
	s.about(rig.Half-stake, s.rescued())
	require.Nil(t, s.spender(s.outputOf(commitment, stake)))
	s.about(rig.Capacity, s.phoneOwns())
}

func TestARunningPhonePunishesLongBeforeItsTowerCould(t *testing.T) {
	s := plainScene(t)
	old := s.hub.Backup()
	s.payPhone(stake)
	s.cheat(old)
	s.Mine(delay)
	require.Empty(t, s.tower.Broadcast)
	s.about(rig.Capacity, s.phoneOwns())
}

func TestAnHonestCloseIsLeftAlone(t *testing.T) {
	s := plainScene(t)
	s.payPhone(stake)
	s.switchOff()
	s.forceClose(s.hub)
	s.Mine(delay + 5)
	require.Empty(t, s.tower.Broadcast)
	require.Empty(t, s.tower.Events)
}

func TestAPenaltyThatBlocksPassOverReachesHalfOfItsAmountInTime(t *testing.T) {
	s := plainScene(t)
	old := s.hub.Backup()
	s.payPhone(stake)
	s.switchOff()
	s.cheat(old)
	s.Mine(late - 1)
	first := s.tower.Broadcast[0]
	s.Chain.Hold(first.TxIn[0].PreviousOutPoint)
	s.Mine(delay - late - 1)
	last := s.tower.Broadcast[len(s.tower.Broadcast)-1]
	require.InEpsilon(t, first.TxOut[0].Value/2, last.TxOut[0].Value, 0.01)
	s.Chain.Release(first.TxIn[0].PreviousOutPoint)
	s.Mine(1)
	require.EqualValues(t, last.TxOut[0].Value, s.rescued())
}

func TestTheTowerFollowsReorgs(t *testing.T) {
	s := plainScene(t)
	first := s.hub.Commitments()[0].Tx
	s.payPhone(stake)
	second := s.hub.Commitments()[0]
	s.payPhone(stake)
	s.switchOff()
	s.hub.Stop()
	require.NoError(t, s.Chain.Force(first))
	s.Mine(2)
	require.NoError(t, s.Chain.Reorg(s.Now(), 2, second.Tx))
	s.Mine(late + 1)
	s.about(second.ToLocal, s.rescued())

	s.tower.Broadcast = nil
	s.Chain.Hold(s.outputOf(second.Tx, second.ToLocal))
	require.NoError(t, s.Chain.Reorg(s.Now(), 3))
	s.tower.Restart()
	s.Mine(1)
	require.NotEmpty(t, s.tower.Broadcast, "the penalty that the reorg has undone is offered again")
}

func TestATowerThatWasDownCatchesUp(t *testing.T) {
	s := plainScene(t)
	old := s.hub.Backup()
	s.payPhone(stake)
	s.switchOff()
	s.tower.Down = true
	s.cheat(old)
	s.Mine(delay - 5)
	s.tower.Down = false
	s.tower.Restart()
	s.Mine(2)
	s.about(rig.Half, s.rescued())
}

// The hub floods every script by which the phone could find the commitment.
func TestAPhoneBehindAFloodPunishesWhatItsTowerReports(t *testing.T) {
	for name, features := range map[string]lnwire.Features{"guarded": nil, "of the old form": lnwire.Offered().Without(lnwire.TowerKeys)} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, rig.Options{Features: features}, rig.Options{Light: true})
			old := s.holdStake(stake)
			s.switchOff()
			commitment, _ := s.cheat(old)
			s.hub.Stop()
			s.phone.Unlisted = func(tx *chain.Tx) bool { return tx.ID == commitment.TxHash() }
			s.Mine(5)
			s.tower.Silent = true
			require.Zero(t, s.phoneOwns())
			s.tower.Silent = false
			s.phone.Stop()
			s.about(rig.Capacity, s.phoneOwns())
			require.Empty(t, s.tower.Broadcast)
		})
	}
}

func TestAnOlderChannelIsGuardedOnlyAfterTheCutoverAndASplice(t *testing.T) {
	s := newScene(t, rig.Options{Features: lnwire.Offered().Without(lnwire.TowerKeys)}, rig.Options{})
	s.requireGuard(op.GuardAwaitsPeer)
	oldForm := s.hub.Commitments()[0].Tx
	s.hub.Features = lnwire.Offered()
	s.hub.Wire.Reconnect()
	s.Run()
	for range 3 {
		s.payPhone(1000)
	}
	s.requireGuard(op.GuardAwaitsSplice)
	s.hub.Request(100_000, op.SpliceNow)
	s.Advance(time.Second)
	s.Mine(2)
	s.requireGuard(op.GuardAwaitsSplice)
	s.Mine(2)
	s.requireGuard(op.Guarded)
	require.Error(t, s.Chain.Submit(oldForm))

	old := s.hub.Backup()
	s.payPhone(stake)
	s.switchOff()
	s.cheat(old)
	s.Mine(delay)
	s.about(rig.Half+100_000-3000, s.rescued())
}

// The phone has vanished, so nothing that it holds can help.
func TestAHubRestoredFromBeforeTheCutoverSweepsItsOwnBalance(t *testing.T) {
	s := newScene(t, rig.Options{Features: lnwire.Offered().Without(lnwire.TowerKeys), Alone: true}, rig.Options{})
	old := s.hub.Backup()
	s.hub.Features = lnwire.Offered()
	s.hub.Wire.Reconnect()
	s.Run()
	for range 3 {
		s.payPhone(1000)
	}
	s.switchOff()
	balance := s.hub.Commitments()[0].ToLocal
	commitment, _ := s.forceClose(s.hub)
	s.hub.RollBack(old)
	s.Mine(delay + 3)
	sweep := s.spender(s.outputOf(commitment, balance))
	require.NotNil(t, sweep)
	require.Equal(t, s.hub.Broadcast[len(s.hub.Broadcast)-1].TxHash(), sweep.TxHash())
	key := curve.Public(s.tower.Updates[0].Register.Secret)
	require.Contains(t, string(bolt3.WitnessScript(sweep.TxIn[0].Witness)), string(key[:]))
}

func TestARestoredPhoneErasesNoSecretAndLearnsThoseThatItLost(t *testing.T) {
	for _, phoneRuns := range []bool{false, true} {
		t.Run(fmt.Sprint("the phone runs: ", phoneRuns), func(t *testing.T) {
			s := newScene(t, rig.Options{}, rig.Options{Alone: true})
			s.payPhone(1000)
			stale := s.phone.Backup()
			s.payPhone(1000)
			old := s.hub.Backup()
			s.payPhone(stake)
			s.phone.Restore(stale)
			s.Advance(time.Second)
			require.Equal(t, op.ChannelForceClosing, s.phone.View().Status)
			s.Mine(200)
			require.Empty(t, s.phone.Broadcast, "its own commitment is revoked")
			if !phoneRuns {
				s.switchOff()
			}
			s.cheat(old)
			s.Mine(delay + 2)
			require.Equal(t, phoneRuns, s.rescued() == 0)
			s.about(rig.Capacity, s.phoneOwns())
		})
	}
}
