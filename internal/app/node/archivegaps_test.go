package node

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestADrainedMachineIsAwaitedThroughAShortAbsence(t *testing.T) {
	heard := time.Unix(1_800_000_000, 0)
	require.True(t, handOver{}.awaited(true, heard))
	require.False(t, handOver{}.awaited(false, heard), "it was lost before its drain")
	answered := handOver{asked: heard.Add(-time.Hour), heard: heard}
	require.True(t, answered.awaited(false, heard.Add(time.Minute)))
	require.False(t, answered.awaited(false, heard.Add(handOnGrace)))
	answered.done = true
	require.False(t, answered.awaited(true, heard))
}

func TestADrainedMachineWhoseArchiveNeverAnswersIsGivenUp(t *testing.T) {
	h := handOver{asked: time.Unix(1_800_000_000, 0)}
	require.True(t, h.awaited(true, h.asked.Add(time.Minute)))
	require.False(t, h.awaited(true, h.asked.Add(handOnGrace)))
}
