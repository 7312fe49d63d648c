package splicing

import (
	"cmp"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/risk"
)

// A settlement can hold up a member's close as a standard splice can. But any rise in fees leaves a large one far behind,
// and a member cannot see the child with which its hub makes that up. So it lags only at under half of the market's rate, and
// for trustBlocks a member goes by the market of the roll call.
const trustBlocks = 36

// pace is what a member knows of how soon its settlement can be mined.
type pace struct {
	// Market and Since are those of the roll call.
	Market ln.FeeRate `cbor:"1,keyasint"`
	Since  int32      `cbor:"2,keyasint"`
	// Lowest is the least that a candidate pays. The hub may publish any of them.
	Lowest ln.FeeRate `cbor:"3,keyasint"`
}

var errLags = errors.New("it pays under half of the market's rate, and could hold up a close with the payments in flight")

// priceDraft goes by what the inputs hold, and not by the hub's word.
func (s *memberSplice) priceDraft(inputs []chain.Output) {
	var fee ln.Sat
	for _, in := range inputs {
		fee += in.Amount
	}
	for _, out := range s.sp.node.Txs.Tx(s.Draft).TxOut {
		fee -= ln.Sat(out.Value)
	}
	s.draftRate = max(1, ln.FeeRate(1000*int64(fee)/int64(spliceWeight(s.sp.node.Txs.Tx(s.Draft)))))
}

func (s *memberSplice) lagsAt(p *risk.Position, id chainhash.Hash, rate ln.FeeRate) bool {
	sp := s.sp
	market := sp.node.Market()
	owed := market
	if sp.node.Height < s.Pace.Since+trustBlocks {
		owed = min(owed, s.Pace.Market)
	}
	return 2*rate < owed && (market-rate).Fee(spliceWeight(sp.node.Txs.Tx(id))) > limits.MaxArrears(p)
}

// lags reports whether a close could have to wait for a candidate that lags. It takes a nil part.
func (s *memberSplice) lags(p *risk.Position) bool {
	if s == nil || slices.ContainsFunc(s.Candidates, func(k *settlementCandidate) bool { return k.fate(s.sp.node).ConfirmedAt != 0 }) {
		return false
	}
	return slices.ContainsFunc(s.Candidates, func(k *settlementCandidate) bool {
		return s.lagsAt(p, k.OutPoint.Hash, cmp.Or(s.Pace.Lowest, s.Rate)) && !k.conflicted(s.sp.node)
	})
}

// admitDraft is asked before the draft becomes a candidate. It takes a nil part.
func (s *memberSplice) admitDraft() error {
	if s == nil || len(s.Candidates) > 0 && s.draftRate >= cmp.Or(s.Pace.Lowest, s.Rate) {
		return nil
	}
	if p := s.sp.host.Position(); s.lagsAt(p, s.Draft, s.draftRate) && p.Pending().Urgent > limits.MaxAtRisk.Msat() {
		return errLags
	}
	s.Pace.Lowest = s.draftRate
	return nil
}
