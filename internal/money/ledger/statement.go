package ledger

import "harborlane.example/spliced/internal/base/ln"

// Statement sets what a node has earned against what it has paid to miners and other nodes. Its own payments, receipts, deposits
// and withdrawals only move its capital, so they count by their fees alone.
type Statement struct {
	// The income.
	ForwardingFees, OpeningFees, CapacitySales ln.Msat
	// The fees on chain. FundingFees also has those of CPFP children.
	FundingFees, SpliceFees, SettlementFees, CloseFees, WithdrawalFees ln.Msat
	// LightningFees went to other nodes, for routing or for capacity.
	LightningFees ln.Msat
	// Losses are net of gains.
	Losses ln.Msat

	Forwards  int64
	Forwarded ln.Msat
}

// Add enters one line of the books.
func (s *Statement) Add(e *Entry) {
	fees := &s.FundingFees
	switch e.Kind {
	case Forwarding:
		s.ForwardingFees, s.Forwards, s.Forwarded = s.ForwardingFees+e.Amount, s.Forwards+e.Forwards, s.Forwarded+e.Forwarded
	case OpeningFee:
		s.OpeningFees += e.Amount
	case Loss, Gain:
		s.Losses -= e.Amount
	case Splice:
		fees, s.CapacitySales, s.LightningFees = &s.SpliceFees, s.CapacitySales+max(0, e.Price), s.LightningFees+max(0, -e.Price)
	case SettlementFee:
		fees = &s.SettlementFees
	case Close, Sweep:
		fees = &s.CloseFees
	case Withdrawal, Unknown:
		fees = &s.WithdrawalFees
	case Payment, Receipt, PrunedPayments, PrunedReceipts:
		fees = &s.LightningFees
	}
	*fees += e.Fee
}

// Income is all that was earned.
func (s *Statement) Income() ln.Msat { return s.ForwardingFees + s.OpeningFees + s.CapacitySales }

// ChainFees is all that went to miners.
func (s *Statement) ChainFees() ln.Msat {
	return s.FundingFees + s.SpliceFees + s.SettlementFees + s.CloseFees + s.WithdrawalFees
}

// Net is the profit, or if negative the loss.
func (s *Statement) Net() ln.Msat { return s.Income() - s.ChainFees() - s.LightningFees - s.Losses }
