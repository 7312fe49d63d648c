package socket

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCatchingUpServesAPollerThatPauses(t *testing.T) {
	p, err := newPoller() // Its goroutine never runs, so its pause has no end.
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

	woken := make(chan struct{}, 1)
	near.OnReadable(Func(func() { woken <- struct{}{} }))
	_, err = far.Write([]byte{1})
	require.NoError(t, err)
	p.catchUp()
	require.Empty(t, woken, "a poller that is not pausing is left alone")

	p.resumes = time.Now().Add(time.Hour)
	require.Eventually(t, func() bool {
		p.catchUp()
		return len(woken) == 1
	}, time.Minute, time.Millisecond)
	require.LessOrEqual(t, time.Until(p.resumes), pauseAfterCatchUp, "it goes on by itself if nobody catches up again")
}
