package tower_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/keeper/tower/towertest"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnOldDeviceTakesNoClaimOffTheTower(t *testing.T) {
	s := plainScene(t)
	first, second := s.hub.Hold(s.phone, 50_000_000), s.hub.Hold(s.phone, 60_000_000)
	s.Advance(time.Second)
	s.phone.Out.Hold()
	first.Settle()
	s.Advance(3 * time.Second)
	old := s.phone.Backup()
	second.Settle()
	s.Advance(3 * time.Second)
	commitment := s.hub.Commitments()[0].Tx
	s.switchOff()
	before := len(s.tower.Updates)
	s.phone.Restore(old)
	s.Advance(3 * time.Second)
	require.Greater(t, len(s.tower.Updates), before)
	s.phone.Stop()
	require.NoError(t, s.Chain.Force(commitment))
	s.Mine(2)
	s.about(110_000, s.rescued())
}

func TestAClaimThatOutlivesItsCommitmentIsBookedAsNoLoss(t *testing.T) {
	s := plainScene(t)
	s.takePreimage(stake)
	revoked := s.hub.Commitments()[0].Tx
	s.phone.Out.Release()
	s.Advance(3 * time.Second)
	s.requireUpToDate(true)
	s.switchOff()
	s.hub.Stop()
	require.NoError(t, s.Chain.Force(revoked))
	s.Mine(2)
	s.about(stake, s.rescued())
	s.about(rig.Capacity, s.phoneOwns())
}

// claimsOn seals a claim for each of those outputs, with that many bytes of padding.
func claimsOn(commitment *wire.MsgTx, padding int, outputs ...uint32) []tower.SealedClaims {
	var ladders []tower.Ladder
	for _, at := range outputsOf(commitment, outputs...) {
		in := &wire.TxIn{PreviousOutPoint: at, Witness: wire.TxWitness{make([]byte, padding), anyoneCanSpend}}
		ladders = append(ladders, tower.Ladder{{TxIn: []*wire.TxIn{in}, TxOut: []*wire.TxOut{someHTLC()}}})
	}
	return []tower.SealedClaims{tower.Seal(commitment.TxHash(), ladders)}
}

func TestClaimsStayUntilTheirCommitmentsAreRevoked(t *testing.T) {
	const count, full = 10, tower.MaxClaimBytes - 500
	type upload struct {
		count   uint64
		outputs []uint32
	}
	for _, tc := range []struct {
		later   []upload
		padding int
		want    []uint32
	}{
		{later: []upload{{count - 1, []uint32{1}}}, want: []uint32{0}},
		{later: []upload{{count, nil}}, want: []uint32{0}},
		{later: []upload{{count, []uint32{1}}}, want: []uint32{0, 1}},
		{later: []upload{{count, []uint32{0, 1}}, {count, []uint32{1}}}, want: []uint32{0, 1}},
		{later: []upload{{count + 1, nil}}, want: []uint32{0}},
		{later: []upload{{count + 1, []uint32{1}}}, want: []uint32{0, 1}},
		{later: []upload{{count + 1, []uint32{1}}, {count + 2, nil}}, want: []uint32{1}},
		{later: []upload{{count, []uint32{1}}, {count, []uint32{1}}, {count, []uint32{1}}}, padding: full, want: []uint32{0, 1}},
		{later: []upload{{count, []uint32{1}}, {count, []uint32{2}}}, padding: full, want: []uint32{1, 2}},
	} {
		t.Run(fmt.Sprint(tc.later, tc.padding), func(t *testing.T) {
			b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
			htlc := wire.NewTxOut(90_000, bolt3.ScriptOutput(anyoneCanSpend))
			commitment := c.Commitment(count+1, htlc, htlc, htlc)
			for _, up := range append([]upload{{count, []uint32{0}}}, tc.later...) {
				u := c.Update(b.token, up.count)
				if up.outputs != nil {
					u.Claims = claimsOn(commitment, tc.padding, up.outputs...)
				}
				_, err := b.Update(c.Caller, u)
				require.NoError(t, err)
			}
			b.mineAfter(1, commitment)
			require.ElementsMatch(t, outputsOf(commitment, tc.want...), b.due())
		})
	}
}
