package clitest

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/tier"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const asProgram = "SPLICED_TEST_AS_PROGRAM"

// Main is a package's TestMain. The test binary plays spliced by running program, so that the
// processes under test are built with the same flags as the test, the race detector among them.
func Main(m *testing.M, program func()) {
	if os.Getenv(asProgram) != "" {
		program()
	}
	// Nodes that run in the test's own process must not leave their marks in the user's home.
	state, err := os.MkdirTemp("", "spliced-state-")
	if err := errors.Join(err, os.Setenv("XDG_STATE_HOME", state)); err != nil {
		panic(err)
	}
	defer os.RemoveAll(state)
	tier.Main(m)
}

// Machine is one directory, and the process that runs it.
type Machine struct {
	*World
	Dir, ID string
	// Files is the limit on open files from the next launch on, if it is not zero.
	Files int
	// Urgent has it run ahead of other tests' processes from the next launch on, if the user may raise a priority.
	// It is for a machine that must be back within one of the product's own limits.
	Urgent bool
	// Program is the binary that runs the machine and its commands. If it is empty, this code does.
	Program string
	// Env is added to the environment of its processes.
	Env []string
	// Output, if set, takes all that its processes print.
	Output  *os.File
	process *exec.Cmd
	// spoilt says that the test has made one of its rows unreadable.
	spoilt bool
}

func (m *Machine) command(args ...string) *exec.Cmd {
	c := exec.CommandContext(m.Context(), cmp.Or(m.Program, os.Args[0]), append([]string{"--dir", m.Dir}, args...)...)
	c.Env = append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0", "XDG_STATE_HOME="+m.StateDir())
	c.Env = append(c.Env, m.Env...)
	return c
}

// StateDir is the state directory of the host that the World's machines run on.
func (w *World) StateDir() string { return filepath.Join(w.Root, "host-state") }

func (m *Machine) replicaConfig() *replica.Config {
	dir := config.Dir(m.Dir)
	cfg, err := dir.Config()
	require.NoError(m, err)
	seed, err := dir.Seed()
	require.NoError(m, err)
	cfg.StateDir = cmp.Or(cfg.StateDir, filepath.Join(m.StateDir(), "spliced"))
	return new(dir.Replica(cfg, seed))
}

// MarkPath returns the file of the machine's freshness mark.
func (m *Machine) MarkPath() string { return m.replicaConfig().MarkPath() }

// Reboot drops what a stopped machine has left in its host's memory.
func (m *Machine) Reboot() {
	if path, err := m.replicaConfig().LastWordPath(); err == nil {
		require.NoError(m, os.RemoveAll(path))
	}
}

// LoseMark makes the machine's next start one on a new host.
func (m *Machine) LoseMark() { require.NoError(m, os.RemoveAll(m.MarkPath())) }

func (m *Machine) logPath() string { return m.Dir + ".log" }

// Logged returns all that the machine's processes have logged.
func (m *Machine) Logged() string {
	log, _ := os.ReadFile(m.logPath())
	return string(log)
}

var panics = regexp.MustCompile("a step has panicked.*|has caused a panic.*")

