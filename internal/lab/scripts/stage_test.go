package scripts

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// The scripts that pick no ports of their own get portsEach, from FIRST_PORT or defaultPort on. That is below the kernel's range.
	defaultPort, portsEach, slots = "5000", 300, 32
	scriptLimit                   = 10 * time.Minute
)

// scene is one line of a table: a bug, its script under ../shared, and the script's arguments.
type scene struct {
	bug, script string
	args        []string
}

func readScenes(t *testing.T, name string) (scenes []scene) {
	table, err := os.Open(name)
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
func (st *stage) play(t *testing.T, s scene) (status int, verdict string) {
	port := <-st.ports
	defer func() { st.ports <- port }()
	ctx, cancel := context.WithTimeout(t.Context(), scriptLimit)
	defer cancel()
	log, err := os.CreateTemp(t.TempDir(), "log")
	require.NoError(t, err)
	defer log.Close()
	script := exec.CommandContext(ctx, "python3", append([]string{"-B", filepath.Join(st.scripts, s.script)}, s.args...)...)
	script.Env, script.Stdout, script.Stderr = append(slices.Clone(st.env), "XDG_STATE_HOME="+t.TempDir(), fmt.Sprint("FIRST_PORT=", port)), log, log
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

// stage has the programs, and the ports, on which scripts are played.
type stage struct {
	scripts string
	env     []string
	ports   chan int
}

func newStage(t *testing.T) *stage {
	releases := os.Getenv("SPLICED_RELEASES")
	if os.Getenv("SPLICED_SCRIPTS") == "" || releases == "" {
		t.Skip("set SPLICED_SCRIPTS=1, and SPLICED_RELEASES to a folder that has COMMIT/spliced for each release")
	}
	source, err := filepath.Abs("../../..")
	require.NoError(t, err)
	programs := t.TempDir() + "/"
	run(t, source, "go", "build", "-buildvcs=false", "-o", programs, "./cmd/spliced", "./cmd/splicelab")
	st := &stage{scripts: t.TempDir(), ports: make(chan int, slots)}
	st.env = append(os.Environ(), "SPLICED_SRC="+source, "SPLICED_BIN="+programs, "SPLICED_OLD_BIN="+filepath.Join(releases, "3576d47a")+"/")
	firstPort, err := strconv.Atoi(cmp.Or(os.Getenv("FIRST_PORT"), defaultPort))
	require.NoError(t, err)
	parallel := flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int)
	for slot := range min(slots, parallel) {
		st.ports <- firstPort + slot*portsEach
	}
	return st
}

func run(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir = dir
	said, err := command.CombinedOutput()
	require.NoError(t, err, "%s", said)
}
