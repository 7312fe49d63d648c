package splicing

import (
	"errors"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
)

var errClosing = errors.New("the channel is closing")

// LeaveSettlement follows either end's wish to close. What is signed stays.
func (sp *Splicer) LeaveSettlement() {
	if p := sp.part(); p != nil {
		p.leave(errClosing)
	}
}

// FailQueued ends the requests that a closing channel will never carry out.
func (sp *Splicer) FailQueued() {
	as[*standardSplice](sp).dropSpare()
	for r := range sp.unfinished {
		if r.carried() || r.Clears {
			continue
		}
		if r == sp.Request {
			as[*standardSplice](sp).abortNegotiation(errClosing)
		}
		r.finish(op.SpliceFailed, errClosing.Error())
	}
}

// Freeze tells a coordinator that counts on the channel that it is going on chain.
func (sp *Splicer) Freeze() {
	if s := as[*hubSplice](sp); s != nil {
		s.refuse("it is closing on chain", false)
	}
}

// Closed settles the candidates once a close that spends that funding is final. Ending the request frees its coins.
// lost says that the channel closed in a state that this disk does not have.
func (sp *Splicer) Closed(funding chainhash.Hash, lost bool) {
	sp.splice.closedOn(funding)
	for r := range sp.unfinished {
		if lost {
			r.finish(op.SpliceUnknown, errSpliceForgotten.Message)
		} else {
			r.finish(op.SpliceFailed, "the channel closed")
		}
	}
}

// MinedUnsigned reports whether a block holds a candidate on which we lack the peer's signature. Only a stale backup can show that.
func (sp *Splicer) MinedUnsigned() bool {
	for k := range sp.Candidates {
		if !k.Got && k.fate(sp.node).ConfirmedAt != 0 {
			return true
		}
	}
	return false
}

// AddTo describes the unconfirmed splices that a close would have to pay for by CPFP.
func (sp *Splicer) AddTo(p *risk.Position) {
	for k := range as[*standardSplice](sp).unmined {
		p.Parents = append(p.Parents, k.asParent(sp.node))
	}
	p.SlowSettlement = as[*memberSplice](sp).lags(p)
}

// Estimate returns about what a candidate's transaction weighs and pays. A member knows neither the
// other inputs' witnesses nor the hub's bumps, so this errs toward a parent that needs more help.
func (sp *Splicer) Estimate(id chainhash.Hash) (ln.Weight, ln.Sat) {
	weight := spliceWeight(sp.node.Txs.Tx(id))
	switch s := sp.splice.(type) {
	case *standardSplice:
		return weight, s.find(id).Tx.FeeRate.Fee(weight)
	case *memberSplice, *hubSplice:
		return weight, sp.part().Rate.Fee(weight)
	case noSplice:
	}
	return 0, 0
}
