package channel_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// BenchmarkLoad times what a new leader does first, on records that are in memory as after a failover,
// and in pebble as after a restart. Half of each channel's payments are settled and not yet committed.
func BenchmarkLoad(b *testing.B) {
	const channels = 20_000
	for _, htlcs := range []int{0, 4, 40} {
		db, err := store.Open(vfs.Default, b.TempDir(), 64<<20)
		require.NoError(b, err)
		g, _ := db.Group(1)
		require.NoError(b, g.Apply(copies(busyChannel(b, htlcs), store.NewDraft(g), channels)))
		load := func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				env := &channel.Env{Node: base.Node{Trust: new(recovery.Trust), Store: store.NewDraft(g)}}
				for alias := range ln.ShortID(channels) {
					require.NotNil(b, channel.Decode(env, alias))
				}
			}
		}
		b.Run(fmt.Sprintf("%d HTLCs/failover", htlcs), load)
		checkpoint := g.Freeze([]byte{1})
		require.NoError(b, checkpoint.Save())
		require.NoError(b, db.Sync())
		checkpoint.Release()
		b.Run(fmt.Sprintf("%d HTLCs/restart", htlcs), load)
		require.NoError(b, db.Close())
	}
}

// busyChannel returns a hub's end of a channel that has had a few hundred commitments.
func busyChannel(b *testing.B, htlcs int) *rig.End {
	w, _, phones := rig.Star(b, 1, 2, rig.Options{})
	for range 130 {
		phones[0].Pay(phones[1], some/10).Succeeds()
	}
	var held []*rig.Payment
	for range htlcs {
		held = append(held, phones[0].Hold(phones[1], some/10))
	}
	w.Run()
	phones[0].Out.Hold()
	for _, p := range held[:htlcs/2] {
		p.Settle()
	}
	w.Run()
	require.Equal(b, htlcs, phones[0].Far.View().HTLCs)
	return phones[0].Far
}

// copies returns a record that holds the channel under many aliases.
func copies(e *rig.End, d *store.Draft, n uint64) []byte {
	prefix := binary.BigEndian.AppendUint64([]byte{'c'}, uint64(e.Alias))
	for _, name := range e.Shard().Keys(string(prefix)) {
		key, value := []byte(name), e.Shard().Committed(name)
		for alias := range n {
			binary.BigEndian.PutUint64(key[1:], alias)
			d.Create(key, value)
		}
	}
	return d.Seal()
}
