package tower_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/keeper/tower/towertest"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// holdAll has the hub offer payments, and keeps all that the phone then says on the wire.
func (s *scene) holdAll(amounts ...ln.Sat) (held []*rig.Payment) {
	for _, amount := range amounts {
		held = append(held, s.hub.Hold(s.phone, amount.Msat()))
		s.Advance(time.Second)
	}
	s.phone.Out.Hold()
	return held
}

// revealed lists the preimages that the phone has sent.
func (s *scene) revealed() (all []ln.Preimage) {
	for _, p := range s.phone.Wire.Sent {
		switch m := p.Message.(type) {
		case *lnwire.UpdateFulfillHTLC:
			all = append(all, m.Preimage)
		case *lnwire.PreimageNotice:
			all = append(all, m.Preimage)
		}
	}
	return all
}

// stealable kills the phone, has the hub close, and counts the preimages that the hub has and that the tower does not claim with.
func (s *scene) stealable() int {
	commitment, known := s.hub.Commitments()[0].Tx, map[ln.Preimage]bool{}
	for _, preimage := range s.revealed() {
		known[preimage] = true
	}
	s.switchOff()
	s.hub.Stop()
	require.NoError(s.t, s.Chain.Force(commitment))
	s.Mine(3)
	for i := range commitment.TxOut {
		if claim := s.spender(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(i)}); claim != nil {
			preimage, _ := bolt3.PreimageIn(claim.TxIn[0].Witness)
			delete(known, preimage)
		}
	}
	return len(known)
}

func TestAPhoneThatIsKilledAsItSettlesLosesNoLargeSum(t *testing.T) {
	for _, amounts := range [][]ln.Sat{{stake}, {60_000, 61_000, 62_000, 63_000}} {
		for after := time.Duration(0); after < time.Second; after += 100 * time.Millisecond {
			t.Run(fmt.Sprint(amounts, " after ", after), func(t *testing.T) {
				s := plainScene(t)
				for _, p := range s.holdAll(amounts...) {
					p.Settle()
					s.Run()
				}
				s.Advance(after)
				if after >= 500*time.Millisecond {
					require.Len(t, s.revealed(), len(amounts))
				}
				// The first of the small ones is within what a phone risks.
				require.LessOrEqual(t, s.stealable(), len(amounts)/4)
			})
		}
	}
}

func TestTheClaimOfASmallPaymentLeavesWithItsPreimage(t *testing.T) {
	s := plainScene(t)
	s.holdAll(100_000)[0].Settle()
	s.Run()
	require.Len(t, s.revealed(), 1)
	require.Zero(t, s.stealable())
}

// The second claim has to follow the first upload.
func TestOpenBugAPhoneThatIsKilledAsItSettlesLosesASmallSum(t *testing.T) {
	s := plainScene(t)
	for _, p := range s.holdAll(40_000, 50_000) {
		p.Settle()
		s.Run()
	}
	openbugs.Expect(t, "unlisted-11", s.stealable() == 0, "a tower claims every payment whose preimage the payer has")
}

func TestASilentTowerDelaysALargePaymentByTwoSecondsAndAFailedOneNotAtAll(t *testing.T) {
	s := plainScene(t)
	s.tower.Silent = true
	s.hub.Pay(s.phone, stake.Msat())
	s.Advance(1900 * time.Millisecond)
	require.Empty(t, s.revealed())
	s.Advance(200 * time.Millisecond)
	require.Len(t, s.revealed(), 1)
	s.Advance(3 * time.Second)
	s.hub.Pay(s.phone, stake.Msat()).Succeeds()
}

func TestAPayerThatStallsGetsNoMorePreimagesThanTheTowerHasRoomFor(t *testing.T) {
	s := plainScene(t)
	var amounts []ln.Sat
	for n := range ln.Sat(130) {
		amounts = append(amounts, 3000+n)
	}
	for _, p := range s.holdAll(amounts...) {
		p.Settle()
		s.Advance(time.Second)
	}
	s.Advance(3 * time.Second)
	require.NotEmpty(t, s.revealed())
	require.Zero(t, s.stealable(), "though the first are the smallest")
}

func TestAnHonestPayerGetsAllItsPreimagesInTurn(t *testing.T) {
	s := plainScene(t)
	var amounts []ln.Sat
	for range 130 {
		amounts = append(amounts, 3000)
	}
	held := s.holdAll(amounts...)
	for _, p := range held {
		p.Settle()
	}
	s.phone.Out.Release()
	s.Advance(time.Second)
	for _, p := range held {
		p.Succeeds()
	}
}

func TestNoUploadPushesOutAClaimThatIsNeeded(t *testing.T) {
	const count, full = 10, tower.MaxClaimBytes - 500
	for _, tc := range []struct {
		ranks   []tower.Rank
		refused bool
		want    []uint32
	}{
		{[]tower.Rank{tower.Needed, tower.Needed, tower.Needed}, true, []uint32{0, 1}},
		{[]tower.Rank{tower.Needed, tower.Spare, tower.Spare}, false, []uint32{0, 2}},
		{[]tower.Rank{tower.Needed, tower.Spare, tower.Needed}, false, []uint32{0, 2}},
		{[]tower.Rank{tower.Needed, 0, 0}, false, []uint32{0, 2}},
	} {
		b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
		htlc := wire.NewTxOut(90_000, bolt3.ScriptOutput(anyoneCanSpend))
		commitment := c.Commitment(count+1, htlc, htlc, htlc)
		var report *tower.Report
		for i, rank := range tc.ranks {
			u := c.Update(b.token, count)
			u.Claims = claimsOn(commitment, full, uint32(i))
			u.Claims[0].Rank = rank
			var err error
			report, err = b.Update(c.Caller, u)
			require.NoError(t, err)
		}
		require.Equal(t, tc.refused, report.Full)
		b.mineAfter(1, commitment)
		require.ElementsMatch(t, outputsOf(commitment, tc.want...), b.due(), "%v", tc.ranks)
	}
}
