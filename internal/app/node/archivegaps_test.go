package node

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/groupkit/forwards/archive"
)

func TestOnlyItsOwnWordExcusesAMachineFromTheHistory(t *testing.T) {
	has := &forwards.Found{Coverage: forwards.Coverage{1: {{Through: 7}}}}
	archives, silent := coverages([]int{0, 1, 2, 3}, func(machine int) (*forwards.Found, error) {
		switch machine {
		case 0:
			return has, nil
		case 1:
			return new(forwards.Found), syscall.ECONNRESET
		case 2:
			near, far := net.Pipe()
			go archive.Decline(far)
			return archive.Ask(t.Context(), near, noEntries)
		}
		return new(forwards.Found), io.EOF
	})
	require.Equal(t, map[int]*forwards.Found{0: has}, archives)
	require.Equal(t, []int{1, 3}, silent)
}

func TestADrainedMachineThatHasBeenReachedIsAwaitedUntilItHasHandedOver(t *testing.T) {
	require.True(t, handOver{}.awaited(true))
	require.False(t, handOver{}.awaited(false), "it was lost before its drain")
	for _, linked := range []bool{false, true} {
		require.True(t, handOver{stage: replica.HandingOver}.awaited(linked))
		require.False(t, handOver{stage: replica.HandedOver}.awaited(linked))
	}
}
