package socket

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A read stops at the urgent mark, so a short one need not have emptied the socket.
func TestReadingGoesOnPastAnUrgentMark(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		near, far := connect()
		raw, err := far.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		for range 3 {
			_, _ = far.Write([]byte("abc"))
			require.NoError(t, raw.Control(func(fd uintptr) { require.NoError(t, unix.Sendto(int(fd), []byte("!"), unix.MSG_OOB, nil)) }))
			_, _ = far.Write([]byte("def"))
			time.Sleep(200 * time.Millisecond) // The fault needs every event to come before the read.
			got := make([]byte, 100)
			n, err := io.ReadAtLeast(near, got, 6)
			require.NoError(t, err, "read only %q", got[:n])
			require.Equal(t, "abcdef", string(got[:n]))
		}
	})
}
