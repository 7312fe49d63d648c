package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAMachineHearsTheClustersFormatBeforeItGoesByIt(t *testing.T) {
	keysend := func(s *stage, key string) *Keysend { return &Keysend{Key: key, Payee: s.phone.ID, Amount: 1000} }
	// lagging returns a machine that is behind its cluster's format until it hears from a group.
	lagging := func(s *stage) *machine {
		m := s.machine()
		format.Activate(format.Oldest)
		m.meanwhile = func() { format.Activate(format.Newest) }
		return m
	}
	for name, check := range map[string]func(*testing.T, *stage){
		"claim": func(t *testing.T, s *stage) {
			require.NoError(t, paid(lagging(s).Keysend(t.Context(), keysend(s, op.OwnedKey("a", "k")))))
			require.True(t, hasCode(errOf(s.machine().Keysend(t.Context(), keysend(s, op.OwnedKey("b", "k")))), op.Conflict))
		},
		"retries": func(t *testing.T, s *stage) {
			require.NoError(t, errOf(lagging(s).Recover(t.Context(), &op.Recover{RetriesEnded: true})))
		},
		"history": func(t *testing.T, s *stage) {
			ctx, old := WithoutHistory(t.Context()), s.hub.Backup()
			require.NoError(t, paid(s.machine().Keysend(ctx, keysend(s, "k"))))
			s.hub.RollBack(old)
			s.hub.Recover()
			s.wait(2 * time.Hour)
			p, err := lagging(s).Keysend(ctx, keysend(s, "k"))
			require.True(t, hasCode(err, op.OutcomeUnknown), "%v %+v", err, p)
		},
	} {
		t.Run(name, func(t *testing.T) { rig.InOwnProcess(t, func() { onStage(t, func(s *stage) { check(s.t, s) }) }) })
	}
}
