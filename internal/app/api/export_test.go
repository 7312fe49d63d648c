package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestExportsTakeTurns(t *testing.T) {
	_, n := startHub(t)
	url, front := listen(t.Context(), t, n)
	export := func(ctx context.Context) bool {
		stream, err := NewClient(url, token, nil).ExportBooks(ctx, &pb.ExportBooksRequest{})
		return err == nil && stream.Receive()
	}
	require.True(t, export(t.Context()))

	turns, err := front.tokens.builtIn[0].quota.awaitTurn(t.Context(), "ExportBooks")
	require.NoError(t, err)
	require.NoError(t, turns.Acquire(t.Context(), maxTurns-1))
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.False(t, export(brief))
	turns.Release(1)
	require.True(t, export(t.Context()))
}