// Launch runs the machine without waiting for it.
func (m *Machine) Launch() {
	log, err := os.OpenFile(m.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(m, err)
	m.process = m.command("run")
	if m.Files != 0 {
		m.process.Path = "/bin/sh"
		m.process.Args = append([]string{"sh", "-c", `ulimit -n "$0" && exec "$@"`, strconv.Itoa(m.Files)}, m.process.Args...)
	}
	if m.Urgent {
		m.process.Path = "/bin/sh"
		m.process.Args = append([]string{"sh", "-c", `exec nice -n -15 "$@"`, "sh"}, m.process.Args...)
	}
	m.process.Stderr = cmp.Or(m.Output, log)
	// A machine survives a panic, so nothing else would show one.
	m.Cleanup(func() {
		for _, line := range panics.FindAllString(m.Logged(), -1) {
			assert.True(m, m.spoilt && strings.Contains(line, "record is unreadable"), line)
		}
	})
	require.NoError(m, errors.Join(m.process.Start(), log.Close()))
}

// Start runs the machines, and waits until every group of theirs answers.
func Start(machines ...*Machine) {
	var before []int
	for _, m := range machines {
		before = append(before, len(m.Logged()))
		m.Launch()
	}
	for i, m := range machines {
		m.Until(m.Dir+" is ready", func() bool { return strings.Contains(m.Logged()[before[i]:], "msg=ready") })
	}
}

// PID is that of the process last launched.
func (m *Machine) PID() int { return m.process.Process.Pid }

// Freeze suspends the process, with its sockets open.
func (m *Machine) Freeze() {
	require.NoError(m, m.process.Process.Signal(syscall.SIGSTOP))
	// Its threads run on until one of them has taken the signal.
	var status syscall.WaitStatus
	_, err := syscall.Wait4(m.PID(), &status, syscall.WUNTRACED, nil)
	require.NoError(m, err)
	require.True(m, status.Stopped())
}

// Stop requires a clean exit, which a data race would also spoil.
func (m *Machine) Stop(signal syscall.Signal) {
	require.NoError(m, m.process.Process.Signal(signal))
	hung := time.AfterFunc(Patience, func() { _ = m.process.Process.Signal(syscall.SIGQUIT) })
	defer hung.Stop()
	require.NoError(m, m.process.Wait(), m.Dir)
}

// Kill ends the process without warning.
func (m *Machine) Kill() { Kill(m) }

// Kill ends processes at the same moment. On a busy host one can take so long to exit that the others would sideline it first.
func Kill(machines ...*Machine) {
	for _, m := range machines {
		require.NoError(m, m.process.Process.Kill())
	}
	for _, m := range machines {
		require.Error(m, m.process.Wait())
	}
}

// AwaitFailure waits until the process has ended by itself, with the status of an error.
func (m *Machine) AwaitFailure() {
	hung := time.AfterFunc(Patience, func() { _ = m.process.Process.Kill() })
	defer hung.Stop()
	require.EqualError(m, m.process.Wait(), "exit status 1")
}

func (m *Machine) cleanUp() {
	var ended *os.ProcessState
	if m.process != nil {
		_ = m.process.Wait() // The end of the test's context has killed it.
		ended = m.process.ProcessState
	}
	if m.Failed() {
		m.Logf("%s (%v):\n%s", m.logPath(), ended, m.Logged())
	}
}

// Result is how one command ended.
type Result struct {
	Stdout, Stderr string
	Status         int
}

// Background begins a command, and returns the wait for it.
func (m *Machine) Background(args ...string) func() Result {
	wait := m.begin(args)
	return func() Result {
		r := wait()
		for repeats := 0; overtaken(args, r) && repeats < m.restores(); repeats++ {
			m.Logf("the history ended under `spliced %s`, which is given again", strings.Join(args, " "))
			r = m.begin(args)()
		}
		return r
	}
}

// overtaken reports whether a command made its own key, and was refused because the history ended between its two calls.
// A test knows what the command cannot: nothing here delivers a call twice, so the command has done nothing.
func overtaken(args []string, r Result) bool {
	return !slices.Contains(args, "--key") && strings.Contains(r.Stderr, op.ErrHistoryEnded.Message)
}

// restores returns the most restores and overrides that a machine of this node has logged. Nothing else may end a history.
func (m *Machine) restores() (most int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, other := range m.machines {
		if other.ID == m.ID {
			most = max(most, len(lostRecords.FindAllStringIndex(other.Logged(), -1)))
		}
	}
	return most
}

var lostRecords = regexp.MustCompile("overridden the restart rule|data directory (is a |is )?stale|has been moved or restored")

func (m *Machine) begin(args []string) func() Result {
	var stdout, stderr bytes.Buffer
	c := m.command(args...)
	if c.Stdout, c.Stderr = &stdout, &stderr; m.Output != nil {
		c.Stdout, c.Stderr = m.Output, m.Output
	}
	require.NoError(m, c.Start())
	return func() Result {
		_ = c.Wait() // The exit status tells.
		return Result{stdout.String(), stderr.String(), c.ProcessState.ExitCode()}
	}
}

// Try runs a command that may fail.
func (m *Machine) Try(args ...string) Result { return m.Background(args...)() }

// exitRetry is the status of a command that may be repeated.
const exitRetry = 75

// Insist is Try, repeated while the node says to retry and Patience lasts.
func (m *Machine) Insist(args ...string) Result {
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		if r := m.Try(args...); r.Status != exitRetry || time.Now().After(deadline) {
			return r
		}
	}
}

