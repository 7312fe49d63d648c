package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestAMergeDuringAnExportChangesNoRow(t *testing.T) {
	onStage(t, func(s *stage) {
		m, ctx := s.machine(), s.t.Context()
		for range 12 {
			require.NoError(s.t, paid(m.Keysend(ctx, &Keysend{Key: s.Key(), Payee: s.phone.ID, Amount: 50_000})))
		}
		export := func(atFirstRow func()) (rows []ledger.Entry) {
			summary, err := m.ExportBooks(ctx, func(e *ledger.Entry) error {
				if rows = append(rows, *e); len(rows) == 1 {
					atFirstRow()
				}
				return nil
			})
			require.NoError(s.t, err)
			require.True(s.t, summary.Reconciled(), "%+v", summary)
			return rows
		}
		undisturbed := export(func() {})
		require.Equal(s.t, undisturbed, export(func() { s.hub.Merge(group.Shard(0), group.Shard(1)) }))
	})
}
