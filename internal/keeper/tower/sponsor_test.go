package tower_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/lab/rig"
)

// sleepIntoASpike leaves a stopped phone with a payment that is due on chain, and that its prepaid claim cannot save.
func (s *scene) sleepIntoASpike() {
	s.takePreimage(stake)
	s.hub.Stop()
	s.switchOff()
	s.Mine(192)
	s.Chain.SetFeeRate(ln.SatPerVByte(60))
	s.Mine(1)
}

func (s *scene) gifts() map[string]bool {
	keys := map[string]bool{}
	for _, gift := range eventsOf[tower.Sponsorship](s.tower) {
		keys[gift.Key] = true
	}
	return keys
}

func TestAPhoneThatHasACoinAsksItsSponsorForNone(t *testing.T) {
	s := plainScene(t)
	s.Fund([]*rig.Node{s.phone.Node}, rig.Half)
	s.sleepIntoASpike()
	s.phone.Restart()
	s.Advance(2 * time.Minute)
	require.Empty(t, s.gifts())
}

func TestAPhoneThatWakesLongAfterItsGiftAsksForNoOther(t *testing.T) {
	for _, depth := range []int{1, 13} {
		t.Run(fmt.Sprint("confirmations: ", depth), func(t *testing.T) { wakeAfterAGift(t, depth) })
	}
}

func wakeAfterAGift(t *testing.T, depth int) {
	s := plainScene(t)
	s.sleepIntoASpike()
	s.phone.Restart()
	s.Advance(5 * time.Second)
	require.Len(t, s.gifts(), 1)
	s.phone.Stop()
	asked := eventsOf[tower.Sponsorship](s.tower)[0]
	s.Mine(13 - depth)
	_, err := s.Chain.Fund(wire.NewTxOut(int64(asked.Amount), asked.Payout))
	require.NoError(t, err)
	s.Mine(depth)
	s.phone.Restart()
	s.Advance(5 * time.Second)
	require.Len(t, s.gifts(), 1)
}

func TestAPhoneThatRestartsInTheSameBlockStillAsksItsSponsor(t *testing.T) {
	s := plainScene(t)
	s.sleepIntoASpike()
	s.tower.Down = true
	s.phone.Restart()
	s.Advance(5 * time.Second)
	s.tower.Down = false
	s.phone.Crash()
	s.Advance(5 * time.Second)
	require.Len(t, s.gifts(), 1)
}

// A spike prices out both the claim and the timeout, so the payer can read the preimage and no block decides.
func TestAnInvoiceIsNotReversedWhileItsClaimIsOut(t *testing.T) {
	for _, towered := range []bool{false, true} {
		t.Run(fmt.Sprint("with a tower: ", towered), func(t *testing.T) {
			s := plainScene(t)
			if !towered {
				s.phone.SetTower(nil)
				s.phone.Crash()
				s.Heal()
			}
			p := s.holdAll(9000)[0]
			p.Settle()
			s.Advance(3 * time.Second)
			commitment := s.hub.Commitments()[0].Tx
			s.switchOff()
			s.hub.Stop()
			require.NoError(t, s.Chain.Force(commitment))
			s.Chain.SetFeeRate(ln.SatPerVByte(60))
			s.Mine(320)
			s.phone.Restart()
			s.Advance(5 * time.Second)
			require.NotEmpty(t, s.Chain.Spenders(s.outputOf(commitment, 9000)))
			for _, invoice := range rig.Events[op.Invoice](s.phone.Node) {
				require.NotEqual(t, op.InvoiceReversed, invoice.Status)
			}
			require.Equal(t, op.InvoiceUnknown, rig.Ask[op.Invoice](s.phone.Node, &op.GetInvoice{Hash: p.Preimage.Hash()}).Status)
		})
	}
}
