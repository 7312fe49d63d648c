package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// asProgram makes the test binary run main, so that the processes under test are built with the
// same flags as the test, the race detector among them.
const asProgram = "SPLICED_TEST_AS_PROGRAM"

// patience bounds every wait. It only turns a hang into a failure.
const patience = time.Minute

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	os.Exit(m.Run())
}

// world is a chain server, and a folder for the nodes that use it.
type world struct {
	*testing.T
	root     string
	chain    *simchain.Chain
	chainURL string
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, root: t.TempDir(), chain: simchain.New(time.Now())}
	server := httptest.NewServer(simchain.NewServer(w.chain, simchain.ServerConfig{User: "user", Password: `pass "word`}))
	t.Cleanup(server.Close)
	w.chainURL = server.URL
	require.NoError(t, os.WriteFile(filepath.Join(w.root, "password"), []byte("pass \"word\r\n"), 0o600))
	return w
}

var portsTaken sync.Map

// freeAddrs returns n addresses, with commas between them. The ports are below the range that
// outgoing connections draw from, so none of those takes one while a node is down.
func freeAddrs(n int) string {
	var addrs []string
	for len(addrs) < n {
		addr := fmt.Sprintf("127.0.0.1:%d", 20_000+rand.IntN(12_000))
		if _, taken := portsTaken.LoadOrStore(addr, true); taken {
			continue
		}
		if listener, err := net.Listen("tcp", addr); err == nil {
			listener.Close()
			addrs = append(addrs, addr)
		}
	}
	return strings.Join(addrs, ",")
}

// machine is one directory, and the process that runs it.
type machine struct {
	*world
	dir, id string
	process *exec.Cmd
}

// initNode runs `spliced init`.
func (w *world) initNode(name string, machines int, flags ...string) []*machine {
	args := []string{"init", "--json", "--machines", fmt.Sprint(machines), "--api", freeAddrs(machines),
		"--chain-url", w.chainURL, "--chain-user", "user", "--chain-password-file", filepath.Join(w.root, "password")}
	if machines > 1 {
		args = append(args, "--mesh", freeAddrs(machines))
	}
	var made struct {
		NodeID string `json:"node_id"`
		Dirs   []string
	}
	parent := &machine{world: w, dir: filepath.Join(w.root, name)}
	require.NoError(w, json.Unmarshal([]byte(parent.text(append(args, flags...)...)), &made))
	var all []*machine
	for _, dir := range made.Dirs {
		m := &machine{world: w, dir: dir, id: made.NodeID}
		w.Cleanup(m.cleanUp)
		all = append(all, m)
	}
	return all
}

func (m *machine) command(args ...string) *exec.Cmd {
	c := exec.CommandContext(m.Context(), os.Args[0], append([]string{"--dir", m.dir}, args...)...)
	c.Env = append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0")
	return c
}

func (m *machine) logPath() string { return m.dir + ".log" }

func (m *machine) log() string {
	log, _ := os.ReadFile(m.logPath())
	return string(log)
}

