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

// keepSignalsAway keeps Go's signal for preemption from this goroutine until the test ends.
func keepSignalsAway(t *testing.T) {
	runtime.LockOSThread()
	var preemption, before unix.Sigset_t
	preemption.Val[0] = 1 << (unix.SIGURG - 1)
	require.NoError(t, unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, &before))
	t.Cleanup(func() {
		require.NoError(t, unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil))
		runtime.UnlockOSThread()
	})
}

// A read stops at the urgent mark, so a short one need not have emptied the socket.
func TestReadingGoesOnPastAnUrgentMark(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		near, far := connect()
		if _, polled := near.(*Driven); !polled {
			keepSignalsAway(t) // The read is Go's own, which a signal at the mark stalls until more arrives.
		}
		for range 3 {
			sendAroundAMark(t, far)
			time.Sleep(200 * time.Millisecond) // The fault needs every event to come before the read.
			readAroundAMark(t, near)
		}
	})
}

// At an urgent mark, Linux says that there is nothing to read if the thread has a signal pending.
func TestASignalAtAnUrgentMarkDoesNotStallAPolledRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer far.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	near := Adopt(accepted)
	defer near.Close()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	process, reader := unix.Getpid(), unix.Gettid()
	var signals sync.WaitGroup
	defer signals.Wait()
	for range 10_000 {
		signals.Go(func() {
			for range 10 {
				_ = unix.Tgkill(process, reader, unix.SIGURG)
			}
		})
		sendAroundAMark(t, far)
		readAroundAMark(t, near)
	}
}
