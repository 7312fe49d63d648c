package tower_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/lab/rig"
)

// life is a scene that is played step by step, with a hub that keeps every commitment that it is given.
type life struct {
	*scene
	// owed is what the phone counts as its own.
	owed ln.Sat
	held *rig.Payment
	kept []op.Commitment
	// other is a tower that has read the chain since the channel opened, and does not know the phone.
	other *rig.Tower
	// balances has the phone's in each of those commitments, and in its own.
	balances map[chainhash.Hash]ln.Sat
}

type step func(l *life)

func hold(l *life)    { l.held = l.hub.Hold(l.phone, stake.Msat()) }
func wait(l *life)    { l.Advance(3 * time.Second) }
func mine(l *life)    { l.Mine(1) }
func spike(l *life)   { l.Chain.SetFeeRate(ln.SatPerVByte(60)) }
func surge(l *life)   { l.Chain.SetFeeRate(ln.SatPerVByte(150)); l.Mine(1) }
func restart(l *life) { l.phone.Crash() }
func mute(l *life)    { l.tower.Silent = true }
func unmute(l *life)  { l.tower.Silent = false; l.phone.Crash(); l.Heal() }

// settle keeps the preimage on the wire, and signFor lets the payment end.
func settle(l *life) {
	l.phone.Out.Hold()
	l.held.Settle()
	l.owed += stake
}

func signFor(l *life) { l.phone.Out.Release() }

func spend(l *life) {
	l.phone.Pay(l.hub, (stake / 2).Msat())
	l.owed -= stake / 2
}

func phoneCloses(l *life) {
	l.phone.Call(&op.Close{Channel: l.phone.Alias, Force: true})
}

func hubCheats(l *life) { l.hub.Stop(); require.NoError(l.t, l.Chain.Force(l.kept[0].Tx)); l.Mine(3) }

func hubCloses(l *life) {
	l.hub.Stop()
	require.NoError(l.t, l.Chain.Force(l.kept[len(l.kept)-1].Tx))
	l.Mine(3)
}

// hide keeps the close from a light phone, and censor keeps a phone's own transactions from the chain.
func hide(l *life)   { l.phone.Unlisted = func(*chain.Tx) bool { return true } }
func censor(l *life) { l.phone.Mute = true }

func enrolAt(pick func(l *life) *rig.Tower) step {
	return func(l *life) {
		l.tower = pick(l)
		l.phone.SetTower(l.tower)
		l.phone.Crash()
	}
}

// Each life is stopped after each of its steps. If the phone then says guarded, the hub tries its first commitment, its last, and one between.
func TestAPhoneThatStopsForGoodWheneverItIsGuardedLosesNothing(t *testing.T) {
	newTower, otherTower := enrolAt(func(l *life) *rig.Tower { return l.Tower() }), enrolAt(func(l *life) *rig.Tower { return l.other })
	for name, tc := range map[string]struct {
		phone rig.Options
		coin  ln.Sat
		steps []step
		// ends is the status after the last step.
		ends op.GuardStatus
	}{
		"a slow payer":                {steps: []step{hold, settle, wait, signFor, spend, wait}, ends: op.Guarded},
		"a slow tower":                {steps: []step{hold, mute, settle, signFor, wait, unmute}, ends: op.Guarded},
		"a gain after a spending":     {steps: []step{spend, spend, hold, mute, settle, signFor, wait, unmute}, ends: op.Guarded},
		"a prepaid close":             {steps: []step{hold, settle, wait, phoneCloses, wait, mine}, ends: op.Guarded},
		"a close in a spike":          {coin: rig.Half, steps: []step{hold, settle, wait, spike, mine, phoneCloses, wait, mine, mine, mine, mine, mine}, ends: op.Guarded},
		"a close with a reserve":      {phone: rig.Options{AnchorReserve: 100_000}, coin: rig.Half, steps: []step{hold, settle, wait, phoneCloses, wait, mine, mine}, ends: op.Guarded},
		"a close in a rising market":  {coin: rig.Half, steps: []step{hold, settle, wait, spike, mine, phoneCloses, surge, mine, mine, restart, mine, mine, mine, mine}, ends: op.Guarded},
		"another tower after a close": {steps: []step{hold, mute, settle, censor, hubCloses, otherTower, wait}, ends: op.Guarded},
		"a new tower after a close":   {steps: []step{hold, mute, settle, censor, hubCloses, newTower, wait}, ends: op.GuardAwaitsTower},
		"another tower after a cheat": {phone: rig.Options{Light: true}, steps: []step{hold, mute, settle, signFor, hide, censor, hubCheats, otherTower, wait}, ends: op.Guarded},
		"a new tower after a cheat":   {phone: rig.Options{Light: true}, steps: []step{hold, mute, settle, signFor, hide, censor, hubCheats, newTower, wait}, ends: op.GuardAwaitsTower},
	} {
		for stop := range tc.steps {
			for choice := range 3 {
				t.Run(fmt.Sprintf("%s/after step %d/commitment %d", name, stop, choice), func(t *testing.T) {
					l := newLife(t, tc.phone, tc.coin)
					for _, step := range tc.steps[:stop+1] {
						l.play(step)
					}
					if stop == len(tc.steps)-1 {
						l.requireGuard(tc.ends)
					}
					if l.phone.View().Guard == op.Guarded {
						l.rob(l.kept[choice*(len(l.kept)-1)/2])
					}
				})
			}
		}
	}
}

