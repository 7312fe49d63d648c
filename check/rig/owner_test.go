package rig

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without this, a cut around a phone would cut nothing, and every run would still pass.
func TestAProxyFindsItsCallersSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	file, err := caller.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	want, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	require.NoError(t, err)
	got, err := callersSocket(accepted)
	require.NoError(t, err)
	require.Equal(t, want, got)
}
