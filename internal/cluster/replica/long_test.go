package replica_test

import (
	"context"
	"net"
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

// The record takes 7 s to cross, and an election would discard it every time.
func TestAShorterRecordOnASlowerLinkIsCommitted(t *testing.T) {
	t.Parallel()
	c := onNarrowLinks(t, 2e5)
	leader := c.settled(0)[0].Leader
	call(t, c.hosts[leader], shard(0), &put{[]byte("key"), make([]byte, 1400<<10)})
}
