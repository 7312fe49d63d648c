package payments

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

// This file has the failures that stay as they are stored, but read as unknown for a time, since a lost state may have repeated them.

// shown changes a view for a lookup or a list.
func (snd *Sender) shown(view *op.Payment) *op.Payment {
	if view.Status == op.PaymentFailed && snd.restore.DoubtsFailure(view.Ended) {
		view.Status, view.Failure = op.PaymentUnknown, errMayBeRepeated
	}
	return view
}

// ShownRows reads a page of a table, in which a payment has the status that a lookup gives it.
func (snd *Sender) ShownRows(r *op.ListRows, read func(*op.ListRows) *op.Rows) *op.Rows {
	if r.Table != op.PaymentTable || r.Brief || !snd.restore.DoubtsFailures() {
		return read(r)
	}
	unfiltered := *r
	unfiltered.Filter.Status = ""
	page := read(&unfiltered)
	if page.More {
		page.Passed = page.Last()
	}
	snd.Show(page)
	if r.Filter.Status != "" {
		page.Rows = slices.DeleteFunc(page.Rows, func(row op.Row) bool { return string(codec.Stored[op.Payment](row.Value).Status) != r.Filter.Status })
	}
	return page
}

// Show gives each of a page of payments that status.
func (snd *Sender) Show(page *op.Rows) {
	if !snd.restore.DoubtsFailures() {
		return
	}
	for i, row := range page.Rows {
		page.Rows[i].Value = codec.Marshal(snd.shown(codec.Stored[op.Payment](row.Value)))
	}
}
