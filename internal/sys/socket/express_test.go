package socket

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A Nudge takes the event that the poller would have had, so it must never lose one.
func TestNudgesLoseNoInput(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	near := AdoptExpress(accepted)
	defer near.Close()
	require.NoError(t, near.SetDeadline(time.Now().Add(patience)))

	var others sync.WaitGroup
	defer others.Wait()
	defer far.Close()
	others.Go(func() { _, _ = io.Copy(far, far) })
	for i := range 2000 {
		others.Go(Nudge)
		got := []byte{byte(i)}
		_, err := near.Write(got)
		require.NoError(t, err)
		others.Go(Nudge)
		_, err = io.ReadFull(near, got)
		require.NoError(t, err)
		require.Equal(t, byte(i), got[0])
	}
}
