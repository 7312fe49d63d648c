package mesh

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMessagesDoNotWaitBehindASideConnection(t *testing.T) {
	m, bulk := pair(t), make([]byte, 32<<20)
	resume, read := make(chan struct{}), make(chan int64)
	m[0].Side(Gossip).Handle(func(conn net.Conn) {
		<-resume
		n, _ := io.Copy(io.Discard, conn)
		read <- n
	})
	require.Equal(t, []int{0}, m[1].Side(Gossip).Others())
	conn, err := m[1].Side(Gossip).Dial(t.Context(), 0)
	require.NoError(t, err)
	go func() {
		defer conn.Close()
		_, _ = conn.Write(bulk) // The reader counts.
	}()
	m[1].Send(0, [][]byte{[]byte("vote")})
	require.Equal(t, []byte("vote\x01"), <-m[0].received)
	close(resume)
	require.EqualValues(t, len(bulk), <-read)
}
