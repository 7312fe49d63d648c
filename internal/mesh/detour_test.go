package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// muffled swallows what is written once it is told to, and still reads.
type muffled struct {
	net.Conn
	cut *atomic.Bool
}

func (m muffled) Write(b []byte) (int, error) {
	if m.cut.Load() {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

func TestAMessageGoesRoundALinkThatCarriesOnlyEchoes(t *testing.T) {
	t.Parallel()
	var (
		listeners [3]net.Listener
		addrs     []string
		machines  [3]*Mesh
		last      [3]atomic.Value
		cut       atomic.Bool
	)
	for i := range listeners {
		var err error
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addrs = append(addrs, listeners[i].Addr().String())
	}
	for i := range machines {
		m, err := Start(Config{
			Self: i, Machines: addrs, Secret: [32]byte{1}, Listener: listeners[i], Log: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				if i == 0 && addr == addrs[2] {
					return muffled{conn, &cut}, err
				}
				return conn, err
			},
			Receive: func(from int, message []byte) { last[i].Store(fmt.Sprintf("%s from %d", message, from)) },
		})
		require.NoError(t, err)
		t.Cleanup(m.Close)
		machines[i] = m
	}
	arrives := func(text string) {
		require.Eventually(t, func() bool {
			machines[0].Send(2, [][]byte{[]byte(text)})
			return last[2].Load() == text+" from 0"
		}, time.Minute, 10*time.Millisecond)
	}
	arrives("before")
	cut.Store(true)
	arrives("during")
	require.False(t, machines[0].Connected(2))
	require.Nil(t, last[1].Load(), "the machine in between only passes it on")

	cut.Store(false)
	require.Eventually(t, func() bool { return machines[0].Connected(2) }, time.Minute, 10*time.Millisecond)
	arrives("after")
}
