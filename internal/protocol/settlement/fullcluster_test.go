package settlement_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/protocol/settlement"
)

func TestASettlementThatCanHaveNoChildIsReplaced(t *testing.T) {
	const paid = 50_000
	h := newHarbor(t, 1, rig.Options{Fees: settlement.Fees{Budget: 1_000_000, Deadline: 6}})
	h.Chain.SetPolicy(simchain.Core31)
	phone := h.phones[0]
	funding := phone.View().Funding
	rig.Ask[op.Splice](phone.Node, &op.RequestSplice{Key: h.Key(), Channel: phone.Alias, Amount: -paid, Script: chaintest.Anyone})
	h.settle(brief)
	parent := h.Chain.Spenders(funding)[0].Tx
	output := chaintest.Out(parent, uint32(slices.IndexFunc(parent.TxOut, func(out *wire.TxOut) bool { return out.Value == paid })))
	for i := range int64(63) {
		spend := chaintest.Spend(output, paid-100*(i+1))
		h.Must(h.Chain.Submit(spend) == nil, "the payee spends its output again")
		output = chaintest.Out(spend, 0)
	}
	h.Chain.SetFeeRate(3 * market)
	for range 12 {
		h.Mine(1)
		h.Advance(brief)
	}
	h.Must(!h.Chain.Output(funding).Unspent, "it is mined within 12 blocks")
	h.Mine(3)
	rig.Equal(h.World, "the splice", phone.Splice().Status, op.SpliceLocked)
}
