package proc

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

const (
	cores  Method[None, []int]  = "cores"
	refuse Method[string, None] = "refuse"
	hang   Method[None, None]   = "hang"
	beget  Method[string, int]  = "beget"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == Command {
		panic(Serve(func(s *Server) {
			cores.Handle(s, func(context.Context, None) ([]int, error) { return Cores() })
			refuse.Handle(s, func(_ context.Context, why string) (None, error) { return None{}, op.Errorf(op.Busy, "%s", why) })
			hang.Handle(s, func(context.Context, None) (None, error) { select {} })
			beget.Handle(s, func(ctx context.Context, log string) (int, error) {
				child, err := Start(Spec{Role: "test", Log: log, Threads: 1})
				if err != nil {
					return 0, err
				}
				return child.PID(), child.process.Signal(syscall.SIGSTOP)
			})
		}))
	}
	os.Exit(m.Run())
}

func start(t *testing.T, cpus ...int) *Child {
	child, err := Start(Spec{Role: "test", Log: filepath.Join(t.TempDir(), "log"), Cores: cpus, Threads: 2})
	require.NoError(t, err)
	t.Cleanup(child.Kill)
	return child
}

func TestChildKeepsToItsCoresAndIsMeasured(t *testing.T) {
	before, err := Cores()
	require.NoError(t, err)
	last := before[len(before)-1:]
	child := start(t, last...)
	got, err := cores.Call(t.Context(), child, None{})
	require.NoError(t, err)
	require.Equal(t, last, got)
	after, _ := Cores()
	require.Equal(t, before, after)

	usage, err := child.Usage()
	require.NoError(t, err)
	require.Greater(t, usage.PeakRSS, int64(1<<20))
}

func TestRefusalAndDeathAreToldApart(t *testing.T) {
	child := start(t)
	_, err := refuse.Call(t.Context(), child, "not now")
	refusal, _ := errors.AsType[*op.Error](err)
	require.Equal(t, op.Errorf(op.Busy, "not now"), refusal)

	time.AfterFunc(10*time.Millisecond, child.Kill)
	_, err = hang.Call(t.Context(), child, None{})
	require.ErrorIs(t, err, ErrGone)
}

func TestFrozenChildDiesWithAKilledParent(t *testing.T) {
	parent := start(t)
	pid, err := beget.Call(t.Context(), parent, filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	child, err := procfs.NewProc(pid)
	require.NoError(t, err)
	parent.Kill()
	require.Eventually(t, func() bool {
		stat, err := child.Stat()
		return err != nil || stat.State == "Z"
	}, time.Minute, 10*time.Millisecond)
}

func TestReservedPortRefusesUntilSomeoneListens(t *testing.T) {
	port, err := ReservePort()
	require.NoError(t, err)
	defer port.Close()
	for range 2 {
		_, err := net.Dial("tcp", port.Addr)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		listener, err := net.Listen("tcp", port.Addr)
		require.NoError(t, err)
		conn, err := net.Dial("tcp", port.Addr)
		require.NoError(t, err)
		require.NoError(t, errors.Join(conn.Close(), listener.Close()))
	}
}
