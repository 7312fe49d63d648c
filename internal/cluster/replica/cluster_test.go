package replica_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/lab/proc"
)

type (
	put struct{ Key, Value []byte }
	get struct{ Key []byte }
	// tell asks a group to pass a put to another one.
	tell struct {
		To  group.Index
		Put put
	}
	value struct{ Value []byte }
)

func init() {
	codec.Register(codec.Messages{
		60000: &put{},
		60001: &get{},
		60002: &tell{},
		60003: &value{},
	})
}

// dictionary is an App that stores what it is told to.
type dictionary struct{ env group.Env }

func startDictionary(env group.Env) group.App { return dictionary{env} }

func (dictionary) Stop() {}

func (d dictionary) Step(events []any) time.Time {
	for _, event := range events {
		switch e := event.(type) {
		case *group.Message:
			d.handle(e.Body)
		case *group.Call:
			e.Reply(&value{d.handle(e.Request)})
		}
	}
	return time.Time{}
}

func (d dictionary) handle(request any) []byte {
	switch r := request.(type) {
	case *put:
		d.env.Put(r.Key, r.Value)
	case *get:
		return d.env.Get(r.Key)
	case *tell:
		d.env.Send(r.To, &r.Put)
	}
	return nil
}

const patience = 60 * time.Second

func number(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

func shard(n int) replica.GroupID { return replica.GroupID{Index: group.Index(n)} }

func call(t testing.TB, h *replica.Host, id replica.GroupID, request any) []byte {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	answer, err := h.Call(ctx, id, request)
	if err != nil {
		t.Errorf("call to group %v: %v; status %+v", id, err, h.Status())
		return nil
	}
	return answer.(*value).Value
}

func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, patience, 5*time.Millisecond, what)
}

// cluster is Hosts on real sockets and disks.
type cluster struct {
	t       testing.TB
	groups  int
	configs []replica.Config
	hosts   []*replica.Host
	// A machine listens on a new port in each life, and is dialled by a name that does not change.
	ports sync.Map
	cut   atomic.Pointer[string]
	// apart are two machines that reach all but each other.
	apart atomic.Pointer[[2]string]
}

func newCluster(t testing.TB, machines, groups int, adjust func(*replica.Config)) *cluster {
	c := &cluster{t: t, groups: groups, hosts: make([]*replica.Host, machines)}
	names := []string{"a", "b", "c", "d", "e", "f"}[:machines]
	root := t.TempDir()
	// A port that a stopped machine has left may go to another test's, which must not be taken for it.
	var secret [32]byte
	rand.Read(secret[:])
	for m, name := range names {
		cfg := replica.Config{Dir: filepath.Join(root, name), Self: m, Machines: names, Secret: secret, Workers: 3}
		cfg.Dial = c.dialler(name)
		if adjust != nil {
			adjust(&cfg)
		}
		require.NoError(t, replica.Format(cfg))
		c.configs = append(c.configs, cfg)
	}
	t.Cleanup(func() {
		for m, h := range c.hosts {
			if h != nil && t.Failed() {
				t.Logf("machine %d: %v, %+v", m, h.Err(), h.Status())
			}
		}
		for m, h := range c.hosts {
			if h != nil {
				c.stop(m)
			}
		}
	})
	for m := range machines {
		c.start(m)
	}
	return c
}

func (c *cluster) dialler(from string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, to string) (net.Conn, error) { return c.dial(ctx, from, to) }
}

func (c *cluster) dial(ctx context.Context, from, to string) (net.Conn, error) {
	addr, ok := c.ports.Load(to)
	if !ok {
		return nil, errors.New("not running")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr.(string))
	return &severable{conn, c, from, to}, err
}

// severable swallows what is written while either end is cut off.
type severable struct {
	net.Conn
	c        *cluster
	from, to string
}

func (s *severable) Write(b []byte) (int, error) {
	if cut := s.c.cut.Load(); cut != nil && (*cut == s.from || *cut == s.to) {
		return len(b), nil
	}
	if apart := s.c.apart.Load(); apart != nil && (*apart == [2]string{s.from, s.to} || *apart == [2]string{s.to, s.from}) {
		return 0, errors.New("no route")
	}
	return s.Conn.Write(b)
}

func (c *cluster) start(m int) { require.NoError(c.t, c.tryStart(m)) }

func (c *cluster) tryStart(m int) error {
	cfg := c.configs[m]
	var err error
	if len(c.hosts) > 1 {
		cfg.Listener = c.listen()
		c.ports.Store(cfg.Machines[m], cfg.Listener.Addr().String())
	}
	if c.hosts[m], err = replica.Open(cfg); err != nil {
		return err
	}
	for g := range c.groups {
		c.hosts[m].Add(shard(g), startDictionary)
	}
	return nil
}

// listen reserves its port, since a machine that sets its directory aside closes the listener and opens it again.
func (c *cluster) listen() net.Listener {
	port, err := proc.ReservePort()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = port.Close() })
	listener, err := net.Listen("tcp", port.Addr)
	require.NoError(c.t, err)
	return listener
}

func (c *cluster) stop(m int) {
	c.ports.Delete(c.configs[m].Machines[m])
	require.NoError(c.t, c.hosts[m].Close())
	c.hosts[m] = nil
}

func (c *cluster) wipe(m int) { require.NoError(c.t, os.RemoveAll(c.configs[m].Dir)) }

// fill writes the keys from up to until to every group, through one machine.
func (c *cluster) fill(m, from, until int) {
	var writers sync.WaitGroup
	for g := range c.groups {
		for first := range 8 {
			writers.Go(func() {
				for n := from + first; n < until; n += 8 {
					call(c.t, c.hosts[m], shard(g), &put{number(n), payload(g, n)})
				}
			})
		}
	}
	writers.Wait()
}

func payload(g, n int) []byte { return append(append(number(g), number(n)...), make([]byte, 2000)...) }

func (c *cluster) check(m, until int) {
	for g := range c.groups {
		for n := range until {
			require.Equal(c.t, payload(g, n), call(c.t, c.hosts[m], shard(g), &get{number(n)}), "group %d, key %d", g, n)
		}
	}
}

// settled waits until no group waits for anything on a machine.
func (c *cluster) settled(m int) []replica.GroupStatus {
	var all []replica.GroupStatus
	eventually(c.t, "every group has a leader", func() bool {
		all = c.hosts[m].Status()
		for _, s := range all {
			if s.Reason != "" {
				return false
			}
		}
		return len(all) == c.groups
	})
	return all
}

// allSettled waits until the cluster can lose a machine. An answer shows only that two have met the
// restart rule, and the third needs both of them to meet it.
func (c *cluster) allSettled() {
	for m := range c.hosts {
		c.settled(m)
	}
}
