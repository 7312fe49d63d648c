package scripts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// tries allows for the bugs that are races. A bug that shows in any try is open.
const tries = 3

func TestOpenBugsInScripts(t *testing.T) {
	st := newStage(t)
	for _, s := range readScenes(t, "open.tsv") {
		t.Run(s.bug, func(t *testing.T) {
			t.Parallel()
			status, verdict := st.play(t, s)
			for try := 1; try < tries && status != broken; try++ {
				status, verdict = st.play(t, s)
			}
			require.Contains(t, []int{0, broken}, status, "the scene could not be set: %s", verdict)
			openbugs.Expect(t, s.bug, status == 0, "its script passes", verdict)
		})
	}
}
