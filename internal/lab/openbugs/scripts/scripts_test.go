// Package scripts plays, on the real programs, the scripts that show open bugs. Each is expected to fail.
package scripts

import (
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

// open has a line for each bug: its name, its script, and that one's arguments. A script with no folder is in testdata.
//
//go:embed open.txt
var open string

var play = flag.Bool("play", false, "play the scripts, which takes minutes, Python, SPLICED_RELEASES and SPLICED_POSTGRES")

const (
	root = "../../../.."
	// Each of the scripts that run at once has portsEach ports, from firstPort on.
	atOnce, firstPort, portsEach = 10, 5000, 300
	// A fault does not always strike at the moment that shows its bug, so a script has several tries to show it.
	tries = 3
	// A script exits with 0 if the product has behaved, and with neither of these if it could not set its scene.
	held, broken = 0, 1
)

func cases() (all [][]string) {
	for line := range strings.Lines(open) {
		if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(line, "#") {
			all = append(all, words)
		}
	}
	return all
}

func TestOpenBugScripts(t *testing.T) {
	if !*play {
		t.Skip("runs only with -play")
	}
	source, err := filepath.Abs(root)
	require.NoError(t, err)
	programs := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(programs), 0o755))
	out, err := exec.CommandContext(t.Context(), "go", "build", "-C", source, "-o", programs+"/", "./cmd/splice...").CombinedOutput()
	require.NoError(t, err, "%s", out)
	env := append(os.Environ(), "SPLICED_SRC="+source, "SPLICED_BIN="+programs, "XDG_STATE_HOME="+t.TempDir(),
		"SPLICED_OLD_BIN="+filepath.Join(os.Getenv("SPLICED_RELEASES"), "fe792340"))
	ports := make(chan int, atOnce)
	for i := range atOnce {
		ports <- firstPort + i*portsEach
	}
	for _, words := range cases() {
		t.Run(words[0], func(t *testing.T) {
			t.Parallel()
			script := filepath.Join(source, "internal/lab/openbugs/scripts/testdata", words[1])
			if strings.Contains(words[1], "/") {
				script = sharedtest.Path(t, "bugs-0.6/"+words[1])
			}
			first := <-ports
			defer func() { ports <- first }()
			status, said := -1, ""
			for try := 0; try < tries && status != broken; try++ {
				cmd := exec.CommandContext(t.Context(), "python3", append([]string{"-B", script}, words[2:]...)...)
				cmd.Dir, cmd.Env = source, append([]string{fmt.Sprint("FIRST_PORT=", first)}, env...)
				status, said = run(t, cmd)
			}
			require.Contains(t, []int{held, broken}, status, "the scene was not set:\n%s", said)
			openbugs.Expect(t, words[0], status == held, "the script holds", said[strings.LastIndex(said, "\n")+1:])
		})
	}
}

// run ends whatever the script has left running. Its output goes to a file, which nothing has to close first.
func run(t *testing.T, cmd *exec.Cmd) (status int, said string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Run(); err != nil {
		_, exited := errors.AsType[*exec.ExitError](err)
		require.True(t, exited, "%v", err)
	}
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It fails if nothing is left.
	out, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	return cmd.ProcessState.ExitCode(), strings.TrimSpace(string(out))
}

func TestEachScriptsBugIsAKnownIssue(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(root, "docs/known-issues.md"))
	require.NoError(t, err)
	for _, words := range cases() {
		require.Regexp(t, `\b`+words[0]+`\b`, string(page))
	}
}
