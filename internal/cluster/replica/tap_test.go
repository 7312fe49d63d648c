package replica_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

func TestARestartShowsATapAllThatItHasNotFlushed(t *testing.T) {
	t.Parallel()
	const values = 200
	for _, machines := range []int{1, 3} {
		var mu sync.Mutex
		var shown []byte
		flushed := map[byte]bool{}
		tap := core.Tap{Key: 'k', Take: func(_ replica.GroupID, value []byte) {
			mu.Lock()
			defer mu.Unlock()
			shown = append(shown, value[0])
		}, Flush: func() {
			mu.Lock()
			defer mu.Unlock()
			for _, value := range shown {
				flushed[value] = true
			}
		}}
		c := newCluster(t, machines, 1, func(cfg *replica.Config) {
			if cfg.Self == 0 {
				cfg.Tap = tap
			}
		})
		c.allSettled()
		saved := make(chan error, 1)
		for value := range byte(values) {
			if value == values/2 {
				go func() { saved <- c.hosts[0].Checkpoint() }()
			}
			call(t, c.hosts[0], shard(0), &put{[]byte{'k'}, []byte{value}})
		}
		require.NoError(t, <-saved)
		eventually(t, "it has been shown the last", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return len(shown) > 0 && shown[len(shown)-1] == values-1
		})
		c.stop(0)
		shown = nil
		c.start(0)
		eventually(t, "none is lost", func() bool {
			tap.Flush()
			mu.Lock()
			defer mu.Unlock()
			return len(flushed) == values
		})
	}
}
