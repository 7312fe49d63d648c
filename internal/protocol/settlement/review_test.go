package settlement_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// A replacement must outbid the transaction before it, so the hub would pay the excess of a member that left.
func TestAMemberCannotOverpay(t *testing.T) {
	h := queued(t, 3)
	rig.Edit(h.phones[0].Out, func(m *lnwire.RollAnswer) { m.Outputs[0].Value -= 4_000_000 })
	h.settle(long)
	h.released(2)
	rig.Equal(h.World, "drafts that it was sent", len(rig.Sent[*lnwire.Draft](h.phones[0].Far.Out)), 0)
}

// pin has a member's own spend of its coin keep the settlement out of the mempool. It is never mined.
func (h *harbor) pin(p *rig.End) {
	offered := rig.Last[*lnwire.RollAnswer](p.Out).Inputs[0]
	coin := wallet.Coin{OutPoint: offered.OutPoint, Amount: offered.Amount, Key: offered.Key}
	for curve.Public(p.Ring.Wallet(false, coin.Path.Index)) != coin.Key {
		coin.Path.Index++
	}
	pin := chaintest.Spend([]wire.OutPoint{coin.OutPoint}, int64(coin.Amount-50_000))
	pin.TxIn[0].Witness = wallet.Sign(curve.NewBatch(), p.Ring, bolt3.NewHasher(pin), 0, coin)
	h.Chain.Hold(coin.OutPoint)
	h.Must(h.Chain.Submit(pin) == nil, "the mempool takes the member's spend")
}

func TestAMemberCannotPinASettlement(t *testing.T) {
	for name, step := range map[string]lnwire.Type{"before the broadcast": lnwire.TypeTxSignatures, "after it": lnwire.TypeSpliceLocked} {
		t.Run(name, func(t *testing.T) {
			h := queued(t, 3)
			p := h.phones[0]
			p.Out.HoldAt(step)
			h.settle(brief)
			h.pin(p)
			h.Heal()
			for range 6 {
				h.Advance(long)
				h.Mine(1)
			}
			h.locked(h.phones[1:]...)
			h.civil()
		})
	}
}

// Each report is a stored letter, and the other members' reports would queue behind them.
func TestRepeatedAcksAreReportedOnce(t *testing.T) {
	h := queued(t, 2)
	p := h.phones[0]
	h.phones[1].Out.HoldAt(lnwire.TypeDraftAck)
	h.settle(brief)
	h.hub.Control().Stop()
	before := len(p.Far.Shard().Keys("m"))
	for range 100 {
		p.Out.Inject(rig.Last[*lnwire.DraftAck](p.Out))
	}
	h.Run()
	h.Must(len(p.Far.Shard().Keys("m")) <= before, "the shard has queued no more letters", len(p.Far.Shard().Keys("m")), before)
	h.finish()
}
