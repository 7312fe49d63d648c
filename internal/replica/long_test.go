package replica_test

import (
	"context"
	"net"
	"testing"
	"time"

	"harborlane.example/spliced/internal/replica"
)

// narrow carries about 3 MB a second.
type narrow struct{ net.Conn }

func (n narrow) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Second / 3e6)
	return n.Conn.Write(b)
}

func TestARecordThatTakesLongerToSendThanAnElectionIsCommitted(t *testing.T) {
	c := newCluster(t, 3, 1, func(cfg *replica.Config) {
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return narrow{conn}, err
		}
	})
	c.allSettled()
	leader := c.settled(0)[0].Leader
	call(t, c.hosts[leader], shard(0), &put{[]byte("key"), make([]byte, 6<<20)})
}
