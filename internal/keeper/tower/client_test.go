package tower_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/lab/rig"
)

// duty is what a wait at the end of a run would be told.
func (s *scene) duty() string {
	call := s.phone.Shard().Call(&op.GetDuty{})
	s.Run()
	return rig.Answer[op.Duty](s.World, call).Open
}

func (s *scene) requireUpToDate(want bool) {
	s.t.Helper()
	last := s.tower.Updates[len(s.tower.Updates)-1]
	require.Equal(s.t, want, last.Revoked.Count() == s.phone.View().RemoteNumber)
}

func TestAGainIsUploadedAtOnceAndASpendingWithinAMinuteOrAtTheEndOfARun(t *testing.T) {
	s := plainScene(t)
	s.payPhone(stake)
	s.requireUpToDate(true)
	spend := func() {
		s.phone.Pay(s.hub, 5000).Succeeds()
		s.Advance(5 * time.Second)
		s.requireUpToDate(false)
	}
	spend()
	s.Advance(time.Minute)
	s.requireUpToDate(true)
	spend()
	require.NotEmpty(t, s.duty())
	s.requireUpToDate(true)
	require.Empty(t, s.duty())
}

func TestATowerInTroubleRaisesAnAlarmAndBlocksNoWait(t *testing.T) {
	s := plainScene(t)
	s.tower.Down = true
	s.payPhone(stake)
	s.duty() // This may make one more try.
	require.Empty(t, s.duty())
	s.requireGuard(op.GuardAwaitsTower)
	require.Empty(t, s.phone.View().Alarm)
	s.Advance(time.Minute)
	require.Contains(t, s.phone.View().Alarm, "watchtower does not have")

	s.tower.Down, s.tower.Stalled = false, true
	s.Mine(10)
	s.Advance(time.Minute)
	require.Contains(t, s.phone.View().Alarm, "behind the chain")
	require.Empty(t, s.duty())

	s.tower.Stalled = false
	s.Mine(1)
	s.Advance(time.Minute)
	require.Empty(t, s.phone.View().Alarm)
	s.requireGuard(op.Guarded)

	s.tower.Silent = true
	s.payPhone(100_000)
	s.Advance(3 * time.Second)
	require.Empty(t, s.duty())
	s.requireGuard(op.GuardAwaitsTower)
}

// The unanswered call had the payment's claims, so the state after the payment is news, which gets one try.
func TestASilentTowerHoldsUpAWaitForOneTryAfterALargePayment(t *testing.T) {
	s := plainScene(t)
	s.tower.Silent = true
	s.payPhone(stake)
	require.NotEmpty(t, s.duty())
	s.Advance(3 * time.Second)
	require.Empty(t, s.duty())
	s.requireGuard(op.GuardAwaitsTower)
}

func TestATowerThatIsWellAgainHearsOfAGainAtOnceOrAtTheEndOfTheRun(t *testing.T) {
	s := plainScene(t)
	outage := func() {
		s.tower.Down = true
		s.payPhone(1000)
		s.Advance(15 * time.Second)
		s.tower.Down = false
	}
	outage()
	s.payPhone(1000)
	s.requireUpToDate(true)

	outage()
	require.NotEmpty(t, s.duty())
	s.requireUpToDate(true)

	s.tower.Silent = true
	s.payPhone(1000)
	s.tower.Silent = false
	s.payPhone(1000)
	require.NotEmpty(t, s.duty())
	s.requireUpToDate(true)
	require.Empty(t, s.duty())
}

func TestABadTokenIsAnAlarmAtOnceAndAWalletCanEnrolLater(t *testing.T) {
	s := plainScene(t)
	s.phone.SetTower(nil)
	s.phone.Crash()
	s.Heal()
	s.requireGuard(op.NoTower)
	s.payPhone(1000)

	s.tower = s.Tower()
	good := s.tower.Token
	s.tower.Token = "keep_wrong"
	s.phone.SetTower(s.tower)
	s.phone.Crash()
	s.Heal()
	require.Contains(t, s.phone.View().Alarm, "token")
	s.tower.Token = good
	s.phone.SetTower(s.tower)
	s.phone.Crash()
	s.Heal()
	s.requireGuard(op.Guarded)
}

func TestAPhoneRegistersAgainWithATowerThatHasLostItsDisk(t *testing.T) {
	s := plainScene(t)
	old := s.hub.Backup()
	s.tower.Rows = grouptest.Store{}
	s.tower.Restart()
	s.payPhone(stake)
	s.switchOff()
	s.cheat(old)
	s.Mine(delay)
	s.about(rig.Half, s.rescued())
}

