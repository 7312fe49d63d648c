package channel_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// pricedOut returns a phone's end of a channel that it has opened and spent, in a market that its commitment cannot reach.
func pricedOut(t *testing.T) (w *rig.World, ours *rig.End) {
	t.Helper()
	w, hub, phone := reserved(t, ln.MinFeeRate)
	ours = w.Open(phone, 1_000_000, 0, hub)[0]
	ours.Pay(ours.Far, ours.View().Spendable).Succeeds()
	moveMarket(w, 300)
	w.Must(ours.View().CommitFeeRate < ln.SatPerVByte(100), "the commitment is far behind", ours.View())
	return w, ours
}

func TestAPhoneWithACoinReceivesInASpike(t *testing.T) {
	w, ours := pricedOut(t)
	free := ours.Wallet().Spendable
	ours.Far.Pay(ours, 600_000_000).Fails(op.Busy)
	held := ours.Far.Hold(ours, 600_000_000)
	w.Run()
	ours.Crash()
	w.Heal()
	w.Mine(10)
	w.Must(ours.Wallet().Spendable < free && ours.View().Alarm == "", "a coin is kept for as long as the payment lasts", ours.Wallet())
	held.Settle()
	held.Succeeds()
	w.Advance(time.Minute)
	w.Mine(1)
	rig.Equal(w, "what is spendable afterwards", ours.Wallet().Spendable, free)
}

func TestTheCoinOfAPaymentThatIsNotTriedAgainGoesBack(t *testing.T) {
	w, ours := pricedOut(t)
	free := ours.Wallet().Spendable
	ours.Far.Pay(ours, 600_000_000).Fails(op.Busy)
	ours.Wire.Cut()
	w.Mine(2)
	rig.Equal(w, "what is spendable", ours.Wallet().Spendable, free)
}

func TestThatCoinGetsTheCommitmentMined(t *testing.T) {
	w, ours := pricedOut(t)
	ours.Far.Pay(ours, 600_000_000).Fails(op.Busy)
	held := ours.Far.Hold(ours, 600_000_000)
	w.Run()
	ours.Wire.Cut()
	ours.Far.Stop()
	held.Settle()
	w.Mine(200)
	record, _ := w.Chain.Lookup(ours.View().ClosingTx)
	w.Must(record.Height != 0, "the commitment is mined before the expiry", ours.View())
	for i, out := range record.Tx.TxOut {
		unspent := w.Chain.Output(wire.OutPoint{Hash: record.ID, Index: uint32(i)}).Unspent
		w.Must(out.Value != 600_000 || !unspent, "the payment is claimed")
	}
}

func TestTheCoinGoesBackWhenTheSpikeEnds(t *testing.T) {
	w, ours := pricedOut(t)
	free := ours.Wallet().Spendable
	ours.Far.Pay(ours, 600_000_000).Fails(op.Busy)
	ours.Far.Hold(ours, 600_000_000)
	w.Mine(2)
	moveMarket(w, 5)
	w.Must(ours.View().HTLCs == 1 && ours.Wallet().Spendable == free, "the payment no longer needs it", ours.Wallet())
}
