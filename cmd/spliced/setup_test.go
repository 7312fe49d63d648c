package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestMain(m *testing.M) { clitest.Main(m, main) }

func refuses(m *clitest.Machine, cause string, args ...string) {
	m.Helper()
	r := m.Try(args...)
	require.Equal(m, 1, r.Status, r.Stderr)
	require.Contains(m, r.Stderr, cause)
}

func TestRunRefusesWhatCouldLoseMoney(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m := w.InitNode("phone", 1)[0]
	seed := m.Read("seed")
	for _, name := range []string{"seed", "token", "spliced.toml"} {
		info, err := os.Stat(filepath.Join(m.Dir, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm(), name)
	}
	refuses(m, "is not empty", "init")
	require.Equal(t, seed, m.Read("seed"))

	for _, c := range []struct{ file, from, to, cause string }{
		{"seed", seed, strings.Repeat("ab", 32), "wrong seed"},
		{"data/identity.toml", "regtest", "signet", "wrong network"},
		{"spliced.toml", "shards = 1", "shards = 2", "wrong shards"},
		{"spliced.toml", "restore_height = 0", "restore_height = 800000", "wallet.restore_height 800000 is past"},
		{"spliced.toml", "fee_ppm", "fee_pmm", `unknown key "forwarding.fee_pmm"`},
		{"spliced.toml", `user = "user"`, `user = "other"`, "chain.url"},
	} {
		undo := m.Edit(c.file, c.from, c.to)
		refuses(m, c.cause, "run")
		undo()
	}

	clitest.Start(m)
	refuses(m, "another process", "run")
	m.Stop(syscall.SIGTERM)
	for _, secret := range []string{seed, m.Read("token"), "word"} {
		require.NotContains(t, m.Logged(), secret)
	}

	require.NoError(t, os.RemoveAll(filepath.Join(m.Dir, "data", "records")))
	refuses(m, "will not start afresh", "run")
}

func TestCommandLineMistakesAreNamed(t *testing.T) {
	t.Parallel()
	m := clitest.NewWorld(t).InitNode("phone", 1)[0]
	clitest.Start(m)
	refuses(m, `AMOUNT: "1000" must be a number and its unit`, "invoice", "create", "1000")
	refuses(m, "argument 1 is empty", "invoice", "create", "")
	refuses(m, "whole number of satoshis", "withdraw", m.Text("address"), "1500msat")
	refuses(m, "--hint", "keysend", m.ID, "1sat", "--hint", "x")
	refuses(m, "must be auto, now or join", "splice", "in", "1x1x1", "1sat", "--mode", "soon")
	refuses(m, `unknown command "inn"`, "splice", "inn")
	refuses(m, "only a hub", "settlement", "run")
	refuses(m, "(insufficient_funds)", "withdraw", m.Text("address"), "1btc")
	padded := clitest.Answer[pb.CreateInvoiceResponse](m, "invoice", "create", " 5sat ", "--expiry", " 1h\r", "--description", " tea ")
	require.Equal(t, " tea ", padded.Invoice.Description)
	m.Stop(syscall.SIGINT)

	m.InitNode("hub", 3, "--hub")
	refuses(m.Machine(filepath.Join(m.Root, "hub"), ""), "holds a folder for each machine", "info")
}

func TestAPIOverTLS(t *testing.T) {
	t.Parallel()
	m := clitest.NewWorld(t).InitNode("phone", 1)[0]
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	for name, block := range map[string]*pem.Block{"cert": {Type: "CERTIFICATE", Bytes: certDER}, "key": {Type: "PRIVATE KEY", Bytes: keyDER}} {
		require.NoError(t, os.WriteFile(filepath.Join(m.Dir, name+".pem"), pem.EncodeToMemory(block), 0o600))
	}
	plain := m.Edit("spliced.toml", "tls_cert = \"\"\ntls_key = \"\"", "tls_cert = \"cert.pem\"\ntls_key = \"key.pem\"")
	clitest.Start(m)
	require.Contains(t, m.Text("info"), m.ID)
	plain()
	require.NotZero(t, m.Try("info").Status, "the port must not also speak without TLS")
	m.Stop(syscall.SIGTERM)
}

func TestInitCertifiesAnAPIOffLoopback(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m, local := w.Machine(filepath.Join(w.Root, "open"), ""), clitest.FreeAddrs(1)
	refuses(m, "--tls-host", "init", "--api", "0.0.0.0:1", "--tls-host", "hub.example:9835")
	m.Text("init", "--api", "0.0.0.0:1", "--tls-host", " hub.example", "--chain-url", " "+w.Server.URL+" ")
	m.Edit("spliced.toml", "0.0.0.0:1", local)
	m.Edit("spliced.toml", "user = \"\"\npassword = \"\"", fmt.Sprintf("user = %q\npassword = %q", w.Server.User, w.Server.Password))
	clitest.Start(m)
	require.Contains(t, m.Text("info", "--url", "https://"+local), "regtest")
	caller := w.Machine(t.TempDir(), m.ID)
	require.NoError(t, os.WriteFile(filepath.Join(caller.Dir, "token"), []byte(m.Read("token")), 0o600))
	require.Contains(t, caller.Text("info", "--url", "https://"+local, "--api-cert", filepath.Join(m.Dir, "tls.cert")), "regtest", "a caller needs no settings")
	require.Contains(t, caller.Try("info", "--url", "https://"+local).Stderr, "certificate")
	block, _ := pem.Decode([]byte(m.Read("tls.cert")))
	cert, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	require.NoError(t, cert.VerifyHostname("hub.example"))
	m.Stop(syscall.SIGTERM)

	require.NoError(t, os.Chmod(filepath.Join(m.Dir, "tls.key"), 0o644))
	refuses(m, "tls.key is open to other users", "run")
}

func TestCommandLineWithAScopedToken(t *testing.T) {
	t.Parallel()
	m := clitest.NewWorld(t).InitNode("phone", 1)[0]
	clitest.Start(m)
	m.Edit("token", m.Read("token"), m.Text("token", "invoice"))
	require.Contains(t, m.Text("invoice", "create", "5sat"), "lnbcrt")
	require.Equal(t, "forbidden", m.Refusal("balance").Code)
	refuses(m, "holds the invoice token", "token", "read-only")
	refuses(m, `"root" must be admin`, "token", "root")
	m.Stop(syscall.SIGTERM)
	refuses(m, "needs the admin one", "run")
}