func TestALyingTowerStopsNoChannel(t *testing.T) {
	s := newScene(t, rig.Options{}, rig.Options{Light: true})
	funding := s.phone.View().Funding
	s.tower.Rewrite = func(r *tower.Report) {
		r.Sightings = []tower.Sighting{{Funding: funding, Txs: []chain.Receipt{{Height: s.height(), ID: funding.Hash}}}}
		r.Newer = new(bolt3.Revocations)
		for n := range uint64(50) {
			_, err := r.Newer.Add(n, bolt3.CommitmentSecret([32]byte{1}, n))
			require.NoError(t, err)
		}
	}
	s.phone.Crash()
	s.Heal()
	s.payPhone(stake)
	s.Mine(3)
	s.payPhone(stake)
	require.Equal(t, op.ChannelOpen, s.phone.View().Status)
}

// takePreimage has the hub learn a preimage, and sign nothing more.
func (s *scene) takePreimage(amount ln.Sat) {
	p := s.hub.Hold(s.phone, amount.Msat())
	s.Advance(time.Second)
	s.phone.Out.Hold()
	p.Settle()
	s.Advance(3 * time.Second)
}

func TestTheTowerClaimsASettledPaymentOnEitherCommitment(t *testing.T) {
	// A small payment is bonded, and a large one has a prepaid second stage on the phone's commitment.
	for _, amount := range []ln.Sat{4000, stake} {
		for _, phoneCloses := range []bool{false, true} {
			t.Run(fmt.Sprint(amount, " sat, the phone closes: ", phoneCloses), func(t *testing.T) {
				s := plainScene(t)
				s.takePreimage(amount)
				var commitment *wire.MsgTx
				if phoneCloses {
					commitment = s.phone.Commitments()[0].Tx
				} else {
					commitment = s.hub.Commitments()[0].Tx
				}
				s.switchOff()
				require.NoError(t, s.Chain.Force(commitment))
				s.Mine(2)
				claim := s.spender(s.outputOf(commitment, amount))
				require.Equal(t, s.tower.Broadcast[0].TxHash(), claim.TxHash())
				s.Mine(800)
				s.about(rig.Half+amount, s.phoneOwns())
			})
		}
	}
}

func TestAClaimsFeeRisesOnlyAsItsTimelocksPass(t *testing.T) {
	s := plainScene(t)
	s.takePreimage(stake)
	commitment := s.hub.Commitments()[0].Tx
	s.switchOff()
	htlc := s.outputOf(commitment, stake)
	require.NoError(t, s.Chain.Force(commitment))
	s.Chain.Hold(htlc)
	s.Mine(bolt3.ClaimWindow - 10)
	var paid []ln.Sat
	for _, tx := range s.tower.Broadcast {
		if fee := stake - ln.Sat(tx.TxOut[0].Value); len(paid) == 0 || fee != paid[len(paid)-1] {
			require.EqualValues(t, 1+16*len(paid), tx.TxIn[0].Sequence)
			paid = append(paid, fee)
		}
	}
	require.Len(t, paid, 8)
	require.IsIncreasing(t, paid)
	require.Less(t, paid[0], fees)
	s.Chain.Release(htlc)
	s.Mine(1)
	require.Equal(t, stake/2, s.rescued())
}

// The hub has the preimage, and waits for a spike in which the phone's prepaid claim could not be mined.
func TestASponsorsCoinLetsAPhoneCloseInASpike(t *testing.T) {
	s := plainScene(t)
	s.takePreimage(stake)
	s.hub.Stop()
	s.phone.Wire.Cut()
	s.Chain.SetFeeRate(ln.SatPerVByte(60))
	for len(eventsOf[tower.Sponsorship](s.tower)) == 0 {
		require.Less(t, s.height(), int32(1000), "the phone reports its shortfall")
		s.Mine(1)
		s.Advance(time.Minute)
	}
	require.Empty(t, s.phone.Broadcast)
	asked := eventsOf[tower.Sponsorship](s.tower)[0]
	require.LessOrEqual(t, asked.Amount, rig.SponsorBudget)
	require.Equal(t, s.payout(), asked.Payout)
	_, err := s.Chain.Fund(wire.NewTxOut(int64(asked.Amount), asked.Payout))
	require.NoError(t, err)
	for range 10 {
		s.Mine(1)
		s.Advance(time.Minute)
	}
	commitment := s.spender(s.phone.View().Funding)
	require.NotNil(t, commitment)
	require.NotNil(t, s.spender(s.outputOf(commitment, stake)))
	for _, again := range eventsOf[tower.Sponsorship](s.tower) {
		require.Equal(t, asked, again)
	}
	s.requireReconciled()
}

