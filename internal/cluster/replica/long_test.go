package replica_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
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
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				_, err := c.hosts[before.Leader].Call(ctx, shard(0), &put{[]byte("key"), make([]byte, size)})
				<-watched
				// Each election sends the record anew, so only a run with none can be held to a time.
				held := !slices.ContainsFunc(c.hosts, func(h *replica.Host) bool { return h.Status()[0].Term > before.Term })
				if held {
					require.NoError(t, err)
				}
				return held, stalled.Load()
			})
		})
	}
}

// throttled is narrow while its machine is the slow one.
type throttled struct {
	narrow
	slow func() bool
}

func (c throttled) Write(b []byte) (int, error) {
	if c.slow() {
		return c.narrow.Write(b)
	}
	return c.Conn.Write(b)
}

func TestASlowLeaderWhoseEveryRecordIsLongLosesItsLead(t *testing.T) {
	t.Parallel()
	var slow [3]atomic.Bool
	c := newCluster(t, 3, 1, func(cfg *replica.Config) {
		dial, self := cfg.Dial, cfg.Self
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return throttled{narrow{conn, 2e5}, slow[self].Load}, err
		}
	})
	c.allSettled()
	leader := c.settled(0)[0].Leader
	slow[leader].Store(true)
	replaced := func() bool {
		now, ok := c.hosts[(leader+1)%3].Leader(shard(0))
		return ok && now != leader
	}
	for n := range 20 { // They would take over two minutes to cross.
		last := c.hosts[leader].Status()[0].Last
		c.hosts[leader].Submit(shard(0), &group.Message{Body: &put{number(n), make([]byte, 1400<<10)}})
		eventually(t, "it is a record of its own", func() bool { return replaced() || c.hosts[leader].Status()[0].Last > last })
	}
	eventually(t, "another machine leads", replaced)
}

func TestARunOfLongRecordsIsCommittedThoughEveryLinkIsSlow(t *testing.T) {
	t.Parallel()
	c := onNarrowLinks(t, 1e6)
	for n := range 4 {
		call(t, c.hosts[0], shard(0), &put{number(n), make([]byte, 2<<20)})
	}
}
