package replica_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/lab/wan"
)

func TestASlowMachineSaysSoAndGivesUpItsLeads(t *testing.T) {
	t.Parallel()
	for part, prepare := range map[balance.Part]func(*replica.Config) (slowDown func()){
		balance.Disk: func(cfg *replica.Config) func() {
			var flush atomic.Int64
			cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
					time.Sleep(time.Duration(flush.Load()))
				}
				return nil
			}))
			return func() { flush.Store(int64(400 * time.Millisecond)) }
		},
		balance.Network: func(cfg *replica.Config) func() {
			lag := new(wan.Lag)
			cfg.Dial = lag.Dialer(cfg.Dial)
			return func() { lag.Set(120 * time.Millisecond) }
		},
	} {
		t.Run(string(part), func(t *testing.T) {
			t.Parallel()
			requireInACalmRun(t, "it hands its leads over", func(t *testing.T) (bool, bool) {
				var slowDown func()
				c := newCluster(t, 3, 6, func(cfg *replica.Config) {
					if cfg.Self == 0 { // which would otherwise be the adviser
						slowDown = prepare(cfg)
					}
				})
				c.allSettled()
				// A machine that is slow from its start may lose every election, and have nothing to give up.
				stalled := watchForStalls(t)
				var elected int64
				elections := func() int64 { return c.hosts[1].Meter().Elections.Load() + c.hosts[2].Meter().Elections.Load() }
				eventually(t, "it leads", func() bool {
					elected = elections()
					return c.leads(0, 1) > 0
				})
				slowDown()
				eventually(t, "the others say why, and have its leads", func() bool {
					c.fill(1, 0, 8)
					return c.hosts[2].Verdict(0).Slow == part && c.leads(0, 1) == 0
				})
				require.Contains(t, c.hosts[2].Verdict(0).Why, "on the others")
				handedOver := c.hosts[0].Meter().SlowHandovers.Load() > 0
				require.True(t, handedOver || elections() > elected, "it hands its leads over, or is voted out")
				hostStalled := stalled.Load()
				require.Zero(t, c.hosts[1].Meter().SlowHandovers.Load()+c.hosts[2].Meter().SlowHandovers.Load())
				for _, g := range c.settled(1) {
					eventually(t, "peers would try it last", func() bool {
						heirs, _ := c.hosts[g.Leader].Heirs(g.ID)
						return heirs[1] == 0
					})
				}
				c.check(1, 8)
				return handedOver, hostStalled
			})
		})
		t.Run(string(part)+" from its start", func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 6, func(cfg *replica.Config) {
				if cfg.Self == 0 {
					prepare(cfg)()
				}
			})
			c.allSettled()
			eventually(t, "the others say why, and have every lead", func() bool {
				c.fill(1, 0, 8)
				return c.hosts[2].Verdict(0).Slow == part && c.leads(0, 1) == 0
			})
			require.Zero(t, c.hosts[1].Meter().SlowHandovers.Load()+c.hosts[2].Meter().SlowHandovers.Load())
			c.check(1, 8)
		})
	}
}
