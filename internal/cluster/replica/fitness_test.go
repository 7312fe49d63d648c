package replica_test

import (
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/slot"
)

// leads counts the groups that a machine leads, as another sees it.
func (c *cluster) leads(m, seenBy int) (n int) {
	for _, s := range c.settled(seenBy) {
		if s.Leader == m {
			n++
		}
	}
	return n
}

func TestAnUnfitMachineLeadsNothingUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 6, nil)
	c.allSettled()
	c.hosts[0].SetUnfit("it is blind")
	eventually(t, "the others say why", func() bool {
		return c.hosts[1].Unsettled(c.hosts[1].Status()) == "machine 0 is unfit to lead: it is blind"
	})
	eventually(t, "its leads move", func() bool { return c.leads(0, 1) == 0 })
	c.fill(0, 0, 8)
	require.Equal(t, "it is blind", c.hosts[2].Unfit(0))

	c.hosts[0].SetUnfit("")
	eventually(t, "it gets its share again", func() bool { return c.leads(0, 1) == 2 })
	c.check(0, 8)
}

// relocations is a Door that counts.
type relocations struct{ atomic.Int32 }

func (*relocations) Bypassed() bool                { return false }
func (*relocations) KeptOut(time.Duration) bool    { return false }
func (*relocations) Wait() time.Duration           { return 0 }
func (*relocations) Connections() (open, most int) { return 0, 0 }
func (*relocations) Relist()                       {}
func (*relocations) Bulletin() []byte              { return nil }
func (*relocations) Map() *slot.Map                { return nil }
func (r *relocations) Relocate()                   { r.Add(1) }

func TestAHungDiskCostsItsMachineItsLeads(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]struct {
		suffix string
		kinds  []errorfs.OpKind
		// caller is a function on the stack. If a compaction's read hangs first, the shard can still hand over.
		caller string
	}{
		"the log's flush":    {".log", []errorfs.OpKind{errorfs.OpFileSyncData}, ""},
		"the store's writes": {".sst", []errorfs.OpKind{errorfs.OpFileWrite}, ""},
		"any read":           {".sst", []errorfs.OpKind{errorfs.OpFileReadAt}, ""},
		"the shard's read":   {".sst", []errorfs.OpKind{errorfs.OpFileReadAt}, "dictionary.Step"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var victim atomic.Int32
			victim.Store(-1)
			released := make(chan struct{})
			c := newCluster(t, 3, 3, func(cfg *replica.Config) {
				smallLog(cfg)
				self := int32(cfg.Self)
				cfg.CacheBytes = 1 << 20
				cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if victim.Load() == self && strings.HasSuffix(op.Path, hang.suffix) && slices.Contains(hang.kinds, op.Kind) &&
						strings.Contains(string(debug.Stack()), hang.caller) {
						<-released
					}
					return nil
				}))
			})
			release := sync.OnceFunc(func() { close(released) })
			defer release()
			c.fill(0, 0, 300)
			c.allSettled()
			eventually(t, "a checkpoint", func() bool { return len(segments(t, c.configs[0])) == 1 })
			m := c.settled(0)[0].Leader
			other, door := (m+1)%3, new(relocations)
			c.hosts[m].Attach(door)

			victim.Store(int32(m))
			c.fill(other, 300, 400)
			c.check(other, 400)
			eventually(t, "its leads move", func() bool { return c.leads(m, other) == 0 })
			eventually(t, "the others say why", func() bool { return strings.Contains(c.hosts[other].Unfit(m), "disk has not answered") })
			require.Len(t, c.hosts[m].Status(), 3, "it still describes itself")
			if hang.caller != "" {
				require.Positive(t, door.Load(), "its peers are sent away")
				_, known := c.hosts[m].Leader(shard(0))
				require.False(t, known)
			}
			c.fill(other, 400, 420)

			release()
			eventually(t, "it leads again", func() bool { return c.leads(m, other) > 0 })
			c.check(m, 420)
		})
	}
}
