package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPreimageIsNotCopiedWhileItsPayerMayLeaveItUnsigned(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	rig.Ask[op.Done](w.payer.Node, &op.SetForeground{Foreground: true})
	w.payer.Pay(w.payee, 5_000_000).Succeeds()
	for range 3 {
		w.Advance(2 * time.Second)
		w.Mine(1)
	}
	require.Equal(t, 1, w.payer.Far.View().HTLCs)
	require.Empty(t, w.payee.Far.Shard().Keys(keyspace.PaidParts))
	w.Mine(12)
	require.Len(t, w.payee.Far.Shard().Keys(keyspace.PaidParts), 1, "but that wait is bounded")
}
