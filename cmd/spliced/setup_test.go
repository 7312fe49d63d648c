package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *machine) refuses(cause string, args ...string) {
	m.Helper()
	r := m.try(args...)
	require.Equal(m, 1, r.status, r.stderr)
	require.Contains(m, r.stderr, cause)
}

func (m *machine) read(name string) string {
	data, err := os.ReadFile(filepath.Join(m.dir, name))
	require.NoError(m, err)
	return strings.TrimSpace(string(data))
}

func TestRunRefusesWhatCouldLoseMoney(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	m := w.initNode("phone", 1)[0]
	seed := m.read("seed")
	for _, name := range []string{"seed", "token", "spliced.toml"} {
		info, err := os.Stat(filepath.Join(m.dir, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm(), name)
	}
	m.refuses("is not empty", "init")
	require.Equal(t, seed, m.read("seed"))

	for _, c := range []struct{ file, from, to, cause string }{
		{"seed", seed, strings.Repeat("ab", 32), "wrong seed"},
		{"data/identity.toml", "regtest", "signet", "wrong network"},
		{"spliced.toml", "shards = 1", "shards = 2", "wrong shards"},
		{"spliced.toml", "fee_ppm", "fee_pmm", `unknown key "forwarding.fee_pmm"`},
		{"spliced.toml", `user = "user"`, `user = "other"`, "chain.url"},
	} {
		undo := m.edit(c.file, c.from, c.to)
		m.refuses(c.cause, "run")
		undo()
	}

	start(m)
	m.refuses("another process", "run")
	m.stop(syscall.SIGTERM)
	for _, secret := range []string{seed, m.read("token"), "word"} {
		require.NotContains(t, m.log(), secret)
	}

	require.NoError(t, os.RemoveAll(filepath.Join(m.dir, "data", "records")))
	m.refuses("will not start afresh", "run")
}

func TestCommandLineMistakesAreNamed(t *testing.T) {
	t.Parallel()
	m := newWorld(t).initNode("phone", 1)[0]
	start(m)
	m.refuses(`AMOUNT: "1000" must be a number and its unit`, "invoice", "create", "1000")
	m.refuses("argument 1 is empty", "invoice", "create", "")
	m.refuses("whole number of satoshis", "withdraw", m.text("address"), "1500msat")
	m.refuses("--hint", "keysend", m.id, "1sat", "--hint", "x")
	m.refuses("must be auto, now or join", "splice", "in", "1x1x1", "1sat", "--mode", "soon")
	m.refuses(`unknown command "inn"`, "splice", "inn")
	m.refuses("only a hub", "settlement", "run")
	m.refuses("(insufficient_funds)", "withdraw", m.text("address"), "1btc")
	m.stop(syscall.SIGINT)
}

func TestAPIOverTLS(t *testing.T) {
	t.Parallel()
	m := newWorld(t).initNode("phone", 1)[0]
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	for name, block := range map[string]*pem.Block{"cert": {Type: "CERTIFICATE", Bytes: certDER}, "key": {Type: "PRIVATE KEY", Bytes: keyDER}} {
		require.NoError(t, os.WriteFile(filepath.Join(m.dir, name+".pem"), pem.EncodeToMemory(block), 0o600))
	}
	plain := m.edit("spliced.toml", "tls_cert = \"\"\ntls_key = \"\"", "tls_cert = \"cert.pem\"\ntls_key = \"key.pem\"")
	start(m)
	require.Contains(t, m.text("info"), m.id)
	plain()
	require.NotZero(t, m.try("info").status, "the port must not also speak without TLS")
	m.stop(syscall.SIGTERM)
}
