package scripts

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/sharedtest"
)

// A fix can take away a script's scene, as when the node now refuses one of its steps. amended.patch sets those scenes
// another way, in a copy of the scripts. journal/test-changes.md has the reason for each.
func TestAmendedScripts(t *testing.T) {
	st := newStage(t)
	patch, err := filepath.Abs("amended.patch")
	require.NoError(t, err)
	for _, folder := range []string{"bugs", "bugs-0.4"} {
		require.NoError(t, os.CopyFS(filepath.Join(st.scripts, folder), os.DirFS(sharedtest.Path(t, folder))))
	}
	run(t, st.scripts, "git", "apply", "--unidiff-zero", patch)

	for _, s := range readScenes(t, "amended.tsv") {
		for _, args := range [][]string{s.args, append(slices.Clone(s.args), "control")} {
			t.Run(s.bug, func(t *testing.T) {
				t.Parallel()
				status, verdict := st.play(t, scene{s.bug, s.script, args})
				if strings.HasSuffix(verdict, "must name the program") { // lnd or Core Lightning
					t.Skip(verdict)
				}
				require.Zero(t, status, "%v: %s", args, verdict)
			})
		}
	}
}
