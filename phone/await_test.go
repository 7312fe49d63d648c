package phone

import (
	"errors"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/cluster/replica"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAWaitOutlastsRetryableFailuresUntilThePhoneIsClosed(t *testing.T) {
	host, err := replica.Open(replica.Config{Dir: t.TempDir(), Workers: 1})
	require.NoError(t, err)
	defer host.Close()
	p, looks := &Phone{machine: &machine.Machine{Host: host, Node: new(node.Node)}}, 0
	late := connect.NewError(connect.CodeDeadlineExceeded, errors.New("late"))
	_, err = await(t.Context(), p, func() (*int, error) {
		looks++
		p.closed.Store(looks == 3)
		return nil, late
	})
	require.ErrorIs(t, err, late)
	require.Equal(t, 3, looks)
}

func TestANodeThatHasStoppedItselfSaysSo(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "phone")
	require.NoError(t, Create(dir, Chain{URL: "http://127.0.0.1:1"}))
	p, err := Options{StateDir: t.TempDir()}.Start(t.Context(), dir)
	require.NoError(t, err)
	defer p.Close()
	require.NoError(t, p.machine.Host.Close())
	_, call := p.GetInfo(t.Context(), &pb.GetInfoRequest{})
	_, wait := p.WaitCurrent(t.Context())
	_, stream := p.SubscribeEvents(t.Context(), &pb.SubscribeEventsRequest{})
	for _, err := range []error{call, wait, stream} {
		require.Equal(t, "stopped", Failure(err).GetCode(), err)
		require.False(t, Failure(err).Retryable)
		require.ErrorContains(t, err, "stopped itself")
	}
}
