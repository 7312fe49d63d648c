package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const patience = 20 * time.Second

// wrapped hides that a connection is TCP.
type wrapped struct{ *net.TCPConn }

type connect func() (near Conn, far net.Conn)

// bothWays runs a test on bare TCP connections and on wrapped ones.
func bothWays(t *testing.T, test func(*testing.T, connect)) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"bare":    func(c net.Conn) net.Conn { return c },
		"wrapped": func(c net.Conn) net.Conn { return wrapped{c.(*net.TCPConn)} },
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			test(t, func() (Conn, net.Conn) {
				dialled, err := net.Dial("tcp", listener.Addr().String())
				require.NoError(t, err)
				far, err := listener.Accept()
				require.NoError(t, err)
				near := Adopt(wrap(dialled))
				t.Cleanup(func() { near.Close(); far.Close() })
				_, polled := near.(*Driven)
				require.Equal(t, name == "bare" && runtime.GOOS == "linux", polled)
				require.Same(t, near, Adopt(near))
				require.NoError(t, near.SetDeadline(time.Now().Add(patience)))
				require.NoError(t, far.SetDeadline(time.Now().Add(patience)))
				return near, far
			})
		})
	}
}

// follow reads through callbacks alone, and returns a function that waits for the stream's end.
func follow(c Conn, size int, got io.Writer) (wait func() error) {
	ended, buf := make(chan error, 1), make([]byte, size)
	var read func()
	read = func() {
		n, err := c.TryRead(buf)
		if _, _ = got.Write(buf[:n]); err != nil {
			ended <- err
		} else {
			c.OnReadable(Func(read))
		}
	}
	read()
	return func() error { return <-ended }
}

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestCallbacksBringEveryByteAndThenTheEnd(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		// With the small sizes, the data and the end arrive as one event.
		for _, size := range []int{0, 1, 1000, 1001, 4 << 20} {
			near, far := connect()
			data := noise(size)
			go func() {
				defer far.Close()
				_, _ = far.Write(data)
			}()
			time.Sleep(20 * time.Millisecond)
			var got bytes.Buffer
			require.ErrorIs(t, follow(near, 1000, &got)(), io.EOF)
			require.True(t, bytes.Equal(data, got.Bytes()), size)
		}
	})
}

func TestWriteWaitsForRoomAndTryWriteDoesNot(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		near, far := connect()
		data := noise(32 << 20)
		sent, err := near.TryWrite(data)
		require.NoError(t, err)
		require.Less(t, sent, len(data))
		go func() {
			if _, err := near.Write(data[sent:]); err == nil {
				_ = near.CloseWrite()
			}
		}()
		got, err := io.ReadAll(far)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
	})
}

func TestDeadlineAndCloseEndAWait(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		near, far := connect()
		wait := follow(near, 1, io.Discard)
		require.NoError(t, near.SetDeadline(time.Now().Add(20*time.Millisecond)))
		require.ErrorIs(t, wait(), os.ErrDeadlineExceeded)
		_, err := near.Write([]byte{1})
		for err == nil { // its own deadline may be a moment behind
			_, err = near.Write(make([]byte, 1<<20))
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, near.SetDeadline(time.Time{}))
		_, err = far.Write([]byte{7})
		require.NoError(t, err)
		got := make([]byte, 2)
		n, err := near.Read(got)
		require.NoError(t, err)
		require.Equal(t, []byte{7}, got[:n])

		wait = follow(near, 1, io.Discard)
		time.AfterFunc(20*time.Millisecond, func() { near.Close() })
		_, err = near.Write(make([]byte, 32<<20))
		require.ErrorIs(t, err, net.ErrClosed)
		require.ErrorIs(t, wait(), net.ErrClosed)
	})
}

func TestResetEndsAWait(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		near, far := connect()
		wait := follow(near, 1, io.Discard)
		require.NoError(t, far.(*net.TCPConn).SetLinger(0))
		far.Close()
		require.ErrorContains(t, wait(), "reset")
	})
}

// A crowd makes the pollers busy, and the quiet between rounds makes them idle again.
func TestCrowdLosesNothingAsThePaceChanges(t *testing.T) {
	bothWays(t, func(t *testing.T, connect connect) {
		var talkers sync.WaitGroup
		failures := make(chan error, 2*crowd*(runtime.GOMAXPROCS(0)/4+1))
		for range cap(failures) {
			near, far := connect()
			follow(near, 100, near)
			talkers.Go(func() {
				for range 3 {
					for end := time.Now().Add(4 * period); time.Now().Before(end); time.Sleep(pause) {
						_, _ = far.Write([]byte{1})
						if _, err := far.Read(make([]byte, 1)); err != nil {
							failures <- err
							return
						}
					}
					time.Sleep(3 * period)
				}
			})
		}
		talkers.Wait()
		require.Empty(t, failures)
	})
}

func TestOnlyACrowdIsBusy(t *testing.T) {
	var p pace
	marks, now := make([]mark, crowd), epoch.Add(time.Hour)
	busyAfter := func(sockets int, gap time.Duration) bool {
		for i := range 10 * sockets {
			p.hear(&marks[i%sockets])
		}
		now = now.Add(gap)
		return p.busy(now)
	}
	require.False(t, p.busy(now))
	require.False(t, busyAfter(crowd, period), "each has spoken once")
	require.False(t, busyAfter(crowd-1, period), "however much they say")
	require.True(t, busyAfter(crowd, period))
	require.True(t, busyAfter(1, period/2))
	require.False(t, busyAfter(1, period/2))
	require.False(t, busyAfter(crowd, 10*period), "that crowd has gone quiet")
	require.False(t, busyAfter(0, 20*time.Second))
	require.False(t, busyAfter(crowd, period), "and now only pings")
}
