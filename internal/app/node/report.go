package node

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// DormantAfter is how long a channel has been idle when a report calls it dormant, unless the caller says otherwise.
const DormantAfter = 30 * 24 * time.Hour

// ReportPeriod includes From and not Until. Either may be zero.
type ReportPeriod struct {
	From, Until time.Time
	// IdleSince is when a dormant channel was last used, at the latest.
	IdleSince time.Time
}

func (p *ReportPeriod) has(t time.Time) bool {
	return !t.Before(p.From) && (p.Until.IsZero() || t.Before(p.Until))
}

// Report is a node's business over a period. Its Capital is that of the present.
type Report struct {
	ledger.Statement
	op.Capital
	// Settlements counts those that were released in the period and are mined. Splices and Weight are their sums.
	Settlements, Splices int64
	Weight               ln.Weight
}

// VBytesPerSplice is zero if there was none.
func (r *Report) VBytesPerSplice() float64 { return float64(r.Weight) / 4 / float64(max(1, r.Splices)) }

// Report reads all the books, as an export does.
func (n *Node) Report(ctx context.Context, period *ReportPeriod) (*Report, error) {
	r := &Report{}
	_, err := n.ExportBooks(ctx, func(e *ledger.Entry) error {
		if period.has(e.At) {
			r.Add(e)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	shards, err := callShards[op.Capital](ctx, n, &op.GetCapital{IdleSince: max(1, op.Unix(period.IdleSince))})
	if err != nil {
		return nil, err
	}
	for _, c := range shards {
		r.Open.Add(c.Open)
		r.Dormant.Add(c.Dormant)
	}
	return r, n.countSettlements(ctx, period, r)
}

func (n *Node) countSettlements(ctx context.Context, period *ReportPeriod, r *Report) error {
	const pageSize = 100
	for after, more := uint64(0), n.cfg.Coordinator; more; {
		page, err := n.ListSettlements(ctx, &op.ListSettlements{After: after, Limit: pageSize})
		if err != nil {
			return err
		}
		for _, s := range page.Settlements {
			for _, tx := range s.Released {
				if tx.TxID == s.Confirmed && period.has(tx.At) {
					r.Settlements, r.Splices, r.Weight = r.Settlements+1, r.Splices+int64(tx.Members), r.Weight+tx.Weight
				}
			}
			after = s.ID
		}
		more = page.More
	}
	return nil
}
