package htlcswitch

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
)

// prune deletes one batch. What is not finished stays, however old.
func (sw *Switch) prune(r *op.Prune) *op.Pruning {
	done := &op.Pruning{}
	if sw.cfg.Feed == nil {
		return done
	}
	if r.Table == 0 {
		return sw.cfg.Feed.Prune(r.Before)
	}
	page := sw.cfg.Feed.Rows(&op.ListRows{Table: r.Table, After: r.After, Limit: feed.PruneBatch, Brief: true, Filter: op.Filter{Until: r.Before}})
	for _, row := range page.Rows {
		var gone bool
		if r.Table == op.PaymentTable {
			gone = sw.Payments.Prune(codec.Stored[op.Payment](row.Value), r.Before)
		} else {
			gone = sw.Invoices.Prune(codec.Stored[op.Invoice](row.Value), r.Before)
		}
		if gone {
			done.Count++
		}
	}
	if page.More {
		done.Next = page.Last()
	}
	return done
}
