package forwards

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// lastEpoch is a store with that one row.
type lastEpoch struct {
	group.Store
	Epoch
}

func (s lastEpoch) Get([]byte) []byte { return codec.Marshal(&s.Epoch) }

func TestOnlyALoneHubsBecomingAClusterExcusesANewEpoch(t *testing.T) {
	lone := lastEpoch{Epoch: Epoch{Signs: 77, Alone: true}}
	require.True(t, Epoch{Signs: 1}.continues(lone))
	require.False(t, Epoch{Signs: 1, Rollbacks: 1}.continues(lone))
	require.False(t, Epoch{Signs: 78, Alone: true}.continues(lone))
	require.False(t, Epoch{Signs: 2}.continues(lastEpoch{Epoch: Epoch{Signs: 1}}))
}