func newLife(t *testing.T, phone rig.Options, coin ln.Sat) *life {
	l := &life{scene: newScene(t, rig.Options{}, phone), owed: rig.Half, balances: map[chainhash.Hash]ln.Sat{}}
	l.other = l.Tower()
	if coin > 0 {
		l.Fund([]*rig.Node{l.phone.Node}, coin)
	}
	l.play(wait)
	return l
}

func (l *life) play(s step) {
	s(l)
	l.Advance(500 * time.Millisecond)
	if l.spender(l.phone.View().Funding) != nil {
		return
	}
	theirs, ours := l.hub.Commitments()[0], l.phone.Commitments()[0]
	l.kept, l.balances[ours.Tx.TxHash()] = append(l.kept, theirs), ours.ToLocal
	for _, out := range theirs.Tx.TxOut {
		if sat := ln.Sat(out.Value); sat != theirs.ToLocal && sat != stake && sat > bolt3.AnchorAmount {
			l.balances[theirs.Tx.TxHash()] = sat
		}
	}
}

// rob stops both ends, so that only the tower acts, until the hub could take whatever is left. A close that is out comes before the hub's choice.
func (l *life) rob(choice op.Commitment) {
	funding := choice.Funding
	l.switchOff()
	l.hub.Stop()
	if len(l.Chain.Spenders(funding)) == 0 {
		require.NoError(l.t, l.Chain.Force(choice.Tx))
	}
	l.Mine(bolt3.ClaimWindow - 1)
	commitment := l.spender(funding)
	require.NotNil(l.t, commitment)
	// The hub gets each HTLC that is unspent, and its balance unless that is punished.
	var left ln.Sat
	for i, out := range commitment.TxOut {
		if l.spender(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(i)}) == nil && ln.Sat(out.Value) != l.balances[commitment.TxHash()] {
			left += ln.Sat(out.Value)
		}
	}
	require.LessOrEqual(l.t, left, rig.Capacity-l.owed+fees, "what the hub can take")
}

func TestAnOlderChannelIsGuardedByItsFirstSpliceAfterTheUpgrade(t *testing.T) {
	for _, mode := range []op.SpliceMode{op.SpliceNow, op.SpliceAuto} {
		for _, queued := range []bool{false, true} {
			t.Run(fmt.Sprint(mode, ", asked for while offline: ", queued), func(t *testing.T) {
				s := newScene(t, rig.Options{Features: lnwire.Offered().Without(lnwire.TowerKeys)}, rig.Options{})
				s.phone.Wire.Cut()
				s.hub.Features, s.phone.Wire.Delay = lnwire.Offered(), 50*time.Millisecond
				if queued {
					s.phone.Request(-20_000, mode)
				}
				s.phone.Wire.Connect()
				s.Advance(time.Second)
				if !queued {
					s.phone.Request(-20_000, mode)
				}
				s.Advance(time.Second)
				s.hub.Call(&op.Settle{Key: s.Key()})
				s.Advance(5 * time.Second)
				s.Mine(4)
				s.Advance(time.Second)
				require.Less(t, s.phone.View().Capacity, rig.Capacity)
				s.requireGuard(op.Guarded)
			})
		}
	}
}

