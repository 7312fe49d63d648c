package audit

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// From BOLT 3, for a commitment with anchors and no HTLC.
const (
	emptyCommitmentWeight = 1124
	anchorSat             = 330
)

func commitmentCost(rate ln.FeeRate) ln.Sat {
	return ln.Sat(rate)*emptyCommitmentWeight/1000 + 2*anchorSat
}

func (a *auditor) checkCommitments() {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range slices.Concat(a.run.Samples, a.run.Finals) {
		if c := a.byID[s.Channel.ID]; c != nil {
			g.Go(func() error {
				a.checkSnapshot(c, s)
				return nil
			})
		}
	}
	_ = g.Wait() // failures are noted, not returned
}

// checkSnapshot checks that an end held a valid commitment for every funding that could confirm.
func (a *auditor) checkSnapshot(c *channel, s record.Snapshot) {
	view, name := s.Channel, endName(s.Hub)
	current := a.checkCommitment(c, s, view.Funding, view.Capacity)
	if current == nil {
		return
	}
	if view.Settled && view.HTLCs == 0 {
		local, remote := view.Local.Sat(), view.Remote.Sat()
		cost := commitmentCost(view.CommitFeeRate)
		if s.Hub {
			local -= cost
		} else {
			remote -= cost
		}
		if want := []ln.Sat{anchorSat, anchorSat, min(local, remote), max(local, remote)}; current.ToLocal != local || !slices.Equal(values(current.Tx), want) {
			a.fail("The %s's commitment on channel %d has outputs of %v sat, not %v with %d its own", name, c.number, values(current.Tx), want, local)
		}
	}

	for _, candidate := range view.Candidates {
		if candidate.Dead {
			continue
		}
		member, hub := candidate.LocalDelta, candidate.RemoteDelta
		if s.Hub {
			member, hub = hub, member
		}
		asked := slices.ContainsFunc(c.splices, func(r *record.Splice) bool {
			amount := a.scheduled(r)
			return member <= amount && member >= channelDelta(amount, r.Stored.FeeLimit)
		})
		if !asked || hub != 0 {
			a.fail("A candidate of channel %d moves %d sat for the member and %d for the hub, which nobody asked for", c.number, member, hub)
		}
		// Between an attempt's two signatures an end lists a candidate that it has no commitment for.
		// It has given no input signature, so that candidate cannot confirm.
		holds := slices.ContainsFunc(s.Commitments.Commitments, func(c op.Commitment) bool { return c.Funding == candidate.Funding })
		if !holds && !candidate.Signed && !a.boundBy(c, candidate.Funding.Hash, s.Start) {
			continue
		}
		held := a.checkCommitment(c, s, candidate.Funding, view.Capacity+member+hub)
		if want := current.ToLocal + candidate.LocalDelta; held != nil && held.ToLocal != want {
			a.fail("The %s's commitment on a candidate of channel %d pays it %d sat, not %d", name, c.number, held.ToLocal, want)
		}
	}
	for _, tx := range a.ledger.spenders[view.Funding] {
		listed := slices.ContainsFunc(view.Candidates, func(c op.Candidate) bool { return c.Funding.Hash == tx.id && !c.Dead })
		if !listed && tx.At < s.Start && a.deadAt(tx.id) > s.End {
			a.fail("At %.1f s the %s held nothing for %v, which could have confirmed and spends channel %d", s.End.Seconds(), name, tx.id, c.number)
		}
	}
}

// boundBy reports whether the wire or the chain had shown the member's input signatures by then.
func (a *auditor) boundBy(c *channel, id chainhash.Hash, at time.Duration) bool {
	tx := a.ledger.byID[id]
	return tx != nil && tx.At < at || slices.ContainsFunc(c.steps, func(s record.Step) bool {
		return s.Step == workload.StepInputSig && s.TxID == id && s.At < at
	})
}

// checkCommitment finds the snapshot's commitment on a funding, and returns it if it is valid.
func (a *auditor) checkCommitment(c *channel, s record.Snapshot, funding wire.OutPoint, capacity ln.Sat) *op.Commitment {
	held := s.Commitments.Commitments
	i := slices.IndexFunc(held, func(c op.Commitment) bool { return c.Funding == funding })
	if i < 0 {
		a.fail("At %.1f s the %s had no commitment for funding %v of channel %d", s.End.Seconds(), endName(s.Hub), funding, c.number)
		return nil
	}
	if err := a.verify(&held[i], capacity); err != nil {
		a.fail("At %.1f s the %s's commitment for funding %v of channel %d was not valid: %v", s.End.Seconds(), endName(s.Hub), funding, c.number, err)
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.result.CommitmentsChecked++
	return &held[i]
}

func (a *auditor) verify(c *op.Commitment, capacity ln.Sat) error {
	spent := &c.FundingOutput
	// A candidate that has not been broadcast can be checked only against the end's own account of it.
	if a.ledger.byID[c.Funding.Hash] != nil {
		if real := a.ledger.output(c.Funding); real == nil || real.Value != spent.Value || !bytes.Equal(real.PkScript, spent.PkScript) {
			return errors.New("the chain has another output there")
		}
	}
	switch {
	case c.Tx == nil || len(c.Tx.TxIn) != 1 || c.Tx.TxIn[0].PreviousOutPoint != c.Funding:
		return errors.New("it does not spend that funding alone")
	case ln.Sat(spent.Value) != capacity:
		return errors.New("the funding does not hold the channel's capacity")
	case !slices.Contains(values(c.Tx), c.ToLocal):
		return errors.New("it has no output of its owner's balance")
	}
	left := capacity
	for _, v := range values(c.Tx) {
		left -= v
	}
	if left <= 0 {
		return errors.New("it leaves no fee")
	}
	fetcher := txscript.NewCannedPrevOutputFetcher(spent.PkScript, spent.Value)
	engine, err := txscript.NewEngine(spent.PkScript, c.Tx, 0, txscript.StandardVerifyFlags, nil,
		txscript.NewTxSigHashes(c.Tx, fetcher), spent.Value, fetcher)
	if err != nil {
		return err
	}
	return engine.Execute()
}

// values returns the amounts of the outputs, smallest first.
func values(tx *wire.MsgTx) []ln.Sat {
	var all []ln.Sat
	for _, out := range tx.TxOut {
		all = append(all, ln.Sat(out.Value))
	}
	slices.Sort(all)
	return all
}
