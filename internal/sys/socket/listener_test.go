package socket

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListenerAcceptsEveryCallerUntilClosed(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	callers := map[string]net.Conn{}
	for range 20 { // one event tells of them all
		c, err := net.Dial("tcp", l.Addr().String())
		require.NoError(t, err)
		defer c.Close()
		_, err = io.WriteString(c, c.LocalAddr().String())
		require.NoError(t, err)
		require.NoError(t, c.(*net.TCPConn).CloseWrite())
		callers[c.LocalAddr().String()] = c
	}
	for range len(callers) {
		c, err := l.Accept()
		require.NoError(t, err)
		require.NoError(t, c.SetDeadline(time.Now().Add(patience)))
		said, err := io.ReadAll(c)
		require.NoError(t, err)
		require.Equal(t, c.RemoteAddr().String(), string(said))
		require.NoError(t, c.Close())
		delete(callers, string(said))
	}
	require.Empty(t, callers)

	time.AfterFunc(10*time.Millisecond, func() { l.Close() })
	_, err = l.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
