package liquidity

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// Only a close of a note's own funding proves the debt to a restored hub. So a payee holds one for each funding that its channel
// could close on, and shows them again for new ones whenever those change.

// allNotes lists a note and its others, as far as an honest peer can have them.
func allNotes(first *lnwire.DebtNote, others []lnwire.DebtNote) []lnwire.DebtNote {
	return append([]lnwire.DebtNote{*first}, others[:min(len(others), splicing.MaxDebtNotes-1)]...)
}

// uncovered returns the first of some NoteFundings that needs a new note, or zero. The likeliest must come first, for a hub that reads only one.
func uncovered(fundings []wire.OutPoint, notes []lnwire.DebtNote) wire.OutPoint {
	for i, funding := range fundings {
		if at := slices.IndexFunc(notes, func(n lnwire.DebtNote) bool { return n.Funding == funding }); at < 0 || i == 0 && at > 0 {
			return funding
		}
	}
	return wire.OutPoint{}
}

func (s *Seller) notesFor(payee ln.NodeID, hash ln.Hash) []lnwire.DebtNote {
	for _, e := range s.shard.ChannelsOf(payee) {
		if notes := e.Splicer.DebtNotes(hash); notes != nil {
			return notes
		}
	}
	return nil
}

// readNotes looks for a push that a restore has made us forget. Its payer pays only if it has been delivered, or is owed again.
func (s *Seller) readNotes(from ln.NodeID, m *lnwire.ArrivalAnswer) {
	paid, shown := m.Note.IsReceipt(), allNotes(m.Note, m.Others)
	for i := range shown {
		paid = s.takeNote(from, m.Hash, &shown[i]) || paid
	}
	if paid && m.Preimage != nil {
		s.shard.CollectPush(from, m)
	}
	outdated := func(e *channel.Channel) bool {
		return e.Splicer.Owes(m.Hash) && uncovered(e.Splicer.NoteFundings(m.Hash), shown) != wire.OutPoint{}
	}
	if slices.ContainsFunc(s.shard.ChannelsOf(from), outdated) {
		s.sendResult(from, m.ArrivalID, true)
	}
}

// takeNote reports whether a note was news.
func (s *Seller) takeNote(from ln.NodeID, hash ln.Hash, n *lnwire.DebtNote) bool {
	for _, e := range s.shard.ChannelsOf(from) {
		if channel.HasForgottenPush(e, hash, n) {
			s.log.Warn("a peer shows a debt that the backup lacks; it is paid if the channel closes on that funding",
				"channel", e.Alias, "hash", hash, "owed_sat", n.Amount, "funding", n.Funding)
			s.shard.TakeDebtNote(e.Alias, hash, n)
			return true
		}
	}
	late := s.shard.TakeLateNote(from, hash, n)
	if late {
		s.log.Warn("a peer shows a debt that the backup lacks, of a closed channel; it is paid by a new one", "hash", hash, "owed_sat", n.Amount)
	}
	return late
}
