package migrate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

func TestAChannelsFieldsMoveIntoItsParts(t *testing.T) {
	t.Parallel()
	type named = map[string]any
	key := keyspace.Channels + string(make([]byte, 8)) + "b"
	decode := func(stage int, closing named) *channel.Channel {
		rows := migrated(t, grouptest.Store{key: codec.Marshal(named{
			"Stage": stage, "Funding": named{}, "Closing": closing,
			"Settles": true, "NoticeUntil": 3, "Request": named{"ID": 4}, "FeeFloor": 5, "Allowed": 6,
			"Rise": named{"Bloated": 7}, "Wariness": named{"Spell": named{"Since": 8}},
		})})
		return channel.Decode(&channel.Env{Node: base.Node{Store: rows}}, 0)
	}

	c := decode(4, named{"Wanted": true, "Progress": named{"Height": 0}})
	require.True(t, c.Settles && c.Closing.Wanted)
	require.Equal(t, "3 4 5 6 7 8", fmt.Sprintf("%d %d %d %d %d %d",
		c.NoticeUntil, c.Request.ID, c.Fees.FeeFloor, c.Fees.Allowed, c.Deadlines.Rise.TooExpensive, c.Deadlines.Run.Since))
	require.Nil(t, c.Resolution, "an open channel has none")

	c = decode(5, named{"Forced": true, "Forfeited": 9, "Progress": named{"Height": 10}, "Rescan": named{"Height": 11}})
	require.True(t, c.Closing.Forced)
	require.Equal(t, "9 10 11", fmt.Sprintf("%d %d %d", c.Resolution.Forfeited, c.Progress().Height, c.Resolution.Rescan.Height))
}
