package scripts

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/sharedtest"
)

const (
	// The scripts that pick no ports of their own get portsEach from firstPort on, which is below the kernel's range.
	firstPort, portsEach, slots = 5000, 300, 32
	scriptLimit                 = 10 * time.Minute
	// tries allows for the bugs that are races. A bug that shows in any try is open.
	tries = 3
	// broken is a script's exit status when it has shown its bug. It exits 0 if the promise held.
	broken = 1
)

// scene is one line of open.tsv: a bug, its script under ../shared, and the script's arguments.
type scene struct {
	bug, script string
	args        []string
}

func readScenes(t *testing.T) (scenes []scene) {
	table, err := os.Open("open.tsv")
	require.NoError(t, err)
	defer table.Close()
	for lines := bufio.NewScanner(table); lines.Scan(); {
		if words := strings.Fields(lines.Text()); len(words) > 0 && words[0] != "#" {
			scenes = append(scenes, scene{words[0], words[1], words[2:]})
		}
	}
	return scenes
}

// play returns the script's exit status and its last line.
func (s scene) play(t *testing.T, env []string) (status int, verdict string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptLimit)
	defer cancel()
	log, err := os.CreateTemp(t.TempDir(), "log")
	require.NoError(t, err)
	defer log.Close()
	script := exec.CommandContext(ctx, "python3", append([]string{"-B", sharedtest.Path(t, s.script)}, s.args...)...)
	script.Env, script.Stdout, script.Stderr = append(env, "XDG_STATE_HOME="+t.TempDir()), log, log
	script.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	script.Cancel = func() error { return syscall.Kill(-script.Process.Pid, syscall.SIGKILL) }
	if err := script.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	said, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	text := strings.TrimSpace(string(said))
	return script.ProcessState.ExitCode(), text[strings.LastIndex(text, "\n")+1:]
}

func TestOpenBugsInScripts(t *testing.T) {
	releases := os.Getenv("SPLICED_RELEASES")
	if os.Getenv("SPLICED_SCRIPTS") == "" || releases == "" {
		t.Skip("set SPLICED_SCRIPTS=1, and SPLICED_RELEASES to a folder that has COMMIT/spliced for each release")
	}
	source, err := filepath.Abs("../..")
	require.NoError(t, err)
	programs := t.TempDir() + "/"
	built, err := exec.CommandContext(t.Context(), "go", "build", "-C", source, "-buildvcs=false", "-o", programs, "./cmd/spliced", "./cmd/splicelab").CombinedOutput()
	require.NoError(t, err, "%s", built)

	ports := make(chan int, slots)
	for slot := range slots {
		ports <- firstPort + slot*portsEach
	}
	for _, s := range readScenes(t) {
		t.Run(s.bug, func(t *testing.T) {
			t.Parallel()
			port := <-ports
			defer func() { ports <- port }()
			env := append(os.Environ(), "SPLICED_SRC="+source, "SPLICED_BIN="+programs, "SPLICED_OLD_BIN="+filepath.Join(releases, "3576d47a")+"/", fmt.Sprint("FIRST_PORT=", port))
			status, verdict := s.play(t, env)
			for try := 1; try < tries && status != broken; try++ {
				status, verdict = s.play(t, env)
			}
			require.Contains(t, []int{0, broken}, status, "the scene could not be set: %s", verdict)
			openbugs.Expect(t, s.bug, status == 0, "its script passes", verdict)
		})
	}
}
