package replica_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugDrainedFoundersThatAreRestoredBecomeASecondHub(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	c.fill(0, 0, 1)
	c.allSettled()
	backups := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for m, backup := range backups {
		c.stop(m)
		require.NoError(t, os.CopyFS(backup, os.DirFS(c.configs[m].Dir)))
		c.start(m)
		c.allSettled()
	}
	for range 3 {
		c.add(1)
	}
	for m := range backups {
		require.NoError(t, c.hosts[2].DrainMember(t.Context(), m))
	}
	c.even(5)
	c.fill(3, 1, 2)
	for m := range backups {
		c.stop(m)
	}
	time.Sleep(20 * time.Second) // twice as long as the others go on dialling them
	for m, backup := range backups {
		c.configs[m].Dir = backup
		c.start(m)
	}
	found := call(t, c.hosts[0], shard(0), &get{Key: number(1)})
	openbugs.Expect(t, "heirs-2", len(found) > 0, "no machine answers from the old records")
}
