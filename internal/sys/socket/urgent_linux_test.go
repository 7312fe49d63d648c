package socket

import (
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func sendAroundAMark(t *testing.T, far net.Conn) {
	raw, err := far.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	_, _ = far.Write([]byte("abc"))
	require.NoError(t, raw.Control(func(fd uintptr) { require.NoError(t, unix.Sendto(int(fd), []byte("!"), unix.MSG_OOB, nil)) }))
	_, _ = far.Write([]byte("def"))
}

func readAroundAMark(t *testing.T, near Conn) {
	require.NoError(t, near.SetDeadline(time.Now().Add(patience)))
	got := make([]byte, 100)
	n, err := io.ReadAtLeast(near, got, 6)
	require.NoError(t, err, "read only %q", got[:n])
	require.Equal(t, "abcdef", string(got[:n]))
}

// A read stops at the urgent mark, so a short one need not have emptied the socket.
func TestReadingGoesOnPastAnUrgentMark(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		near, far := connect()
		for range 3 {
			sendAroundAMark(t, far)
			time.Sleep(200 * time.Millisecond) // The fault needs every event to come before the read.
			readAroundAMark(t, near)
		}
	})
}

// At an urgent mark, Linux says that there is nothing to read if the thread has a signal pending.
func TestASignalAtAnUrgentMarkDoesNotStallARead(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		near, far := connect()
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		process, reader := unix.Getpid(), unix.Gettid()
		var signals sync.WaitGroup
		defer signals.Wait()
		require.NoError(t, far.SetDeadline(time.Time{}))
		for range 10_000 {
			signals.Go(func() {
				for range 10 {
					_ = unix.Tgkill(process, reader, unix.SIGURG)
				}
			})
			sendAroundAMark(t, far)
			readAroundAMark(t, near)
		}
	})
}
