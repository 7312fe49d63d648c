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

func TestOpenBugARevocationMissesASpliceThatHasNoOutflow(t *testing.T) {
	s := newStage(t)
	ctx, m := t.Context(), s.machine()
	token, err := m.CreateToken(ctx, &op.CreateToken{Token: op.Token{Name: "stolen", Unlimited: true}})
	require.NoError(t, err)
	s.phone.Wire.Cut()
	s.Run()
	// This is all that 0.5.0 stored for the call of a token with no limit.
	require.NoError(t, errOf(m.BeginCall(ctx, &op.BeginCall{Nonce: token.Nonce, Record: op.AuditRecord{ID: 1, At: token.Created, Token: token.Name}})))
	splice, err := m.RequestSplice(ctx, &op.RequestSplice{Key: "k", Channel: s.phone.Far.Alias, Amount: -20_000})
	require.NoError(t, err)
	require.Equal(t, op.SpliceQueued, splice.Status)
	revoked, err := m.RevokeToken(ctx, &op.RevokeToken{Name: token.Name})
	require.NoError(t, err)
	openbugs.Expect(t, "unlisted-24", len(revoked.Cancelled) == 1, "a revocation cancels the token's queued splices")
}
