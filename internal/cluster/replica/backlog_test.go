// These move hundreds of megabytes, which under the race detector takes many gigabytes.
//go:build !race

package replica_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

func TestAMachineWhoseCheckpointLagsStopsLogging(t *testing.T) {
	const segment, written = 4 << 20, 160 << 20
	adjust, hang, release := hanging(func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") })
	defer release()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) {
		adjust(cfg)
		cfg.SegmentBytes = segment
	})
	c.allSettled()
	hang()
	value := make([]byte, 1<<20)
	for range written / len(value) {
		call(t, c.hosts[1], shard(0), &put{[]byte("key"), value})
	}
	require.Less(t, c.hosts[0].Logged(), int64(written/2))
	release()
	c.even(0)
}

// An earlier release could leave one in every log.
func TestARecordOfAnySizeIsCommitted(t *testing.T) {
	c := newCluster(t, 3, 1, nil)
	c.allSettled()
	leader := c.settled(0)[0].Leader
	call(t, c.hosts[leader], shard(0), &put{[]byte("key"), make([]byte, 129<<20)})
	c.fill(leader, 0, 1)
}
