package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func TestAStateThatNoNodeCouldRunOnShowsItsHole(t *testing.T) {
	ring, whole := keys.NewRing([32]byte{1}), grouptest.Store{keyspace.Version: {1}}
	require.False(t, showsHole(whole, whole, ring))
	require.True(t, showsHole(grouptest.Store{}, whole, ring))
	require.True(t, showsHole(whole, grouptest.Store{}, ring))

	partOfAChannel := grouptest.Store{keyspace.Version: {1}, keyspace.Channels + "an aliasb": {0xa0}}
	require.True(t, showsHole(whole, partOfAChannel, ring))
}
