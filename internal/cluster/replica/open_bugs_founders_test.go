package replica_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// These hosts remember nothing, as after a reboot.
func TestOpenBugDrainedFoundersThatAreRestoredBecomeASecondHub(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, nil)
	backups := c.replaceFounders()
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
