package socket

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// call returns both ends of a new connection.
func call(t *testing.T, l net.Listener) (near Conn, far net.Conn) {
	dialled, err := net.DialTimeout("tcp", l.Addr().String(), patience)
	require.NoError(t, err)
	near = Adopt(dialled)
	far, err = l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	require.NoError(t, far.SetDeadline(time.Now().Add(patience)))
	return near, far
}

func carry(t *testing.T, from, to net.Conn) {
	_, err := from.Write([]byte{1})
	require.NoError(t, err)
	_, err = io.ReadFull(to, make([]byte, 1))
	require.NoError(t, err)
}

func listenHere(t *testing.T) net.Listener {
	l, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func TestAThinnedListenerIgnoresOnlyNewCalls(t *testing.T) {
	l := listenHere(t)
	require.NoError(t, Thin(l, 1), "it had no filter")
	require.NoError(t, Thin(l, 1-1e-9))
	near, far := call(t, l)

	require.NoError(t, Thin(l, 0))
	_, err := net.DialTimeout("tcp", l.Addr().String(), 100*time.Millisecond)
	require.True(t, os.IsTimeout(err), "the caller hears nothing: %v", err)
	carry(t, near, far)

	require.NoError(t, Thin(l, 1))
	call(t, l)
}

func TestPacketsThatAreSentAgainCountAsLost(t *testing.T) {
	near, far := call(t, listenHere(t))
	require.NoError(t, RetryPromptly(near))
	carry(t, near, far)
	count := func() Segments {
		segments, err := Count(near)
		require.NoError(t, err)
		return segments
	}
	before := count()

	dropAll := []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, onSocket(far, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll[0]})
	}))
	_, err := near.Write([]byte{2})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return count().Lost > before.Lost }, patience, 10*time.Millisecond)

	before = count()
	require.NoError(t, onSocket(far, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }))
	require.Eventually(t, func() bool { return count().Carried > before.Carried }, patience, 10*time.Millisecond)
}
