package socket

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagCountsAPollerThatIsHeldUp(t *testing.T) {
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

	const held = 20 * time.Millisecond
	lag := make(chan time.Duration)
	near.OnReadable(Func(func() {
		time.Sleep(held)
		lag <- Lag()
	}))
	_, err = far.Write([]byte{1})
	require.NoError(t, err)
	require.GreaterOrEqual(t, <-lag, held)
	require.Eventually(t, func() bool { return Lag() == 0 }, time.Minute, time.Millisecond)
}