// Text runs a command that must succeed.
func (m *Machine) Text(args ...string) string {
	m.Helper()
	r := m.Try(args...)
	require.Zero(m, r.Status, "spliced %s: %s", strings.Join(args, " "), r.Stderr)
	return strings.TrimSpace(r.Stdout)
}

// Answer runs a command that must succeed, and decodes what it prints with --json.
func Answer[T any, P interface {
	*T
	proto.Message
}](m *Machine, args ...string) P {
	m.Helper()
	decoded := P(new(T))
	require.NoError(m, protojson.Unmarshal([]byte(m.Text(append(args, "--json")...)), decoded))
	return decoded
}

// Refusal runs a command that must fail, and checks that its exit status says whether to retry.
func (m *Machine) Refusal(args ...string) *pb.Error {
	m.Helper()
	r := m.Try(append(args, "--json")...)
	failure := &pb.Error{}
	require.NoError(m, protojson.Unmarshal([]byte(r.Stderr), failure), "%+v", r)
	require.Equal(m, map[bool]int{false: 1, true: exitRetry}[failure.Retryable], r.Status)
	return failure
}

// Channel looks one up by alias or id.
func (m *Machine) Channel(name string) *pb.Channel {
	return Answer[pb.GetChannelResponse](m, "channel", name).Channel
}

// AtRest reports whether a channel is open and online, with nothing under way.
func AtRest(c *pb.Channel) bool {
	return c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && c.Online && !c.Paused && c.Htlcs == 0 && len(c.Candidates) == 0 && c.Hint != nil
}

// LastSplice waits for the node's newest request to reach a status.
func (m *Machine) LastSplice(status pb.SpliceStatus) (last *pb.Splice) {
	m.Helper()
	m.Until(m.Dir+" has "+status.String(), func() bool {
		splices := Answer[pb.ListSplicesResponse](m, "splice", "list").Splices
		last = splices[len(splices)-1]
		require.NotEqual(m, pb.SpliceStatus_SPLICE_STATUS_FAILED, last.Status, last.Reason)
		return last.Status == status
	})
	return last
}

// Fund gives the wallet a coin of each amount in the next block.
func (m *Machine) Fund(amounts ...int64) {
	for _, amount := range amounts {
		m.Send(m.Text("address"), amount)
	}
}

// Read returns one of the directory's files.
func (m *Machine) Read(name string) string {
	data, err := os.ReadFile(filepath.Join(m.Dir, name))
	require.NoError(m, err)
	return strings.TrimSpace(string(data))
}

// Edit replaces text in one of the directory's files, and returns the way back.
func (m *Machine) Edit(name, from, to string) (undo func()) {
	path := filepath.Join(m.Dir, name)
	was, err := os.ReadFile(path)
	require.NoError(m, err)
	require.Contains(m, string(was), from)
	require.NoError(m, os.WriteFile(path, []byte(strings.Replace(string(was), from, to, 1)), 0o600))
	return func() { require.NoError(m, os.WriteFile(path, was, 0o600)) }
}
