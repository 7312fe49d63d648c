package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
)

// certify writes tls.cert and tls.key for one name alone, and returns what trusts only them.
func certify(t *testing.T, dir, name string) *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().AddDate(1, 0, 0)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	certPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	require.NoError(t, os.WriteFile(filepath.Join(dir, "tls.cert"), certPEM, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certPEM)
	return &tls.Config{RootCAs: roots, ServerName: name}
}

func TestCommandsWorkWithACertificateThatDoesNotNameLoopback(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hub.example", "*.hub.example"} {
		m := clitest.NewWorld(t).InitNode("phone", 1, "--tls-host", "other.example")[0]
		settings, err := config.Dir(m.Dir).Config()
		require.NoError(t, err)
		certify(t, m.Dir, name)
		clitest.Start(m)
		require.Contains(t, m.Text("info"), "regtest")
		require.Contains(t, m.Try("info", "--url", "https://"+settings.API.Listen).Stderr, "certificate", "a host that is named must be the certificate's")
	}
}

func TestAnAddressServerServesARenewedCertificate(t *testing.T) {
	t.Parallel()
	w, files, listen := clitest.NewWorld(t), t.TempDir(), clitest.FreeAddrs(1)
	serves := func(trust *tls.Config) func() bool {
		return func() bool {
			conn, err := (&tls.Dialer{Config: trust}).DialContext(t.Context(), "tcp", listen)
			return err == nil && conn.Close() == nil
		}
	}
	first := certify(t, files, "pay.example")
	w.InitNode("phone", 1)[0].Background("lnurl-server", "pay.example", t.TempDir(), "--listen", listen,
		"--tls-cert", filepath.Join(files, "tls.cert"), "--tls-key", filepath.Join(files, "tls.key"))
	w.Until("the first certificate is served", serves(first))
	w.Until("the second is", serves(certify(t, files, "pay.example")))
}
