package peers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

func TestStepsAreCountedOnlyWhenThereIsNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, counts := new(process), make(chan int, 1)
		take := func(member byte, step workload.Step) {
			p.note(func() { p.logStep(record.Step{Channel: ln.ChannelID{member}, Step: step, At: time.Second}) })
			synctest.Wait()
		}
		take(1, workload.StepInputSig)
		go func() {
			n, _ := p.took(t.Context(), Since{Step: workload.StepInputSig, At: time.Second, Known: 1})
			counts <- n
		}()
		take(1, workload.StepInputSig)
		take(2, workload.StepCommitSig)
		require.Empty(t, counts)
		take(2, workload.StepInputSig)
		require.Equal(t, 2, <-counts)
	})
}
