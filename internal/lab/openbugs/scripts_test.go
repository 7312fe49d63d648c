package openbugs_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/sharedtest"
)

// Each script is in ../shared/bugs, and plays its scene on the real programs.
var scripts = []struct {
	bug, promise string
	command      []string
}{
	{"known-21", "a hub goes on when a machine crashes 3 s after another fell silent", []string{"operator/k21_restart_before_sideline.py"}},
	{"field-5", "a hub whose only server stops estimating can pay its phones after a rise in fees", []string{"field/stale_estimate_stops_payments.py"}},
}

// A script's exit status. Any other means that it could not set its scene.
const (
	holds  = 0
	broken = 1
)

// failure is the verdict of a script that found its bug. Python also exits with 1 when it cannot load one.
var failure = regexp.MustCompile(`(?m)^(FAIL|BUG): `)

func TestOpenBugsOfTheRealPrograms(t *testing.T) {
	if os.Getenv("SPLICED_OPEN_BUGS") == "" {
		t.Skip("skipped: the scripts take fixed ports, so they run only with SPLICED_OPEN_BUGS=1")
	}
	if exec.Command("git", "cat-file", "-e", "5e3de31^{commit}").Run() != nil {
		t.Skip("skipped: the scripts build their dishonest peers from 5e3de31, which is not in this clone")
	}
	source, err := filepath.Abs("../../..")
	require.NoError(t, err)
	bugs, bin := sharedtest.Path(t, "bugs"), t.TempDir()+"/"
	out, err := exec.Command("go", "build", "-C", source, "-buildvcs=false", "-o", bin, "./cmd/spliced", "./cmd/splicelab").CombinedOutput()
	require.NoError(t, err, "%s", out)

	for _, s := range scripts {
		t.Run(s.bug, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
			defer cancel()
			cmd := exec.CommandContext(ctx, "python3", append([]string{"-B", filepath.Join(bugs, s.command[0])}, s.command[1:]...)...)
			cmd.Env = append(os.Environ(), "SPLICED_BIN="+bin, "SPLICED_SRC="+source)
			// On SIGTERM a script stops the nodes that it has started.
			cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, time.Minute
			out, err := cmd.CombinedOutput()
			out = bytes.TrimSpace(out)
			status, verdict := cmd.ProcessState.ExitCode(), out[bytes.LastIndexByte(out, '\n')+1:]
			played := status == holds || status == broken && failure.Match(out)
			require.True(t, played, "no scene: %v\n%s", err, out)
			openbugs.Expect(t, s.bug, status == holds, s.promise, string(verdict))
		})
	}
}
