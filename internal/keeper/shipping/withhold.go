package shipping

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

// A vault that has lost entries may have lost a restore. The user may then have repeated, on that device, a withdrawal that
// was waiting here. No peer can witness that, so the wallet gives such a withdrawal up before the vault is written to.

// withholding is the control group's part in that. The Shipper's lock guards it.
type withholding struct {
	// waitingAfter is set until the wallet is asked. It is the last of its records that a successor would have.
	waitingAfter *uint64
	asked        *recovery.Unacknowledged
}

// doubtWallet takes the head that has shown the loss.
func (s *Shipper) doubtWallet(h *head) {
	g := s.gates[group.Control]
	g.waitingAfter = new(g.journal.acked.Seq)
	if h.Claim == s.cfg.Claim.ID {
		*g.waitingAfter = max(*g.waitingAfter, h.Positions[group.Control].Seq)
	}
	s.poke(group.Control)
}

// askWallet puts the question before a Step's events. It leaves out what this run has been asked for just now, which nobody has had the time to repeat.
func (g *gate) askWallet(events []any) []any {
	if g.waitingAfter == nil {
		return events
	}
	var through uint64
	for _, i := range g.shipper.queue {
		if i.group == g.Self() && g.Now().Sub(i.made).Abs() >= Patience {
			through = max(through, i.at.Seq)
		}
	}
	g.asked, g.waitingAfter = &recovery.Unacknowledged{Waiting: g.journal.broadcasts(*g.waitingAfter+1, through)}, nil
	g.storeFirst()
	return slices.Insert(events, 0, any(g.asked))
}

// dropWithheld keeps in the broadcasts that the wallet has given up, and corrects the answers that name them.
func (g *gate) dropWithheld() {
	if g.asked == nil {
		return
	}
	withheld := g.asked.Withheld
	g.asked = nil
	g.held = slices.DeleteFunc(g.held, func(e effect) bool { return e.txid != nil && slices.Contains(withheld, chainhash.Hash(e.txid)) })
	for i, e := range g.held {
		if made, ok := e.answer.(*op.Withdrawn); ok && slices.Contains(withheld, made.TxID) {
			g.held[i].answer = op.ErrWithheld
		}
	}
}
