package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// lateMail reads a hub whose shards hear nothing from each other until all have given their balances.
type lateMail struct{ *network }

func (s lateMail) Ask(to group.Index, request op.Request) (any, error) {
	call := s.hub.Groups[to].Call(request)
	for s.Advance(time.Millisecond); call.Answer == nil; {
		s.Advance(100 * time.Millisecond)
	}
	return call.Answer, nil
}

func (s lateMail) AskShards(request op.Request) (answers []any, _ error) {
	if _, ok := request.(*op.GetTransit); ok {
		s.hub.Mail.Drop = nil
	}
	for i := range s.hub.Shards {
		answer, _ := s.Ask(group.Shard(i), request)
		answers = append(answers, answer)
	}
	return answers, nil
}

func TestAnExportReconcilesWhileOnlySomePartsArePaid(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	for _, from := range []*rig.Node{w.hub, w.phone.Node} {
		for _, peer := range w.out {
			w.routes.Graph.SetRoom(peer.Far.ID, 3*small)
		}
		b := w.holdInvoice(4 * small)
		call := b.begin(from)
		w.Advance(time.Second)
		w.out[0].Far.Out.Hold()
		w.hub.Mail.Drop = func(_, _ group.Index, _ any) bool { return true }
		rig.Ask[op.Invoice](w.payee, &op.SettleInvoice{Preimage: b.preimage})
		w.Advance(time.Second)
		for range 2 { // with the first preimage in the mail, and after it has arrived
			summary, err := books.Export(lateMail{w}, func(*ledger.Entry) error { return nil })
			require.NoError(t, err)
			require.True(t, summary.Reconciled(), "%s: %+v", from.Name, summary)
		}
		require.Positive(t, w.out[0].View().HTLCs)
		require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](w.World, call).Status)
		w.out[0].Far.Out.Release()
		w.settle()
	}
}
