package replica_test

import (
	"context"
	"net"
	"testing"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/lab/openbugs"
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

// The record takes 7 s to cross. A slow host only makes an election likelier.
func TestOpenBugAShorterRecordOnASlowerLinkCausesAnElection(t *testing.T) {
	t.Parallel()
	c := onNarrowLinks(t, 5e5)
	before := c.settled(0)[0]
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go func() { _, _ = c.hosts[before.Leader].Call(ctx, shard(0), &put{[]byte("key"), make([]byte, 3500<<10)}) }()
	elected := false
	for ; !elected && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for _, h := range c.hosts {
			elected = elected || h.Status()[0].Term > before.Term
		}
	}
	openbugs.Expect(t, "flakes-4", !elected, "a record on its way causes no election")
}
