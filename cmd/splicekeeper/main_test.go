package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/splicekeeper/cli"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/keepertest"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/tier"
)

const asProgram = "SPLICED_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	tier.Main(m)
}

// launch runs a service as a process of its own, after the words of a wrapper such as taskset.
func launch(t testing.TB, s *keepertest.Service, wrapper ...string) (kill func()) {
	words := append(append(wrapper, os.Args[0]), s.RunArgs()...)
	c := exec.Command(words[0], words[1:]...)
	c.Env, c.SysProcAttr, c.Stderr = append(os.Environ(), asProgram+"=1"), proc.ChildAttributes(), t.Output()
	require.NoError(t, c.Start())
	kill = func() { _, _ = c.Process.Kill(), c.Wait() } // It may be gone already.
	t.Cleanup(kill)
	return kill
}

// device calls a vault as a phone does: it repeats a call unchanged, on a new connection, until that is answered.
type device struct {
	link.Dialer
	conn *link.Conn
}

func newDevice(t testing.TB, s *keepertest.Service) *device {
	address, err := link.ParseAddress(s.Address)
	require.NoError(t, err)
	return &device{Dialer: link.Dialer{Protocol: vault.Protocol, Address: address, Network: "regtest", Secret: curve.NewSecret(rand.Reader)}}
}

func (d *device) Call(ctx context.Context, request any) (answer any, err error) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if d.conn == nil {
			if d.conn, err = d.Dial(ctx); err != nil {
				continue
			}
		}
		if answer, err = d.conn.Call(ctx, request); err == nil {
			return answer, nil
		}
		d.hangUp()
	}
	return nil, context.Cause(ctx)
}

func (d *device) hangUp() {
	if d.conn != nil {
		d.conn.Close()
		d.conn = nil
	}
}

func (d *device) ask(t testing.TB, request any) *vault.Head {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	head, err := link.Ask[vault.Head](ctx, d, request)
	require.NoError(t, err)
	return head
}

func TestMistakesInSettingUpAreRefusedByName(t *testing.T) {
	t.Parallel()
	used := keepertest.New(t, "vault").Start()
	newDevice(t, used).ask(t, &vault.Enrol{Token: used.Token})
	key, mainnet := used.Text("key"), filepath.Join(t.TempDir(), "mainnet")
	refuses := func(reason string, args ...string) {
		t.Helper()
		var complaint bytes.Buffer
		require.Equal(t, 1, cli.Main(t.Context(), args, new(bytes.Buffer), &complaint))
		require.Contains(t, complaint.String(), reason)
	}
	refuses("has a key already", used.Args("init")...)
	refuses("another process", used.Args("run", "--listen=127.0.0.1:0")...)
	refuses("another process", used.Args("declare-rollback")...)
	used.Stop()
	refuses("leave out --postgres", append(used.RunArgs(), "--postgres=host=/none")...)
	refuses("http or https", append(used.RunArgs(), "--webhook=example")...)
	refuses("a token's name", used.Args("token", "a b")...)
	refuses("not its name", append(used.RunArgs(), "--revoke=a, "+used.Token)...)
	refuses("run splicekeeper vault init", "vault", "run", "--dir", mainnet)
	refuses("regtest, signet or mainnet", "vault", "init", "--dir", mainnet, "--network=testnet")
	require.Zero(t, cli.Main(t.Context(), []string{"vault", "init", "--dir", mainnet, "--network=mainnet"}, new(bytes.Buffer), t.Output()))
	refuses("on mainnet a vault needs --postgres", "vault", "run", "--dir", mainnet, "--listen=127.0.0.1:0")
	require.Equal(t, key, used.Text("key"))
}
