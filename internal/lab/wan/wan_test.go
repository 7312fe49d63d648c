package wan

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const rtt = 80 * time.Millisecond

func connect(t *testing.T) (near *Conn, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err = Dial(t.Context(), listener.Addr().String(), rtt, func() {})
	require.NoError(t, err)
	far, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestEachDirectionTakesHalfARoundTrip(t *testing.T) {
	near, far := connect(t)
	for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
		start := time.Now()
		_, err := ends[0].Write([]byte("ping"))
		require.NoError(t, err)
		_, err = io.ReadFull(ends[1], make([]byte, 4))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), rtt/2)
	}
}

func TestMoreThanAWindowArrivesWholeBeforeTheClose(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789a"), window/4)
	for _, outward := range []bool{true, false} {
		near, far := connect(t)
		from, to := net.Conn(near), far
		if !outward {
			from, to = to, from
		}
		go func() {
			defer from.Close()
			_, _ = io.Copy(from, io.LimitReader(bytes.NewReader(data), int64(len(data))))
		}()
		got, err := io.ReadAll(to)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
	}
}

func TestDeadlineAndCloseEndARead(t *testing.T) {
	near, _ := connect(t)
	require.NoError(t, near.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := near.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, near.SetDeadline(time.Time{}))
	time.AfterFunc(10*time.Millisecond, func() { near.Close() })
	_, err = near.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestVanishingGivesNoNotice(t *testing.T) {
	near, far := connect(t)
	until := time.Now().Add(4 * rtt)
	near.Vanish(until)
	_, err := far.Write([]byte("anyone there?"))
	require.NoError(t, err)
	n, err := far.Read(make([]byte, 1))
	require.Error(t, err)
	require.Zero(t, n)
	require.False(t, time.Now().Before(until))
}

func TestShutGatePassesNothingUntilItOpens(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var gate Gate
	near, err := gate.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()

	gate.Set(true)
	_, err = far.Write([]byte("x"))
	require.NoError(t, err)
	ended := make(chan error)
	go func() { _, err := near.Read(make([]byte, 1)); ended <- err }()
	go func() { _, err := near.Write([]byte("y")); ended <- err }()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = gate.Dial(ctx, listener.Addr().String())
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, near.Close())
	require.ErrorIs(t, <-ended, net.ErrClosed)
	require.ErrorIs(t, <-ended, net.ErrClosed)
	require.NoError(t, far.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err = far.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "not even the end of the connection passes")

	gate.Set(false)
	require.NoError(t, far.SetReadDeadline(time.Time{}))
	_, err = far.Read(make([]byte, 1))
	require.Error(t, err)
}

func TestAFrozenConnIsOpenAndSilent(t *testing.T) {
	near, far := connect(t)
	silent := func(c net.Conn) {
		require.NoError(t, c.SetReadDeadline(time.Now().Add(2*rtt)))
		_, err := c.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, c.SetReadDeadline(time.Time{}))
	}
	hears := func(c net.Conn, want string) {
		got := make([]byte, len(want))
		_, err := io.ReadFull(c, got)
		require.NoError(t, err)
		require.Equal(t, want, string(got))
	}
	fmt.Fprint(near, "before")
	near.Freeze()
	hears(far, "before")
	go fmt.Fprint(near, "after")
	fmt.Fprint(far, "ping")
	silent(far)
	silent(near)
	near.Thaw()
	hears(far, "after")
	hears(near, "ping")

	near.Freeze()
	near.Close()
	silent(far)
	near.Thaw()
	_, err := far.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestALagAppliesToConnectionsThatAreOpen(t *testing.T) {
	var lag Lag
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := lag.Listener(listener).Accept()
	require.NoError(t, err)
	defer far.Close()
	lag.Set(rtt)
	for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
		start := time.Now()
		fmt.Fprint(ends[0], "ping")
		_, err = io.ReadFull(ends[1], make([]byte, 4))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), rtt)
	}
}
