package audit

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// finishedAt is when a request locked or otherwise ended, or Forever.
func finishedAt(s *record.Splice) time.Duration {
	for _, change := range s.Changes {
		if change.Status == op.SpliceLocked || change.Status == op.SpliceCancelled || change.Status == op.SpliceFailed {
			return change.At
		}
	}
	return workload.Forever
}

func (a *auditor) checkSettlements() {
	a.checkSpends()
	a.checkLocks()
	for _, s := range a.run.Settlements {
		if s.Wave != record.FollowUp {
			a.checkBumps(s)
		}
	}
	for _, o := range a.run.Orders {
		if o.Round == 0 && o.Code != "" {
			a.fail("The order to settle at %.1f s failed with %s", o.Start.Seconds(), o.Code)
		}
		a.timeBroadcasts(o)
	}
}

// timeBroadcasts finds, for each settlement of an order, the first transaction that carried it out.
func (a *auditor) timeBroadcasts(o record.Order) {
	for _, s := range a.run.Settlements {
		if !slices.Contains(o.Settlements, s.ID) {
			continue
		}
		b := Broadcast{Settlement: s.ID, Round: o.Round, Ordered: o.Start.Seconds(), Took: Millis(workload.Forever)}
		for _, r := range slices.Backward(s.Released) {
			if tx := a.ledger.byID[r.TxID]; tx != nil && o.Start <= tx.At && r.FeeRate >= o.FeeRate {
				b.Members, b.Took = r.Members, Millis(tx.At-o.Start)
			}
		}
		a.result.Broadcasts = append(a.result.Broadcasts, b)
	}
}

// checkSpends looks at every transaction that spends a channel's funding.
func (a *auditor) checkSpends() {
	released := map[chainhash.Hash]bool{}
	for _, s := range a.run.Settlements {
		for _, tx := range s.Released {
			released[tx.TxID] = true
		}
	}
	for _, tx := range a.ledger.txs {
		members := 0
		for _, in := range tx.Tx.TxIn {
			if a.fundings[in.PreviousOutPoint] {
				members++
			}
		}
		switch {
		case members == 0:
		case !released[tx.id] && a.run.Unfinished != "" && tx.At > a.run.Drained && a.run.Drafts[tx.id] != nil:
			// A round that the drain did not wait for ended after the hub's list was read.
		case !released[tx.id]:
			a.fail("Transaction %v, broadcast at %.1f s, spends a channel and is no settlement", tx.id, tx.At.Seconds())
		case members > workload.PerSettlement:
			a.fail("Settlement %v has %d members, over the %d ordered", tx.id, members, workload.PerSettlement)
		case tx.Height > 0:
			a.result.Settlements++
			a.result.LargestSettlement = max(a.result.LargestSettlement, members)
		}
	}
	allowed := a.plan.Limits.ExtraTxs
	for _, w := range a.plan.Waves {
		allowed += w.Settlements()
	}
	if a.result.Settlements > allowed {
		a.fail("%d settlements confirmed, over the limit of %d", a.result.Settlements, allowed)
	}
}

func (a *auditor) checkLocks() {
	excused, locked := make([]int, len(a.plan.Waves)), make([]int, len(a.plan.Waves))
	for i := range a.run.Splices {
		s := &a.run.Splices[i]
		at := finishedAt(s)
		isLocked := s.Stored.Status == op.SpliceLocked && at <= a.run.Drained
		if isLocked {
			a.result.Locked++
			if at < a.ledger.finalAt(s.Stored.TxID) {
				a.fail("The splice of channel %d stopped showing as pending before 3 confirmations", s.Channel)
			}
		}
		if s.Misbehaved {
			excused[s.Wave]++
		} else if isLocked {
			locked[s.Wave]++
		}
	}
	for i, w := range a.plan.Waves {
		if good := len(w.Members) - excused[i]; good > 0 && float64(locked[i])/float64(good) < a.plan.Limits.LockedShare {
			a.fail("Only %d of the %d well-behaved members of wave %d locked, under the share of %g", locked[i], good, i+1, a.plan.Limits.LockedShare)
		}
	}
}

// checkBumps finds on the chain a transaction of its own for each bump that was ordered.
func (a *auditor) checkBumps(s record.Settlement) {
	wave := a.plan.Waves[s.Wave]
	held := span{Start: wave.At, End: wave.At + wave.Mine}
	if tx := a.ledger.byID[s.Confirmed]; tx != nil && tx.Height > 0 && a.ledger.minedAt[tx.Height] < held.End {
		a.fail("The lab let settlement %d be mined before mine_s", s.ID)
	}
	if anyOverlaps(a.windows, held) || slices.ContainsFunc(a.run.DoubleSpends, func(d record.DoubleSpend) bool { return held.Contains(d.At) }) {
		return
	}
	unused := s.Released
	for _, o := range a.run.Orders {
		if o.Round == 0 || !slices.Contains(o.Settlements, s.ID) {
			continue
		}
		i := slices.IndexFunc(unused, func(r op.SettlementTx) bool {
			tx := a.ledger.byID[r.TxID]
			return tx != nil && o.Start <= tx.At && tx.At <= held.End && a.feeRate(tx) >= o.FeeRate
		})
		unused = unused[i+1:]
		if i < 0 {
			a.fail("Bump %d of settlement %d, to %g sat/vB, was not broadcast by mine_s", o.Round, s.ID, o.FeeRate.SatPerVByte())
		}
	}
}

func (a *auditor) feeRate(tx *chainTx) ln.FeeRate {
	return ln.FeeRate(int64(a.ledger.fee(tx)) * 1000 / int64(weight(tx)))
}
