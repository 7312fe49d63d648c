package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAnUnnoticedRestoreRevivesARevokedToken(t *testing.T) {
	s := newStage(t)
	ctx, m := t.Context(), s.machine()
	token, err := m.CreateToken(ctx, &op.CreateToken{Token: op.Token{Name: "stolen", Unlimited: true}})
	require.NoError(t, err)
	refused := func() bool {
		return hasCode(errOf(m.CheckToken(ctx, &op.CheckToken{Name: token.Name, Nonce: token.Nonce})), op.Unauthenticated)
	}
	require.False(t, refused())
	backup := s.hub.Backup()
	require.NoError(t, errOf(m.RevokeToken(ctx, &op.RevokeToken{Name: token.Name})))
	require.True(t, refused())
	s.hub.Restore(backup)
	s.Heal()
	openbugs.Expect(t, "unlisted-24", refused(), "a revoked token stays revoked")
}