// start runs the machines, and waits until every group of theirs answers.
func start(machines ...*machine) {
	var before []int
	for _, m := range machines {
		before = append(before, len(m.log()))
		log, err := os.OpenFile(m.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		require.NoError(m, err)
		m.process = m.command("run")
		m.process.Stderr = log
		require.NoError(m, errors.Join(m.process.Start(), log.Close()))
	}
	for i, m := range machines {
		m.until(m.dir+" is ready", func() bool { return strings.Contains(m.log()[before[i]:], "msg=ready") })
	}
}

// stop requires a clean exit, which a data race would also spoil.
func (m *machine) stop(signal syscall.Signal) {
	require.NoError(m, m.process.Process.Signal(signal))
	hung := time.AfterFunc(patience, func() { _ = m.process.Process.Signal(syscall.SIGQUIT) })
	defer hung.Stop()
	require.NoError(m, m.process.Wait(), m.dir)
}

func (m *machine) kill() {
	require.NoError(m, m.process.Process.Kill())
	require.Error(m, m.process.Wait())
}

func (m *machine) cleanUp() {
	if m.process != nil {
		_ = m.process.Wait() // The end of the test's context has killed it.
	}
	if m.Failed() {
		m.Logf("%s:\n%s", m.logPath(), m.log())
	}
}

// result is how one command ended.
type result struct {
	stdout, stderr string
	status         int
}

// background begins a command, and returns the wait for it.
func (m *machine) background(args ...string) func() result {
	var stdout, stderr bytes.Buffer
	c := m.command(args...)
	c.Stdout, c.Stderr = &stdout, &stderr
	require.NoError(m, c.Start())
	return func() result {
		_ = c.Wait() // The exit status tells.
		return result{stdout.String(), stderr.String(), c.ProcessState.ExitCode()}
	}
}

func (m *machine) try(args ...string) result { return m.background(args...)() }

// text runs a command that must succeed.
func (m *machine) text(args ...string) string {
	m.Helper()
	r := m.try(args...)
	require.Zero(m, r.status, "spliced %s: %s", strings.Join(args, " "), r.stderr)
	return strings.TrimSpace(r.stdout)
}

// answer runs a command that must succeed, and decodes what it prints with --json.
func answer[T any, P interface {
	*T
	proto.Message
}](m *machine, args ...string) P {
	m.Helper()
	decoded := P(new(T))
	require.NoError(m, protojson.Unmarshal([]byte(m.text(append(args, "--json")...)), decoded))
	return decoded
}

// refusal runs a command that must fail, and checks that its exit status says whether to retry.
func (m *machine) refusal(args ...string) *pb.Error {
	m.Helper()
	r := m.try(append(args, "--json")...)
	failure := &pb.Error{}
	require.NoError(m, protojson.Unmarshal([]byte(r.stderr), failure), "%+v", r)
	require.Equal(m, map[bool]int{false: 1, true: 75}[failure.Retryable], r.status)
	return failure
}

func (w *world) until(what string, done func() bool) {
	w.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		require.False(w, time.Now().After(deadline), "gave up waiting until %s", what)
	}
}

// mine makes blocks, and waits for the given machines' wallets to see them. The chain moves only
// when told, so that what is pending stays so, and payments do not age, however slow the host.
func (w *world) mine(blocks int, watchers ...*machine) {
	w.Helper()
	for range blocks {
		w.chain.Mine(time.Now())
	}
	for _, m := range watchers {
		w.until(m.dir+" has the tip", func() bool {
			return answer[pb.GetWalletResponse](m, "wallet").BlockHeight == w.chain.Tip().Height
		})
	}
}

// broadcast waits until a transaction has reached the mempool.
func (w *world) broadcast(txid string) simchain.Record {
	w.Helper()
	id, err := chainhash.NewHashFromStr(txid)
	require.NoError(w, err)
	var record simchain.Record
	w.until(txid+" is in the mempool", func() bool {
		record, _ = w.chain.Lookup(*id)
		return record.InMempool
	})
	return record
}

func (m *machine) fund(amounts ...int64) {
	for _, amount := range amounts {
		to, err := address.DecodeAddress(m.text("address"), &chaincfg.RegressionNetParams)
		require.NoError(m, err)
		script, err := txscript.PayToAddrScript(to)
		require.NoError(m, err)
		_, err = m.chain.Fund(wire.NewTxOut(amount, script))
		require.NoError(m, err)
	}
}

// edit replaces text in one of the directory's files, and returns the way back.
func (m *machine) edit(name, from, to string) (undo func()) {
	path := filepath.Join(m.dir, name)
	was, err := os.ReadFile(path)
	require.NoError(m, err)
	require.Contains(m, string(was), from)
	require.NoError(m, os.WriteFile(path, []byte(strings.Replace(string(was), from, to, 1)), 0o600))
	return func() { require.NoError(m, os.WriteFile(path, was, 0o600)) }
}