// The hub offers the branch, but gives none to a peer that says that it is a hub too.
func TestAPeerThatNeverAddsTheTowersBranchCostsTwoCommitments(t *testing.T) {
	s := newScene(t, rig.Options{}, rig.Options{Hub: true})
	s.Advance(time.Minute)
	require.EqualValues(t, 2, s.phone.View().RemoteNumber)
	s.phone.Request(-20_000, op.SpliceNow)
	s.Advance(5 * time.Second)
	s.Mine(4)
	require.Less(t, s.phone.View().Capacity, rig.Capacity)
	s.requireGuard(op.GuardAwaitsPeer)
}

// The phone's servers do not even prove the commitment, and the hub goes on as if it had published nothing.
func TestAPhoneTakesNoPaymentWhileItsTowerShowsACloseThatItsServersDeny(t *testing.T) {
	s := newScene(t, rig.Options{}, rig.Options{Light: true})
	commitment := s.hub.Commitments()[0].Tx
	s.phone.Hidden = func(tx *chain.Tx) bool { return tx.ID == commitment.TxHash() }
	s.hub.Unsync()
	require.NoError(t, s.Chain.Force(commitment))
	s.Mine(1)
	s.Advance(11 * time.Minute)
	s.requireGuard(op.GuardAwaitsTower)
	require.Contains(t, s.phone.View().Alarm, "reports a close")
	p := s.hub.Pay(s.phone, stake.Msat())
	s.Advance(3 * time.Second)
	require.NotNil(t, p.Failure())

	s.tower.Rewrite = func(r *tower.Report) { r.Sightings = nil } // as after a reorg
	s.Advance(time.Minute)
	s.requireGuard(op.Guarded)
	require.Empty(t, s.phone.View().Alarm)
	s.payPhone(stake)
}

func TestAWalletKeepsItsTowerUntilItDeclinesOne(t *testing.T) {
	s := plainScene(t)
	old := s.hub.Backup()
	restart := func() {
		s.phone.Crash()
		s.Heal()
	}
	s.phone.UnnameTower()
	restart()
	s.payPhone(stake)
	s.requireGuard(op.Guarded)
	s.requireUpToDate(true)

	s.tower.Token = ""
	s.tower.Rows = grouptest.Store{}
	s.tower.Restart()
	s.phone.SetTower(s.tower)
	restart()
	s.requireGuard(op.Guarded)

	s.phone.SetTower(nil)
	restart()
	s.requireGuard(op.NoTower)
	s.phone.SetTower(s.tower)
	s.phone.UnnameTower()
	restart()
	s.requireGuard(op.NoTower)

	s.switchOff()
	s.cheat(old)
	s.Mine(delay)
	s.about(rig.Half, s.rescued())
}

func TestASilentTowerRaisesTheAlarmIn30SecondsAndAClosedChannelHasNone(t *testing.T) {
	s := plainScene(t)
	s.tower.Silent = true
	s.phone.Crash()
	s.Heal()
	s.Advance(30 * time.Second)
	require.Contains(t, s.phone.View().Alarm, "has not answered")
	s.phone.Call(&op.Close{Channel: s.phone.Alias})
	s.Advance(5 * time.Second)
	s.Mine(5)
	require.Equal(t, op.ChannelClosed, s.phone.View().Status)
	require.Empty(t, s.phone.View().Alarm)
}

// closeAndStop has a phone with one coin close for a payment that its prepaid claim cannot save, and end its run at once.
func closeAndStop(t *testing.T, phone rig.Options, market ln.FeeRate, before func(*scene)) (s *scene, htlc wire.OutPoint) {
	s = newScene(t, rig.Options{}, phone)
	s.Fund([]*rig.Node{s.phone.Node}, rig.Half)
	s.takePreimage(stake)
	s.hub.Stop()
	s.Chain.SetFeeRate(market)
	s.Mine(1)
	before(s)
	s.phone.Call(&op.Close{Channel: s.phone.Alias, Force: true})
	s.Advance(time.Second)
	return s, s.outputOf(s.phone.Commitments()[0].Tx, stake)
}

