package record

import (
	"context"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// Newcomer is what became of a new user.
type Newcomer struct {
	Number int
	ID     ln.NodeID
	// Attempts are the payer's. Reason is the last refusal, of those or of the invoice, if it was not paid.
	Attempts []Call
	Reason   string
	// The rest is what the two nodes had stored at the audit.
	Payment  op.Payment
	Invoice  op.Invoice
	Channels []op.Channel
	Export   Export
}

// Onboarding is the hub's side of the new users, at the audit.
type Onboarding struct {
	// Channels has all but the scheduled ones.
	Channels []op.Channel
	Export   Export
}

// Export is a node's books, with the rows of one kind.
type Export struct {
	Rows []ledger.Entry
	books.Summary
}

// ReadExport reads the whole of a node's export.
func ReadExport(ctx context.Context, export func(context.Context, func(*ledger.Entry) error) (*books.Summary, error), kind ledger.Kind) (x Export, err error) {
	summary, err := export(ctx, func(e *ledger.Entry) error {
		if e.Kind == kind {
			x.Rows = append(x.Rows, *e)
		}
		return nil
	})
	if err == nil {
		x.Summary = *summary
	}
	return x, err
}
