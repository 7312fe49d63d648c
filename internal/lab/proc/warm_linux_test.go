package proc

import (
	"os"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestWarmingTouchesAllOfItAndKeepsNone(t *testing.T) {
	const size = 200<<20 + 1
	require.NoError(t, Warm(size))
	self, err := procfs.NewProc(os.Getpid())
	require.NoError(t, err)
	status, err := self.NewStatus()
	require.NoError(t, err)
	require.Greater(t, status.VmHWM-status.VmRSS, uint64(size/2))
}
