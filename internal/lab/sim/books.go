package sim

import (
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/money/ledger"
)

// Ask implements books.Source.
func (n *node) Ask(to group.Index, request op.Request) (any, error) {
	answer := n.try(to, request)
	if refusal, ok := answer.(*op.Error); ok {
		return nil, refusal
	}
	return answer, nil
}

// AskShards implements books.Source.
func (n *node) AskShards(request op.Request) (answers []any, err error) {
	owners := n.slots.Owners()
	if feed.ReadsSums(request) {
		owners = append(owners, n.emptied()...)
	}
	answers = make([]any, slices.Max(owners))
	for i := 0; i < len(owners) && err == nil; i++ {
		answers[owners[i]-group.Shard(0)], err = n.Ask(owners[i], request)
	}
	return answers, err
}

// export tries again for as long as a real node does, while its wallet and a shard are at different blocks.
func (n *node) export(write func(*ledger.Entry) error) (summary *books.Summary) {
	n.await(time.Minute, "an export must answer", func() string {
		var err error
		if summary, err = books.Export(n, write); errors.Is(err, books.ErrApart) {
			return err.Error()
		}
		n.must(err)
		return ""
	})
	return summary
}

// checkExports holds each honest node's export to its balances, and a sound one's also to what it was given.
func (w *world) checkExports() {
	for _, n := range where(w.nodes, func(n *node) bool { return n.honest() && !n.gone }) {
		var deposits, halves ledger.Sums
		summary := n.export(func(e *ledger.Entry) error {
			n.checkNoPossibleLoss(e)
			switch e.Kind {
			case ledger.Unknown:
				if n.sound() {
					w.fail("%v exports %+v", n, *e)
				}
				if e.Reference == "" {
					halves.Add(e.Sums)
				}
			case ledger.Deposit:
				deposits.Add(e.Sums)
			case ledger.Loss:
				w.count("losses exported")
			}
			return nil
		})
		if lossy := n == w.hub && w.corner.lossy && n.amnesiac; !lossy && halves.Channels != 0 {
			w.fail("%v exports %d msat as halves of payments, though no shard has lost any", n, halves.Channels)
		}
		if !summary.Reconciled() || n.sound() && deposits.Amount != n.deposited.Msat() {
			w.fail("%v was given %d sat, and exports deposits of %d msat and %+v", n, n.deposited, deposits.Amount, *summary)
		}
	}
}
