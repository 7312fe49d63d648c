package phone

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/cluster/replica"
)

func TestAWaitOutlastsRetryableFailuresUntilThePhoneIsClosed(t *testing.T) {
	host, err := replica.Open(replica.Config{Dir: t.TempDir(), Workers: 1})
	require.NoError(t, err)
	defer host.Close()
	p, looks := &Phone{machine: &machine.Machine{Host: host}}, 0
	late := connect.NewError(connect.CodeDeadlineExceeded, errors.New("late"))
	_, err = await(t.Context(), p, func() (*int, error) {
		looks++
		p.closed.Store(looks == 3)
		return nil, late
	})
	require.ErrorIs(t, err, late)
	require.Equal(t, 3, looks)
}
