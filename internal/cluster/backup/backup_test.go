package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
)

// A baton goes round three groups. Each stores its count, and passes on the next. At any one moment the three have successive counts.
type baton struct {
	Count int `cbor:"1,keyasint"`
}

func init() { codec.Register(codec.Messages{60_000: &baton{}}) }

const runners = 3

var batonKey = []byte("baton")

type runner struct {
	group.Env
	laps *atomic.Int64
}

func (runner) Stop() {}

func (r runner) Step(events []any) time.Time {
	held := &baton{int(r.Self())}
	if stored := r.Get(batonKey); stored != nil {
		held = codec.Stored[baton](stored)
	}
	passed := len(events) == 0 // It may have been lost.
	for _, event := range events {
		if b := event.(*group.Message).Body.(*baton); b.Count > held.Count {
			held, passed = b, true
			r.laps.Add(1)
		}
	}
	if passed {
		r.Put(batonKey, codec.Marshal(held))
		r.Send((r.Self()+1)%runners, &baton{held.Count + 1})
	}
	return r.Now().Add(100 * time.Millisecond)
}

// late is a connection whose first prompt takes a while to arrive.
type late struct {
	net.Conn
	by time.Duration
}

func (l *late) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	time.Sleep(l.by)
	l.by = 0
	return n, err
}

func startRace(t *testing.T) (nodes []Node, laps *atomic.Int64) {
	cfg, laps := replica.Config{}, new(atomic.Int64)
	rand.Read(cfg.Secret[:])
	var listeners []net.Listener
	for range runners {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, cfg.Machines = append(listeners, l), append(cfg.Machines, l.Addr().String())
	}
	for machine, l := range listeners {
		cfg.Dir, cfg.Self, cfg.Listener = t.TempDir(), machine, l
		require.NoError(t, replica.Format(cfg))
		host, err := replica.Open(cfg)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, host.Close()) })
		for g := range group.Index(runners) {
			host.Add(replica.GroupID{Index: g}, func(env group.Env) group.App { return runner{env, laps} })
		}
		n := Node{Host: host, Ring: keys.NewRing(seed), Switching: func(*store.Pinned) bool { return false }}
		n.Confirm = func(context.Context) ([]group.Index, error) { return []group.Index{0, 1, 2}, nil }
		host.Side(mesh.Backup).Handle(func(conn net.Conn) { n.Serve(t.Context(), &late{conn, time.Duration(machine) * 30 * time.Millisecond}) })
		nodes = append(nodes, n)
	}
	return nodes, laps
}

func awaitLaps(t *testing.T, laps *atomic.Int64) {
	want := laps.Load() + 20
	require.Eventually(t, func() bool { return laps.Load() > want }, time.Minute, time.Millisecond)
}

func TestABackupIsOfOneMoment(t *testing.T) {
	t.Parallel()
	nodes, laps := startRace(t)
	for range 5 {
		awaitLaps(t, laps)
		var file bytes.Buffer
		require.NoError(t, nodes[0].Write(t.Context(), &file))
		r, err := NewReader(&file, keys.NewRing(seed))
		require.NoError(t, err)
		var counts []int
		require.NoError(t, r.Groups(func(_ replica.Origin, rows replica.Rows) error {
			return rows(func(record []byte) error {
				return store.EachWrite(record, func(_, value []byte) { counts = append(counts, codec.Stored[baton](value).Count) })
			})
		}))
		slices.Sort(counts)
		require.Equal(t, []int{counts[0], counts[0] + 1, counts[0] + 2}, counts)
	}
}

type onWrite func()

func (do onWrite) Write(p []byte) (int, error) {
	do()
	return len(p), nil
}

func TestABackupWaitsOutASwitchOfSlots(t *testing.T) {
	t.Parallel()
	nodes, laps := startRace(t)
	awaitLaps(t, laps)
	var switching atomic.Bool
	switching.Store(true)
	for i := range nodes {
		n := &nodes[i]
		n.Switching = func(*store.Pinned) bool { return switching.Load() }
		n.Host.Side(mesh.Backup).Handle(func(conn net.Conn) { n.Serve(t.Context(), conn) })
	}
	defer time.AfterFunc(attemptPause/2, func() { switching.Store(false) }).Stop()
	require.NoError(t, nodes[0].Write(t.Context(), onWrite(func() { require.False(t, switching.Load()) })))
}

func TestAnAbandonedBackupFreesTheMachines(t *testing.T) {
	t.Parallel()
	nodes, laps := startRace(t)
	awaitLaps(t, laps)
	ctx, abandon := context.WithCancel(t.Context())
	require.ErrorIs(t, nodes[0].Write(ctx, onWrite(abandon)), context.Canceled)
	awaitLaps(t, laps)
	require.NoError(t, nodes[1].Write(t.Context(), io.Discard))
}