func TestATowerClaimsOnThePhonesOwnCommitmentWithItsCoin(t *testing.T) {
	spike := ln.SatPerVByte(60)
	for name, tc := range map[string]struct {
		phone  rig.Options
		market ln.FeeRate
		mute   bool
		after  func(s *scene)
	}{
		"with a reserve":           {rig.Options{AnchorReserve: 100_000}, ln.SatPerVByte(5), false, func(*scene) {}},
		"with the child's change":  {rig.Options{}, spike, false, func(*scene) {}},
		"on a light phone":         {rig.Options{Light: true}, spike, false, func(*scene) {}},
		"if the child is kept out": {rig.Options{}, spike, true, keepChildOut},
		"if an earlier child wins": {rig.Options{}, spike, false, mineEarlierChild},
	} {
		t.Run(name, func(t *testing.T) {
			s, htlc := closeAndStop(t, tc.phone, tc.market, func(s *scene) { s.phone.Mute = tc.mute })
			tc.after(s)
			s.requireGuard(op.Guarded)
			s.switchOff()
			s.phone.Mute = false
			s.Mine(3)
			claim := s.spender(htlc)
			require.NotNil(t, claim)
			require.Len(t, claim.TxIn, 2)
			s.Chain.SetFeeRate(ln.SatPerVByte(5))
			s.Mine(800)
			require.InDelta(t, int64(2*rig.Half+stake), int64(s.phoneOwns()), 100_000)
		})
	}
}

// children lists the CPFP children that the phone has published.
func (s *scene) children() (children []*wire.MsgTx) {
	commitment := s.phone.Commitments()[0].Tx.TxHash()
	for _, tx := range s.phone.Broadcast {
		if tx.TxIn[0].PreviousOutPoint.Hash == commitment {
			children = append(children, tx)
		}
	}
	return children
}

// keepChildOut follows a close that has reached no mempool.
func keepChildOut(s *scene) {
	require.NotEmpty(s.t, s.children())
	require.NoError(s.t, s.Chain.Force(s.phone.Commitments()[0].Tx))
}

func mineEarlierChild(s *scene) {
	first, commitment := s.children()[0], s.phone.Commitments()[0].Tx
	s.Chain.Hold(commitment.TxIn[0].PreviousOutPoint)
	s.Chain.SetFeeRate(ln.SatPerVByte(90))
	s.Mine(1)
	s.Advance(time.Second)
	require.NotEqual(s.t, first.TxHash(), s.children()[len(s.children())-1].TxHash())
	s.Chain.Release(commitment.TxIn[0].PreviousOutPoint)
	require.NoError(s.t, s.Chain.Force(first))
}

func TestAPhoneIsNotGuardedOnItsOwnCommitmentByATowerThatTakesNoCoins(t *testing.T) {
	s, _ := closeAndStop(t, rig.Options{}, ln.SatPerVByte(60), func(s *scene) {
		s.tower.Rewrite = func(r *tower.Report) { r.TakesCoins = false }
	})
	s.requireGuard(op.GuardAwaitsTower)
	require.Contains(t, s.phone.View().Alarm, "own commitment")
}

func TestAPhoneWithNoCoinIsNotGuardedOnItsOwnCommitmentInASpike(t *testing.T) {
	s := plainScene(t)
	s.takePreimage(stake)
	s.phone.Call(&op.Close{Channel: s.phone.Alias, Force: true})
	s.Advance(time.Second)
	s.requireGuard(op.Guarded)
	s.Chain.SetFeeRate(ln.SatPerVByte(60))
	s.Mine(1)
	s.requireGuard(op.GuardAwaitsTower)
	require.NotEmpty(t, s.phone.View().Alarm)
}

func TestAPhoneThatRunsWhileItsTowerIsRestoredGivesItEverythingAgain(t *testing.T) {
	for _, enrolled := range []bool{true, false} {
		for _, hangsUp := range []bool{true, false} {
			t.Run(fmt.Sprint("enrolled: ", enrolled, ", hangs up: ", hangsUp), func(t *testing.T) {
				s := plainScene(t)
				backup, old := grouptest.Store{}, s.hub.Backup()
				if enrolled {
					backup = maps.Clone(s.tower.Rows)
				}
				s.payPhone(stake)
				s.Advance(time.Minute)
				s.tower.Rows = backup
				s.tower.Restart()
				if hangsUp {
					s.tower.Down = true
					s.tower.HangUp()
					s.Run()
					s.requireGuard(op.GuardAwaitsTower)
					s.tower.Down = false
				} else {
					require.NotEmpty(t, s.duty(), "the end of the run")
				}
				s.Advance(2 * time.Second)
				s.requireGuard(op.Guarded)
				s.switchOff()
				s.cheat(old)
				s.Mine(delay)
				s.about(rig.Half, s.rescued())
			})
		}
	}
}
