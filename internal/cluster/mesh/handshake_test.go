package mesh

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachinesOfDifferentReleasesDoNotLink(t *testing.T) {
	ours, err := newTLS([32]byte{1})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var ends [2]Mesh
	for i := range ends {
		ends[i].Self = i
		ends[i].formats.Store(new(Formats))
	}
	link := func(dialler, acceptor *tls.Config) (dialled, accepted error) {
		out, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer out.Close()
		in, err := listener.Accept()
		require.NoError(t, err)
		defer in.Close()
		greeted := make(chan error)
		go func() {
			_, err := ends[1].greet(tls.Client(out, dialler), 0, asLink)
			greeted <- err
		}()
		_, accepted = ends[0].greeted(tls.Server(in, acceptor))
		return <-greeted, accepted
	}

	dialled, accepted := link(ours, ours)
	require.NoError(t, dialled)
	require.NoError(t, accepted)
	for _, protocols := range [][]string{{"spliced-mesh/1"}, {"spliced-mesh/3"}, {"spliced-mesh/999"}, nil} {
		theirs := ours.Clone()
		theirs.NextProtos, theirs.VerifyConnection = protocols, nil
		dialled, _ = link(ours, theirs)
		require.ErrorIs(t, dialled, errRelease, protocols)
		_, accepted = link(theirs, ours)
		require.ErrorIs(t, accepted, errRelease, protocols)
	}
}