func TestAPhoneThatWillNotCloseFromItsDiskAsksForNoCoin(t *testing.T) {
	s := plainScene(t)
	s.takePreimage(stake)
	s.hub.Stop()
	s.phone.RestoreCopy(s.phone.Backup())
	s.Chain.SetFeeRate(ln.SatPerVByte(60))
	for !strings.Contains(s.phone.View().Alarm, "will not close from a disk") {
		require.Less(t, s.height(), int32(1000), "the close is put off")
		s.Mine(1)
		s.Advance(time.Minute)
	}
	s.Mine(1)
	s.Advance(time.Minute)
	require.Empty(t, eventsOf[tower.Sponsorship](s.tower))
}

// takePreimages is takePreimage for that many equal payments.
func (s *scene) takePreimages(count int, amount ln.Sat) {
	var held []*rig.Payment
	for range count {
		held = append(held, s.hub.Hold(s.phone, amount.Msat()))
		s.Advance(time.Second)
	}
	s.phone.Out.Hold()
	for _, p := range held {
		p.Settle()
	}
	s.Advance(3 * time.Second)
}

func TestManyEqualPaymentsAreAllClaimedOnThePayersCommitment(t *testing.T) {
	const count, amount = 60, 6000
	s := plainScene(t)
	s.takePreimages(count, amount)
	s.requireGuard(op.Guarded)
	commitment := s.hub.Commitments()[0].Tx
	s.switchOff()
	require.NoError(t, s.Chain.Force(commitment))
	s.Mine(1)
	require.Len(t, s.tower.Broadcast, count)
}

func TestPaymentsPastTheRoomForClaimsRaiseTheAlarm(t *testing.T) {
	s := plainScene(t)
	s.takePreimages(110, 3500)
	s.requireGuard(op.GuardAwaitsTower)
	require.Contains(t, s.phone.View().Alarm, "no room")
	s.phone.Out.Release()
	s.Advance(3 * time.Second)
	s.requireGuard(op.Guarded)
}

func TestAPayerThatSignsForOnePaymentAndStallsOnTheNextTakesNoClaimOffTheTower(t *testing.T) {
	s := plainScene(t)
	first, second := s.hub.Hold(s.phone, 50_000_000), s.hub.Hold(s.phone, 60_000_000)
	s.Advance(time.Second)
	s.phone.Out.Hold()
	first.Settle()
	s.Advance(time.Second)
	second.Settle()
	s.Advance(3 * time.Second)
	before := len(s.tower.Updates)
	s.hub.Out.Hold()
	s.phone.Out.Pass(2)
	s.hub.Out.Slip(s.hub.Out.Take()...)
	s.Advance(time.Second)
	require.Greater(t, len(s.tower.Updates), before)
	for _, u := range s.tower.Updates[before:] {
		require.NotEmpty(t, u.Claims)
	}
}

// A phone that is restored from its vault is in this state if the tower was the quicker of the two.
func TestARevocationThatThePeerWillRepeatIsNoSignOfAnOldDisk(t *testing.T) {
	s := plainScene(t)
	p := s.hub.Hold(s.phone, stake.Msat())
	s.Advance(time.Second)
	s.hub.Out.Hold()
	p.Settle()
	s.Advance(time.Second)
	awaiting := s.phone.Backup()
	s.hub.Out.Pass(1)
	s.Advance(time.Second)
	s.requireUpToDate(true)
	s.phone.Restore(awaiting)
	s.Advance(time.Second)
	s.hub.Out.Release()
	s.Heal()
	s.Advance(time.Minute)
	require.Equal(t, op.ChannelOpen, s.phone.View().Status)
	s.requireGuard(op.Guarded)
}

func TestAChannelThatIsNotFundedTakesNoUseOfTheToken(t *testing.T) {
	s := plainScene(t)
	registered := func() (count int) {
		for _, u := range s.tower.Updates {
			if u.Register != nil {
				count++
			}
		}
		return count
	}
	s.hub.Call(&op.Open{Key: s.Key(), FeeLimit: ln.MaxMoney, Channels: []op.NewChannel{{Peer: s.phone.ID, Capacity: rig.Half}}})
	s.Advance(time.Minute)
	require.Len(t, s.phone.Channels(), 2)
	require.Equal(t, 1, registered())
	s.Mine(3)
	s.Advance(time.Second)
	require.Equal(t, 2, registered())
}

func TestNoTransactionOfThePhonesShowsTheAddressThatItsTowerKnows(t *testing.T) {
	s := plainScene(t)
	s.Fund([]*rig.Node{s.phone.Node}, rig.Capacity)
	for range 25 {
		s.phone.Request(10_000, op.SpliceNow)
		s.Advance(time.Second)
		s.Mine(4)
	}
	require.Greater(t, len(s.phone.Broadcast), 24)
	for _, tx := range s.phone.Broadcast {
		for _, out := range tx.TxOut {
			require.NotEqual(t, s.tower.Updates[0].Register.Payout, out.PkScript)
		}
	}
}
