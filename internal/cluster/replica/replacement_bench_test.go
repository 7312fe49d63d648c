package replica_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/lab/wan"
)

var historyMB = flag.Int("history-mb", 100, "how much penalty history each machine has in BenchmarkReplacement")

// stock gives a stopped machine the rows of 48,000 channels, and their penalty history at about 32 bytes a row.
func (c *cluster) stock(m int) {
	const channels = 48_000
	db, err := store.Open(vfs.Default, filepath.Join(c.configs[m].Dir, "state"), 128<<20)
	require.NoError(c.t, err)
	random, state, past := rand.NewChaCha8([32]byte{}), make([]byte, 2600), make([]byte, 22)
	for index := range uint64(c.groups) {
		g, mark := db.Group(index)
		for _, prefix := range []string{keyspace.PenaltyHistory, keyspace.Channels} {
			value, rows := state, 1
			if prefix == keyspace.PenaltyHistory {
				value, rows = past, *historyMB*1e6/32/channels
			}
			draft := store.NewDraft(g)
			for alias := range uint64(channels / c.groups) {
				for number := range uint64(rows) {
					_, _ = random.Read(value)
					draft.Put(append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(prefix), alias), number), 2), value)
				}
			}
			require.NoError(c.t, g.Apply(draft.Seal()))
			require.NoError(c.t, g.Freeze(mark).Save())
		}
	}
	require.NoError(c.t, db.Sync())
	require.NoError(c.t, db.Close())
}

// BenchmarkReplacement times a machine that starts on an empty disk, 30 ms from the two others, while one caller writes.
func BenchmarkReplacement(b *testing.B) {
	var lag wan.Lag
	c := newCluster(b, 3, 48, func(cfg *replica.Config) { cfg.Dial = lag.Dialer(cfg.Dial) })
	c.fill(0, 0, 1)
	c.allSettled()
	for _, h := range c.hosts {
		require.NoError(b, h.Checkpoint())
	}
	var work sync.WaitGroup
	for m := range c.hosts {
		if c.stop(m); m < 2 {
			work.Go(func() { c.stock(m) })
		}
	}
	work.Wait()
	c.wipe(2)
	lag.Set(15 * time.Millisecond)
	began := time.Now()
	for m := range c.hosts {
		c.start(m)
	}
	var done atomic.Bool
	var latencies []time.Duration
	work.Go(func() {
		c.fill(0, 0, 1)
		for n := 0; ; n++ {
			at := time.Now()
			call(b, c.hosts[0], shard(n%c.groups), &put{number(n), half})
			if latencies = append(latencies, time.Since(at)); done.Load() {
				return
			}
		}
	})
	until := func(unit string, waits func(core.Status) bool) {
		for all := c.hosts[2].Status(); len(all) < c.groups || slices.ContainsFunc(all, waits); all = c.hosts[2].Status() {
			time.Sleep(20 * time.Millisecond)
		}
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	until("s-to-vote", func(s core.Status) bool { return s.Role == core.Waiting || s.Role == core.Copying })
	until("s-to-complete", func(s core.Status) bool { return s.LacksHistory })
	done.Store(true)
	work.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "write-p99-ms")
}
