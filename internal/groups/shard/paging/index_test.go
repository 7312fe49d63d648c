package paging_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/paging"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
)

func open(store group.Store) *paging.Index {
	return paging.Open(store, func(ln.NodeID, *channel.Summary) {})
}

func randomPeer(source *rand.ChaCha8, channels int) (id ln.NodeID, r *paging.Record) {
	random, r := rand.New(source), new(paging.Record)
	_, _ = source.Read(id[:])
	for range channels {
		s := channel.Summary{
			Alias: ln.ShardAlias(0, random.Uint64()), Fundings: make([]wire.OutPoint, 1), Height: 100 + random.Int32N(100), ConfirmedAt: random.Int32N(100),
			Local: ln.Msat(random.IntN(50)), Spendable: ln.Msat(random.IntN(50)), Receivable: ln.Msat(random.IntN(50)),
		}
		_, _ = source.Read(s.Fundings[0].Hash[:])
		r.Channels = append(r.Channels, s)
	}
	return id, r
}

func evict(x *paging.Index, id ln.NodeID, r *paging.Record) bool {
	return x.Evict(id, r, make([]recovery.Memo, len(r.Channels)))
}

func TestTheIndexAgreesWithAWalkOfAllRecords(t *testing.T) {
	source, store, model := rand.NewChaCha8([32]byte{}), grouptest.Store{}, map[ln.NodeID]*paging.Record{}
	random, x := rand.New(source), open(store)
	var outPoints []wire.OutPoint
	var loaded []ln.ShortID
	for step := range 1000 {
		id, r := randomPeer(source, 1+random.IntN(3))
		require.True(t, evict(x, id, r))
		model[id], outPoints = r, append(outPoints, r.Channels[0].Fundings[0])
		if step%50 == 0 {
			x = open(store)
		}

		spent := outPoints[max(0, len(outPoints)-1-random.IntN(60))]
		b := &chain.Block{Txs: []*chain.Tx{{MsgTx: &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: spent}}}}}}
		b.Height = 90 + random.Int32N(20)
		concerned := x.Concerned(b)
		var totals op.Totals
		var aliases []ln.ShortID
		for id, r := range maps.Clone(model) {
			due := slices.ContainsFunc(r.Channels, func(s channel.Summary) bool {
				return s.Fundings[0] == spent || s.Height <= b.Height || b.Height <= s.ConfirmedAt
			})
			require.Equal(t, due, slices.Contains(concerned, id))
			require.Equal(t, r.Channels, x.Record(id).Channels)
			if due {
				for _, stub := range x.Take(id, r) {
					loaded = append(loaded, stub.Alias)
				}
				require.Nil(t, x.Record(id))
				delete(model, id)
				continue
			}
			for _, s := range r.Channels {
				totals.Count(&op.Channel{Status: op.ChannelOpen, Local: s.Local, Spendable: s.Spendable, Receivable: s.Receivable})
				aliases = append(aliases, s.Alias)
				require.Equal(t, id, x.Find(s.Alias).Peer)
			}
		}
		require.Equal(t, totals, x.Totals())
		var listed []ln.ShortID
		for stub := range x.From(0) {
			listed = append(listed, stub.Alias)
		}
		slices.Sort(aliases)
		require.Equal(t, aliases, listed)
	}
	slices.Sort(loaded)
	require.Equal(t, loaded, paging.Loaded(store))
}

func TestOfTwoPeersThatClaimOneOutPointOnlyOneIsEvicted(t *testing.T) {
	source, x := rand.NewChaCha8([32]byte{}), open(grouptest.Store{})
	first, a := randomPeer(source, 1)
	second, b := randomPeer(source, 2)
	b.Channels[1].Fundings = a.Channels[0].Fundings
	require.True(t, evict(x, first, a))
	require.False(t, evict(x, second, b))
	require.Equal(t, 1, x.Len())
	require.Equal(t, first, x.FundedBy(a.Channels[0].Fundings[0]).Peer)
}

func TestAnEvictedChannelTakesUnder300Bytes(t *testing.T) {
	const channels = 20_000
	source, store := rand.NewChaCha8([32]byte{}), grouptest.Store{}
	x := open(store)
	for range channels {
		id, r := randomPeer(source, 1)
		evict(x, id, r)
	}
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heap()
	x = open(store)
	each := (heap() - before) / x.Len()
	t.Log(each, "bytes")
	require.Less(t, each, 300)
}

// BenchmarkOpen times what evicted channels add to a failover, for one of 48 shards that have a million in all.
func BenchmarkOpen(b *testing.B) {
	const channels = 1_000_000 / 48
	db, err := store.Open(vfs.Default, b.TempDir(), 1<<20) // too small to cache them
	require.NoError(b, err)
	defer func() { require.NoError(b, db.Close()) }()
	g, _ := db.Group(1)
	source, draft := rand.NewChaCha8([32]byte{}), store.NewDraft(g)
	x := open(draft)
	for range channels {
		id, r := randomPeer(source, 1)
		evict(x, id, r)
	}
	require.NoError(b, g.Apply(draft.Seal()))
	checkpoint := g.Freeze([]byte{1})
	require.NoError(b, errors.Join(checkpoint.Save(), db.Sync()))
	checkpoint.Release()
	b.ReportAllocs()
	for b.Loop() {
		require.Equal(b, channels, open(store.NewDraft(g)).Len())
	}
}
