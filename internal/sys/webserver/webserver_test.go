package webserver

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if c, open := <-p; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return new(net.TCPAddr) }

type from struct {
	net.Conn
	host byte
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, f.host)} }

func serve(t *testing.T, most int) (dial func(host byte) net.Conn) {
	listener, server := make(pipes), New(http.NotFoundHandler(), time.Second, most)
	go server.Serve(listener) //nolint:errcheck // It ends by Close.
	t.Cleanup(func() { server.Close() })
	return func(host byte) net.Conn {
		near, far := net.Pipe()
		listener <- from{far, host}
		synctest.Wait()
		return near
	}
}

func TestACallerThatSendsNoBodyOrReadsNoAnswerIsHungUpOn(t *testing.T) {
	for _, length := range []string{"0", "1"} {
		synctest.Test(t, func(t *testing.T) {
			c := serve(t, 10)(1)
			_, err := io.WriteString(c, "GET / HTTP/1.1\r\nHost: h\r\nContent-Length: "+length+"\r\n\r\n")
			require.NoError(t, err)
			time.Sleep(2 * transferWithin)
			_, err = c.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		})
	}
}

func TestOneSourceDisplacesOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := serve(t, 10)
		payer, first := dial(1), dial(2)
		for range 100 {
			dial(2)
		}
		_, err := first.Write([]byte("G"))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		_, err = io.WriteString(payer, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		require.NoError(t, err)
		status, err := bufio.NewReader(payer).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, status, "404")
	})
}
