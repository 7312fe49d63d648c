package replica_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
)

// narrow carries about so many bytes a second.
type narrow struct {
	net.Conn
	rate int
}

func (n narrow) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(n.rate))
	return n.Conn.Write(b)
}

func onNarrowLinks(t *testing.T, rate int) *cluster {
	c := newCluster(t, 3, 1, func(cfg *replica.Config) {
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return narrow{conn, rate}, err
		}
	})
	c.allSettled()
	return c
}

func TestARecordThatTakesLongerToSendThanAnElectionIsCommitted(t *testing.T) {
	c := onNarrowLinks(t, 3e6)
	leader := c.settled(0)[0].Leader
	call(t, c.hosts[leader], shard(0), &put{[]byte("key"), make([]byte, 6<<20)})
}

// Each record takes 7 s to cross.
func TestAShorterRecordOnASlowerLinkIsCommitted(t *testing.T) {
	t.Parallel()
	for size, rate := range map[int]int{3500 << 10: 5e5, 1400 << 10: 2e5, 1000 << 10: 1.4e5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			requireInACalmRun(t, "a record on its way causes no election", func(t *testing.T) (bool, bool) {
				c := onNarrowLinks(t, rate)
				c.allSettled()
				stalled, before := watchForStalls(t), c.settled(0)[0]
				watched := time.After(20 * time.Second)
				call(t, c.hosts[before.Leader], shard(0), &put{[]byte("key"), make([]byte, size)})
				<-watched
				return !slices.ContainsFunc(c.hosts, func(h *replica.Host) bool { return h.Status()[0].Term > before.Term }), stalled.Load()
			})
		})
	}
}
