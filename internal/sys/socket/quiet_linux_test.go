package socket

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputIsKnownToBeNoOlderThanTheLastPollThatMissedIt(t *testing.T) {
	p, err := newPoller() // Its goroutine never runs.
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer far.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	near := pollOn(func() *poller { return p }, accepted)
	defer near.Close()
	send := func() (arrived time.Time) {
		_, err = far.Write([]byte{1})
		require.NoError(t, err)
		require.Eventually(t, tcpOf(near).hasInput, patience, time.Millisecond)
		return time.Now()
	}

	woken, beforePoll := false, time.Now()
	near.OnReadable(Func(func() { woken = true }))
	p.serve()
	arrived := send()
	p.serve()
	require.True(t, woken)
	bound := ArrivedAfter(near)
	require.WithinRange(t, bound, beforePoll, arrived)

	// Nobody has read that, so the next event says nothing of the age of what is waiting.
	send()
	p.serve()
	require.Equal(t, bound, ArrivedAfter(near))
}
