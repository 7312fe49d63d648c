package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// overtaken gives a wallet's balance as it was before a reorg, for the first few times that it is asked.
type overtaken struct {
	source
	times int
}

func (s *overtaken) Ask(to group.Index, request op.Request) (any, error) {
	answer, err := s.source.Ask(to, request)
	if wallet, ok := answer.(*op.WalletBooks); ok && s.times > 0 {
		s.times--
		return &op.WalletBooks{Height: wallet.Height, Held: wallet.Held + rig.Coin}, err
	}
	return answer, err
}

func TestAWalletThatChangesUnderTheExportIsReadAgain(t *testing.T) {
	h := newHarbor(t, 1)
	want := h.export(h.hub).entries
	for times, reconciles := range map[int]bool{1: true, 1000: false} {
		var got []ledger.Entry
		summary, err := books.Export(&overtaken{source{h.hub, h.World}, times}, func(e *ledger.Entry) error {
			got = append(got, *e)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.Equal(t, reconciles, summary.Reconciled(), "a difference that lasts is reported")
	}
}
