package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/crypto/curve"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// foreign is another implementation's node. Its only peer is the hub.
type foreign interface {
	// identity returns its node key, and where it listens.
	identity() (key curve.Scalar, addr string)
	height() int32
	address() string
	// onChain is its wallet's confirmed balance.
	onChain() int64
	// connect may fail.
	connect(hub, addr string)
	open(hub string, capacity, push int64) (txid string, err error)
	channels() map[string]foreignChannel
	// invoice has a route hint through the hub, which charges policy. It may fail while the link is down.
	invoice(msat int64, hub string, policy *pb.Policy) (string, error)
	pay(invoice string) error
	// payAmount pays an invoice that names no amount.
	payAmount(invoice string, msat int64) error
	keysend(to string, msat int64) error
	// sendPart sends one HTLC of a multi-part payment, and waits for its end.
	sendPart(p part) error
	close(channel string, force bool)
}

// foreignChannel is a channel as the foreign node sees it.
type foreignChannel struct {
	// online says that it is open, and its peer connected.
	online bool
	// local is in millisatoshis, and includes the commitment fee.
	capacity, local   int64
	funding           string
	htlcs, candidates int
	// route is what it calls the channel in a route of its own.
	route string
}

// part is one HTLC, along hops.
type part struct {
	hash, secret []byte
	total        int64
	number       int
	hops         []hop
}

// hop carries msat over a channel to a node, and expires that many blocks from now.
type hop struct {
	channel, node string
	msat          int64
	blocks        int32
}

// implementation starts a foreign node.
type implementation func(w *clitest.World) foreign

// program returns the path in an environment variable, or skips the test.
func program(t *testing.T, variable string) string {
	path := os.Getenv(variable)
	if path == "" {
		t.Skipf("skipped: %s does not name a program to test against", variable)
	}
	return path
}

// launch runs a program in a folder of its own until the test ends, and shows the end of its output
// if the test failed. The folder's path is short, because it may hold a Unix socket.
func launch(w *clitest.World, path string, args func(dir string) []string, env ...string) (dir string, pid int) {
	dir, err := os.MkdirTemp("", filepath.Base(path))
	require.NoError(w, err)
	log, err := os.Create(filepath.Join(dir, "output"))
	require.NoError(w, err)
	defer log.Close()
	c := exec.CommandContext(w.Context(), path, args(dir)...)
	c.Env, c.Stdout, c.Stderr = append(env, "HOME="+dir, "GORACE=atexit_sleep_ms=0"), log, log
	// Its children go with it.
	c.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	c.Cancel = func() error { return syscall.Kill(-c.Process.Pid, syscall.SIGKILL) }
	require.NoError(w, c.Start())
	w.Cleanup(func() {
		_ = c.Wait() // The end of the test's context has killed it.
		if output, _ := os.ReadFile(log.Name()); w.Failed() {
			lines := strings.Split(string(output), "\n")
			w.Logf("%s:\n%s", path, strings.Join(lines[max(0, len(lines)-300):], "\n"))
		}
		require.NoError(w, os.RemoveAll(dir))
	})
	return dir, c.Process.Pid
}
