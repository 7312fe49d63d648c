package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
)

func TestARevocationStopsASpliceThatIsStillOnItsWay(t *testing.T) {
	revokeDuringASplice(t, func(ctx context.Context, _ *stage) context.Context { return ctx })
}

func TestASpliceCannotOutliveARevocationByGuessingItsAttemptToken(t *testing.T) {
	revokeDuringASplice(t, func(ctx context.Context, s *stage) context.Context {
		return refusal.WithAttempt(ctx, uint64(s.Now().Unix()))
	})
}

func revokeDuringASplice(t *testing.T, thiefs func(context.Context, *stage) context.Context) {
	onStage(t, func(s *stage) {
		ctx, admin, thief := s.t.Context(), s.machine(), s.machine()
		token, err := admin.CreateToken(ctx, &op.CreateToken{Token: op.Token{Name: "stolen", Unlimited: true}})
		require.NoError(t, err)
		request := &op.RequestSplice{Key: op.OwnedKey("stolen", "k"), Channel: s.phone.Far.Alias, Amount: -20_000}
		_, err = thief.BeginCall(ctx, &op.BeginCall{
			Nonce: token.Nonce, Record: op.AuditRecord{ID: 1, At: token.Created, Token: "stolen", Charge: []byte{1}},
			Outflow: &op.Outflow{Key: request.Key, Channel: request.Channel.String()},
		})
		require.NoError(t, err)
		thief.meanwhile = func() { require.NoError(t, errOf(admin.RevokeToken(ctx, &op.RevokeToken{Name: "stolen"}))) }
		require.Error(t, errOf(thief.RequestSplice(thiefs(ctx, s), request)))
		made, err := admin.ListSplices(ctx, &op.ListSplices{Channel: request.Channel})
		require.NoError(t, err)
		require.Empty(t, made)
		require.True(t, hasCode(errOf(admin.RequestSplice(ctx, &op.RequestSplice{Key: "k", Channel: request.Channel, Amount: request.Amount})), op.Conflict))
		require.NoError(t, errOf(admin.RequestSplice(ctx, &op.RequestSplice{Key: "k", Channel: request.Channel, Amount: request.Amount - 1})))
	})
}
