package electrum

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyACertificatesBeginningIsLeftUnchecked(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for want, c := range map[string]struct {
		begins   time.Duration
		host     string
		stranger bool
	}{
		"":                  {month, "a.example", false},
		"expired":           {-4 * month, "a.example", false},
		"not b.example":     {month, "b.example", false},
		"unknown authority": {month, "a.example", true},
	} {
		public, secret, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{DNSNames: []string{"a.example"}, NotBefore: time.Now().Add(c.begins), NotAfter: time.Now().Add(c.begins + 3*month)}
		raw, err := x509.CreateCertificate(rand.Reader, template, template, public, secret)
		require.NoError(t, err)
		leaf, err := x509.ParseCertificate(raw)
		require.NoError(t, err)
		roots := x509.NewCertPool()
		if !c.stranger {
			roots.AddCert(leaf)
		}
		if err := (Server{Addr: c.host + ":50002"}).verify([]*x509.Certificate{leaf}, roots); want == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, want)
		}
	}
}
